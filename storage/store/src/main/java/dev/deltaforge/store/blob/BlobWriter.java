package dev.deltaforge.store.blob;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobDictionary.DictionaryCodec;
import dev.deltaforge.store.blob.BlobFile.BlobUsage;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentFile;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/** Appends bodies to a file, in the order of their keys. For one thread. */
public final class BlobWriter {
  private final SegmentFile file;
  private final DictionaryCodec codec;
  private final long id = ThreadLocalRandom.current().nextLong();
  private final PackedBody own = new PackedBody();
  private BlobUsage usage = BlobUsage.NONE;
  private int firstPartition = Partitions.MAX;
  private int lastPartition;
  private long end;
  private BlobDictionary used;

  /** {@code codec} is for the dictionary of the set, or null if it has none. */
  public BlobWriter(SegmentFile file, DictionaryCodec codec) {
    this.codec = codec;
    this.file = file;
  }

  /** Writes the record's bytes from {@code headEnd} on, and makes {@code row} point to them. */
  public void add(RowWriter record, int headEnd, RowWriter row) {
    add(record, headEnd, own.pack(codec, record, headEnd), row);
  }

  /** As the other {@code add}, given that body as it was packed with this writer's dictionary. */
  public void add(RowWriter record, int headEnd, PackedBody body, RowWriter row) {
    int rawSize = record.length() - headEnd;
    if (PackedBody.uses(codec, rawSize)) {
      use(codec.dictionary());
    }
    long hash = Digest.hashOf(record.bytes(), record.length());
    row.truncate(0).writeBytes(record.bytes(), 0, headEnd);
    append(body.withChecksum(record, headEnd), hash, rawSize, null, row);
  }

  /** Copies the body of {@code old} without unpacking it, and makes {@code row} point to that. */
  public void copy(byte[] old, int length, BlobReader from, RowWriter row) {
    BlobPointer pointer = BlobPointer.in(old, length);
    BlobDictionary theirs = from.fileOf(pointer).dictionary();
    if (theirs != null) {
      use(theirs);
    }
    row.truncate(0).writeBytes(old, 0, pointer.differenceEnd(length));
    append(from.stored(old, length), pointer.recordHash(), pointer.rawSize(), pointer.patch(), row);
  }

  public long bytes() {
    return usage.bytes();
  }

  /** Returns what it has written so far. It may be named once the file is finished. */
  public BlobFile written() {
    return new BlobFile(
        id, file.path(), firstPartition, lastPartition, end, usage.bytes(), usage, used);
  }

  private void use(BlobDictionary dictionary) {
    if (used != null && !used.equals(dictionary)) {
      throw new IllegalStateException(
          "%s cannot use both %s and %s.".formatted(file.path(), used.file(), dictionary.file()));
    }
    used = dictionary;
  }

  private void append(
      ByteBuffer body, long recordHash, int rawSize, BlobPointer.Patch patch, RowWriter row) {
    int size = body.remaining();
    long offset = file.appendBuffered(body.array(), body.position(), size);
    new BlobPointer(recordHash, offset, size, rawSize, id, patch).appendTo(row);
    usage = usage.plus(BlobUsage.of(row.bytes(), row.length()));
    firstPartition = Math.min(firstPartition, Partitions.of(row.bytes()));
    lastPartition = Math.max(lastPartition, Partitions.of(row.bytes()));
    end = offset + size;
  }
}
