package dev.deltaforge.store.cache;

import dev.deltaforge.zset.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Some pages of one file, in a sparse local file. Thread-safe.
 *
 * <pre>
 * copy = bytes held (8), then a slot for each page
 * slot = length (4), checksum (4), the first `length` bytes of the page
 * </pre>
 *
 * <p>A page is checked when this process first reads it, so holes and torn writes are misses. A
 * page has one place and one content, so writers that race do no harm.
 */
final class CachedCopy {
  static final int PAGE_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 8;

  private final Path path;
  private final FileChannel channel;
  private final Optional<Object> inode;
  private final Map<Long, Integer> soundLengths = new ConcurrentHashMap<>();

  CachedCopy(Path path) throws IOException {
    this.path = path;
    channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    inode = inodeAt(path);
  }

  /** Returns whether its file has lost its name, and so takes room that no trim can count. */
  boolean isDeleted() {
    return inode.isEmpty() || !inode.equals(inodeAt(path));
  }

  private static Optional<Object> inodeAt(Path path) {
    try {
      return Optional.ofNullable(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  /** Returns about how much of the disk the copy at {@code path} takes. */
  static long heldBytes(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return heldBytes(channel);
    }
  }

  /** Reads from within one page, and returns false if those bytes are not here. */
  boolean read(long position, byte[] into, int offset, int length) throws IOException {
    long page = position / PAGE_BYTES;
    int start = (int) (position % PAGE_BYTES);
    if (start + length > soundLengths.getOrDefault(page, 0) && start + length > check(page)) {
      return false;
    }
    return fill(channel, ByteBuffer.wrap(into, offset, length), slot(page) + HEADER_BYTES + start);
  }

  /** Keeps a page, or the start of one. */
  void put(long page, byte[] bytes, int offset, int length) throws IOException {
    write(ByteBuffer.wrap(bytes, offset, length), slot(page) + HEADER_BYTES);
    int checksum = checksum(page, bytes, offset, length);
    synchronized (this) {
      // The warmer skips a copy that seems whole, so neither holes nor repeated pages may count.
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      int before = fill(channel, header, slot(page)) ? header.getInt(0) : 0;
      int added = before > 0 && before <= PAGE_BYTES ? length - before : HEADER_BYTES + length;
      write(header.clear().putInt(length).putInt(checksum).flip(), slot(page));
      long held = Math.max(0, countedBytes(channel)) + added;
      write(header.clear().putLong(held).flip(), 0);
    }
    soundLengths.merge(page, length, Math::max);
  }

  /** Returns false once it is closed, as by any thread that is interrupted while using it. */
  boolean isOpen() {
    return channel.isOpen();
  }

  void close() throws IOException {
    channel.close();
  }

  /**
   * Returns how many sound bytes the page has. The slot is read at once, since two reads in a row
   * look like a scan to the operating system, which then reads ahead.
   */
  private int check(long page) throws IOException {
    ByteBuffer slot = ByteBuffer.allocate(HEADER_BYTES + PAGE_BYTES);
    fill(channel, slot, slot(page));
    int length = slot.getInt(0);
    if (length <= 0
        || length > slot.position() - HEADER_BYTES
        || checksum(page, slot.array(), HEADER_BYTES, length) != slot.getInt(4)) {
      return 0;
    }
    return soundLengths.merge(page, length, Math::max);
  }

  /** Covers the file's name and the page's number, so that misplaced bytes do not pass. */
  private int checksum(long page, byte[] bytes, int offset, int length) {
    return Checksums.of(bytes, offset, length)
        ^ path.getFileName().toString().hashCode()
        ^ Long.hashCode(page);
  }

  private void write(ByteBuffer bytes, long position) throws IOException {
    while (bytes.hasRemaining()) {
      position += channel.write(bytes, position);
    }
  }

  private static long heldBytes(FileChannel channel) throws IOException {
    long held = countedBytes(channel);
    return held <= 0 ? channel.size() : Math.min(held, channel.size());
  }

  private static long countedBytes(FileChannel channel) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    return fill(channel, header, 0) ? header.getLong(0) : 0;
  }

  private static boolean fill(FileChannel channel, ByteBuffer bytes, long position)
      throws IOException {
    while (bytes.hasRemaining()) {
      int read = channel.read(bytes, position);
      if (read < 0) {
        return false;
      }
      position += read;
    }
    return true;
  }

  private static long slot(long page) {
    return HEADER_BYTES + page * (HEADER_BYTES + PAGE_BYTES);
  }
}
