package dev.deltaforge.store.blob;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.sorted.Compression;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SegmentReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Turns the stored rows of one set back into records, and returns no body that fails its checksum.
 * Rows in ascending order cost at most one pass over each blob file. For one thread.
 */
public final class BlobReader {
  private final SegmentReader reader;
  private final Map<Long, BlobFile> byId = new HashMap<>();
  private final Map<Long, ReadAhead> windows = new HashMap<>();
  private final Map<BlobDictionary, DictionaryCodec> codecs = new HashMap<>();
  private final Function<byte[], String> recordOf;
  private byte[] raw = {};
  private int partition;

  /** Makes one for a set whose keys the caller cannot read. */
  public BlobReader(SegmentReader reader, List<BlobFile> files) {
    this(reader, files, row -> "a record");
  }

  /** {@code recordOf} says whose row this is, for an error. It must not show more than the key. */
  public BlobReader(SegmentReader reader, List<BlobFile> files, Function<byte[], String> recordOf) {
    this.recordOf = recordOf;
    this.reader = reader;
    files.forEach(file -> byId.put(file.id(), file));
  }

  /** Makes {@code record} the stored row with its body inline, and returns it. */
  public RowWriter read(byte[] row, int length, RowWriter record) {
    if (!BlobPointer.isIn(row, length)) {
      record.truncate(0).writeBytes(row, 0, length);
      return record;
    }
    BlobPointer pointer = BlobPointer.in(row, length);
    ByteBuffer stored = stored(row, length);
    int size = pointer.storedSize() - BlobPointer.CHECKSUM;
    if (raw.length < pointer.rawSize()) {
      raw = new byte[pointer.rawSize() + pointer.rawSize() / 8];
    }
    byte[] packed = stored.array();
    int at = stored.position();
    if (size == pointer.rawSize()) {
      Compression.NONE.decompress(packed, at, size, raw, size);
    } else if (DictionaryCodec.isNeededBy(packed, at)) {
      codecs.get(fileOf(pointer).dictionary()).decompress(packed, at, size, raw, pointer.rawSize());
    } else {
      Compression.ZSTD.decompress(packed, at, size, raw, pointer.rawSize());
    }
    record.truncate(0).writeBytes(row, 0, BlobPointer.headEnd(length));
    record.writeBytes(raw, 0, pointer.rawSize());
    if (Digest.hashOf(record.bytes(), record.length()) != pointer.recordHash()) {
      throw naming(row, damaged(pointer, "is not the one that was written for its record"));
    }
    return record;
  }

  /** Returns the file that a pointer leads to. */
  public BlobFile fileOf(BlobPointer pointer) {
    BlobFile file = byId.get(pointer.fileId());
    if (file == null) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          """
          A kept record points to blob file %016x, which its version does not name. Nothing was \
          published. Run verify on the kept versions, and restore a backup if it finds damage."""
              .formatted(pointer.fileId()));
    }
    return file;
  }

  /** Returns the body of a row with a pointer as it is stored, having checked it. */
  ByteBuffer stored(byte[] row, int length) {
    try {
      return checked(row, length);
    } catch (DamagedFileException e) {
      throw naming(row, e);
    }
  }

  private ByteBuffer checked(byte[] row, int length) {
    BlobPointer pointer = BlobPointer.in(row, length);
    ReadAhead window = windowOn(pointer, Partitions.of(row));
    int size = pointer.storedSize() - BlobPointer.CHECKSUM;
    for (boolean retried = false; ; retried = true) {
      ByteBuffer body = window.read(pointer.offset(), pointer.storedSize());
      int at = body.position();
      if (body.getInt(at + size)
          == BlobPointer.checksum(row, BlobPointer.headEnd(length), body.array(), at, size)) {
        return body;
      }
      if (retried || !window.distrust()) {
        throw damaged(pointer, "fails its checksum");
      }
    }
  }

  private ReadAhead windowOn(BlobPointer pointer, int wanted) {
    if (wanted != partition) {
      partition = wanted;
      windows.values().removeIf(window -> window.closeUnlessOver(wanted));
    }
    return windows.computeIfAbsent(pointer.fileId(), id -> open(fileOf(pointer)));
  }

  /** Even a copy checks the dictionary, without which its bodies could never be read again. */
  private ReadAhead open(BlobFile file) {
    if (file.dictionary() != null) {
      codecs.computeIfAbsent(file.dictionary(), dictionary -> dictionary.load(reader.files()));
    }
    return new ReadAhead(reader, file);
  }

  private DamagedFileException naming(byte[] row, DamagedFileException damage) {
    return new DamagedFileException(
        damage, "That keeps %s from being read.".formatted(recordOf.apply(row)));
  }

  private DamagedFileException damaged(BlobPointer pointer, String problem) {
    return new DamagedFileException(
        fileOf(pointer).file(), "the record body at byte " + pointer.offset() + " " + problem);
  }
}
