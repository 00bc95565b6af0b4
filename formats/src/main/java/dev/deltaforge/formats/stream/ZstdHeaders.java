package dev.deltaforge.formats.stream;

import com.github.luben.zstd.Zstd;

/**
 * Follows the frames of a zstd stream (RFC 8878) as its bytes pass, to learn their windows, which
 * the library does not tell. It leaves all checks to the library. For one thread.
 */
final class ZstdHeaders {
  private static final int SKIPPABLE = 0x184D2A50;
  private static final int RUN_LENGTH_BLOCK = 1;

  private enum Field {
    MAGIC,
    SKIPPED_SIZE,
    DESCRIPTOR,
    WINDOW,
    CONTENT_SIZE,
    BLOCK
  }

  private Field field = Field.MAGIC;
  private int fieldBytes = Integer.BYTES;
  private long bytesBeforeField;
  private int bytesRead;
  private long value;
  private int descriptor;
  private long window;
  private long largestWindow;

  /** Takes in the stream's next bytes, and returns the largest window so far. */
  long scan(byte[] bytes, int offset, int length) {
    for (int at = offset, end = offset + length; at < end; ) {
      int skipped = (int) Math.min(bytesBeforeField, end - at);
      bytesBeforeField -= skipped;
      at += skipped;
      if (at < end) {
        value |= (bytes[at++] & 0xFFL) << (Byte.SIZE * bytesRead++);
        if (bytesRead == fieldBytes) {
          endField();
        }
      }
    }
    return largestWindow;
  }

  private void endField() {
    switch (field) {
      case MAGIC -> {
        if ((value & ~0xFL) == SKIPPABLE) {
          expect(0, Field.SKIPPED_SIZE, Integer.BYTES);
        } else {
          expect((int) value == Zstd.magicNumber() ? 0 : Long.MAX_VALUE, Field.DESCRIPTOR, 1);
        }
      }
      case SKIPPED_SIZE -> expect(value, Field.MAGIC, Integer.BYTES);
      case DESCRIPTOR -> {
        descriptor = (int) value;
        boolean isSingleSegment = (descriptor & 0x20) != 0;
        if (isSingleSegment) {
          window = Long.MAX_VALUE;
          expectContentSize();
        } else {
          expect(0, Field.WINDOW, 1);
        }
      }
      case WINDOW -> {
        window = (8 + (value & 7)) << (7 + (value >> 3));
        if ((descriptor >> 6) != 0) {
          expectContentSize();
        } else {
          expectBlocks(dictionaryIdBytes(), window);
        }
      }
      case CONTENT_SIZE -> expectBlocks(0, value < 0 ? window : Math.min(window, value));
      case BLOCK -> {
        long size = ((value >> 1) & 3) == RUN_LENGTH_BLOCK ? 1 : value >> 3;
        boolean isLast = (value & 1) != 0;
        if (isLast) {
          int checksumBytes = descriptor & 4;
          expect(size + checksumBytes, Field.MAGIC, Integer.BYTES);
        } else {
          expect(size, Field.BLOCK, 3);
        }
      }
    }
  }

  private void expectContentSize() {
    expect(dictionaryIdBytes(), Field.CONTENT_SIZE, 1 << (descriptor >> 6));
  }

  private void expectBlocks(int after, long windowBytes) {
    largestWindow = Math.max(largestWindow, windowBytes);
    expect(after, Field.BLOCK, 3);
  }

  private int dictionaryIdBytes() {
    return (1 << (descriptor & 3)) / 2;
  }

  private void expect(long after, Field next, int bytes) {
    bytesBeforeField = after;
    field = next;
    fieldBytes = bytes;
    bytesRead = 0;
    value = 0;
  }
}
