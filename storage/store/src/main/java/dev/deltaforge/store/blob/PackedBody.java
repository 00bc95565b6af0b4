package dev.deltaforge.store.blob;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobDictionary.DictionaryCodec;
import dev.deltaforge.zset.Compression;
import java.nio.ByteBuffer;

/**
 * Holds one record's body as a blob file does. A run's task may pack a body, and leave it to
 * another to store those bytes. A null codec stands for no dictionary. For one thread.
 */
public final class PackedBody {
  private byte[] packed = {};
  private int size;
  private byte[] raw = {};

  /** Takes the record's bytes from {@code headEnd} on. */
  public PackedBody pack(DictionaryCodec codec, RowWriter record, int headEnd) {
    int rawSize = record.length() - headEnd;
    makeRoom(Compression.bound(rawSize));
    size =
        uses(codec, rawSize)
            ? codec.compress(record.bytes(), headEnd, rawSize, packed)
            : Compression.ZSTD.compress(record.bytes(), headEnd, rawSize, packed);
    if (size >= rawSize) {
      size = Compression.NONE.compress(record.bytes(), headEnd, rawSize, packed);
    }
    return this;
  }

  public void appendTo(RowWriter row) {
    row.writeBytes(packed, 0, size);
  }

  /** Takes what {@link #appendTo} wrote, and appends the body itself to {@code record}. */
  public void unpack(
      DictionaryCodec codec, byte[] row, int from, int to, int rawSize, RowWriter record) {
    size = to - from;
    makeRoom(size);
    System.arraycopy(row, from, packed, 0, size);
    if (raw.length < rawSize) {
      raw = new byte[rawSize + rawSize / 8];
    }
    unpack(codec, packed, 0, size, raw, rawSize);
    record.writeBytes(raw, 0, rawSize);
  }

  static void unpack(
      DictionaryCodec codec, byte[] packed, int offset, int size, byte[] into, int rawSize) {
    if (size == rawSize) {
      Compression.NONE.decompress(packed, offset, size, into, size);
    } else if (DictionaryCodec.isNeededBy(packed, offset)) {
      codec.decompress(packed, offset, size, into, rawSize);
    } else {
      Compression.ZSTD.decompress(packed, offset, size, into, rawSize);
    }
  }

  static boolean uses(DictionaryCodec codec, int rawSize) {
    return codec != null && rawSize <= BlobDictionary.LARGEST_BODY;
  }

  /** Returns the packed bytes, and then the checksum that ties them to this record. */
  ByteBuffer withChecksum(RowWriter record, int headEnd) {
    return ByteBuffer.wrap(packed, 0, size + BlobPointer.CHECKSUM)
        .putInt(size, BlobPointer.checksum(record.bytes(), headEnd, packed, 0, size));
  }

  private void makeRoom(int bytes) {
    if (packed.length < bytes + BlobPointer.CHECKSUM) {
      packed = new byte[bytes + bytes / 8 + BlobPointer.CHECKSUM];
    }
  }
}
