package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A file that segments are written into, several at a time and from several threads if need be. It
 * comes to exist with its first bytes. Its segments may be named once {@link #finish} returns.
 */
public final class SegmentFile implements AutoCloseable {
  private static final byte[] MAGIC = {'D', 'F', 'S', 'E', 'G', 0, 0, 1};
  private static final int BUFFER_BYTES = 256 << 10;

  private final FileIO files;
  private final String path;
  private final RowWriter buffered = new RowWriter();
  private NewFile file;
  private long size;

  public SegmentFile(FileIO files, String path) {
    this.files = files;
    this.path = path;
  }

  /** Returns {@link FileIO#createAhead}, for a file that an instance is to write. */
  public static Optional<NewFile> createAhead(FileIO files, String path) {
    return files.createAhead(path, MAGIC.clone());
  }

  /** Has the storage make the file now, if that shortens {@link #finish}. */
  public synchronized void openAhead() {
    if (file == null) {
      createAhead(files, path).ifPresent(this::begin);
    }
  }

  /** Starts a segment. */
  public SegmentWriter segment(Layout layout) {
    return new SegmentWriter(this, layout);
  }

  /** Adds a segment of another file, without unpacking its rows. Only its root changes. */
  public Segment copy(Segment segment, SegmentReader reader) {
    BlockReader blocks = new BlockReader(reader, segment, BlockReader.LONG_CHUNK);
    BlockIndex root = blocks.readRoot();
    List<BlockIndex.Entry> chunks = new ArrayList<>();
    RowWriter bytes = new RowWriter();
    for (int n = 0; n < root.size(); n++) {
      blocks.copyChunk(root, n, bytes.truncate(0));
      long end = append(bytes) + bytes.length();
      chunks.add(new BlockIndex.Entry(root.separator(n), end - root.bytes(n), root.bytes(n)));
    }
    int rootSize = BlockIndex.pack(chunks, new Blocks(segment.id()), bytes.truncate(0));
    return new Segment(
        path,
        segment.id(),
        append(bytes),
        rootSize,
        segment.firstPartition(),
        segment.lastPartition(),
        segment.entries(),
        segment.bytes() - segment.rootSize() + rootSize,
        segment.digest());
  }

  /** Returns how many bytes are written. */
  public synchronized long size() {
    return size;
  }

  /** Says that nothing more will be appended. See {@link NewFile#endWriting}. */
  public synchronized void endWriting() {
    if (file != null) {
      flush();
      file.endWriting();
    }
  }

  /** Makes the finished segments durable. */
  public synchronized void finish() {
    if (file != null) {
      flush();
      file.finish();
    }
  }

  @Override
  public synchronized void close() {
    if (file != null) {
      file.close();
    }
  }

  public String path() {
    return path;
  }

  long append(RowWriter bytes) {
    return append(bytes.bytes(), bytes.length());
  }

  /** Appends bytes, which need be no part of a segment, and returns their offset. */
  public synchronized long append(byte[] bytes, int length) {
    flush();
    long offset = reserve(length);
    file.write(bytes, 0, length);
    return offset;
  }

  /** As {@link #append}, for many small pieces, which are written together. */
  public synchronized long appendBuffered(byte[] bytes, int from, int length) {
    if (buffered.length() + length > BUFFER_BYTES) {
      flush();
    }
    long offset = reserve(length);
    if (length > BUFFER_BYTES) {
      file.write(bytes, from, length);
    } else {
      buffered.writeBytes(bytes, from, from + length);
    }
    return offset;
  }

  private long reserve(int length) {
    if (file == null) {
      begin(files.create(path));
    }
    size += length;
    return size - length;
  }

  private void begin(NewFile empty) {
    file = empty;
    file.write(MAGIC, 0, MAGIC.length);
    size = MAGIC.length;
  }

  private void flush() {
    if (buffered.length() > 0) {
      file.write(buffered.bytes(), 0, buffered.length());
      buffered.truncate(0);
    }
  }
}
