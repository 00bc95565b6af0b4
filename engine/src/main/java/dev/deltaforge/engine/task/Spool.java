package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.zset.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds blocks until it is closed: in memory while a budget lasts, and then in a temporary file
 * that not even a crash leaves behind. Each page of that file has a checksum, which stays in
 * memory. Thread-safe.
 */
public final class Spool implements AutoCloseable {
  private static final int PAGE = 4 << 10;

  private final Path folder;
  private final AtomicLong budget;
  private final AtomicLong taken = new AtomicLong();
  private final AtomicLong fileSize = new AtomicLong();
  private final LocalCipher cipher = LocalCipher.forNewFile();
  private FileChannel file;

  /** Takes memory from {@code budget}, which spools may share, and returns it on closing. */
  public Spool(Path folder, AtomicLong budget) {
    this.folder = folder;
    this.budget = budget;
  }

  /** Takes over {@code bytes}. */
  public ShuffleBlock add(byte[] bytes) {
    if (budget.addAndGet(-bytes.length) >= 0) {
      taken.addAndGet(bytes.length);
      return ShuffleBlock.of(bytes);
    }
    budget.addAndGet(bytes.length);
    long start = fileSize.getAndAdd(bytes.length);
    try {
      FileChannel channel = file();
      for (ByteBuffer rest = cipher.encrypt(start, bytes, 0, bytes.length); rest.hasRemaining(); ) {
        channel.write(rest, start + rest.position());
      }
      return new Spilled(channel, start, bytes);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void close() {
    budget.addAndGet(taken.getAndSet(0));
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private synchronized FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile(folder, "deltaforge-", ".spool"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }

  private DeltaForgeException failure(IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot use a temporary file in %s: %s.".formatted(folder, cause.getMessage()),
        cause);
  }

  private final class Spilled implements ShuffleBlock {
    private final FileChannel channel;
    private final long start;
    private final int size;
    private final int[] checksums;

    Spilled(FileChannel channel, long start, byte[] bytes) {
      this.channel = channel;
      this.start = start;
      size = bytes.length;
      checksums = new int[size / PAGE + 1];
      Arrays.setAll(checksums, page -> checksum(page, bytes, page * PAGE));
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public void read(int position, byte[] into, int offset, int length) {
      int from = position / PAGE * PAGE;
      int to = (int) Math.min(size, (position + length + PAGE - 1L) / PAGE * PAGE);
      if (to - from == length) {
        readPages(from, into, offset, length);
      } else {
        byte[] pages = new byte[to - from];
        readPages(from, pages, 0, pages.length);
        System.arraycopy(pages, position - from, into, offset, length);
      }
    }

    private int checksum(int page, byte[] bytes, int offset) {
      return Checksums.of(bytes, offset, Math.min(PAGE, size - page * PAGE));
    }

    private void readPages(int position, byte[] into, int offset, int length) {
      try {
        for (ByteBuffer rest = ByteBuffer.wrap(into, offset, length); rest.hasRemaining(); ) {
          if (channel.read(rest, start + position + rest.position() - offset) < 0) {
            throw damaged();
          }
        }
      } catch (IOException e) {
        throw failure(e);
      }
      cipher.decrypt(start + position, into, offset, length);
      for (int done = 0; done < length; done += PAGE) {
        int page = (position + done) / PAGE;
        if (checksum(page, into, offset + done) != checksums[page]) {
          throw damaged();
        }
      }
    }

    private LostBlockException damaged() {
      return LostBlockException.damaged("A temporary file in " + folder);
    }
  }
}
