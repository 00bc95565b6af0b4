package dev.deltaforge.store.sorted;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.io.OpenFile;

/** Reads the blocks of one segment, and returns none that fails its checksum. */
final class BlockReader {
  private final SegmentReader reader;
  private final Segment segment;
  private byte[] rows = {};

  // The bytes last read from the file.
  private byte[] window = {};
  private long windowOffset;
  private int windowSize;

  BlockReader(SegmentReader reader, Segment segment) {
    this.reader = reader;
    this.segment = segment;
  }

  Index readRoot() {
    return readIndex(segment.rootOffset(), segment.rootSize());
  }

  Index readIndex(long offset, int size) {
    int at = load(offset, size, size);
    byte[] raw = new byte[Blocks.rawSize(window, at, size)];
    Blocks.unpack(window, at, size, raw);
    return new Index(raw);
  }

  /** Unpacks a block into {@link #rows} and returns its raw size. A read takes in {@code ahead}. */
  int readRows(long offset, int size, int ahead) {
    int at = load(offset, size, ahead);
    int rawSize = Blocks.rawSize(window, at, size);
    if (rawSize > rows.length) {
      rows = new byte[rawSize + rawSize / 8];
    }
    Blocks.unpack(window, at, size, rows);
    return rawSize;
  }

  byte[] rows() {
    return rows;
  }

  /** Brings a sound block into the window, and returns where it starts there. */
  private int load(long offset, int size, int ahead) {
    if (offset < windowOffset || offset + size > windowOffset + windowSize) {
      fill(offset, ahead);
    }
    for (boolean retried = false; !isSound(offset, size); retried = true) {
      if (retried || !file().distrust()) {
        throw new DamagedFileException(
            segment.file(), "the block at byte " + offset + " fails its checksum");
      }
      fill(offset, size);
    }
    return (int) (offset - windowOffset);
  }

  private boolean isSound(long offset, int size) {
    return Blocks.isSound(window, (int) (offset - windowOffset), size, segment.id());
  }

  private void fill(long offset, int size) {
    if (size > window.length) {
      window = new byte[size + size / 8];
    }
    windowSize = 0;
    file().read(offset, window, 0, size);
    windowOffset = offset;
    windowSize = size;
    reader.count(size);
  }

  private OpenFile file() {
    return reader.file(segment.file());
  }
}
