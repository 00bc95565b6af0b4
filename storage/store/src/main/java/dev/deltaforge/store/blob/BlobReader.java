package dev.deltaforge.store.blob;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.blob.BlobDictionary.DictionaryCodec;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.OpenFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * Turns the stored rows of one set back into records, and returns no body that fails its checksum.
 * Rows in ascending order cost at most one pass over each blob file. For one thread.
 */
public final class BlobReader {
  /** Says of a difference that the store is known to have its base. */
  public static final BooleanSupplier CONFIRMED = () -> true;

  static final int MOST_READ_BYTES = 256 << 10;

  /** A body is close to the last if at most so many of its own size lie between them. */
  static final int CLOSE_BODIES = 8;

  private static final int MOST_PREFETCHED_BYTES = 1 << 20;

  /** The open windows share about this much, since hundreds of files may lie over a partition. */
  private static final int BYTES_OF_ALL_WINDOWS = 16 << 20;

  private final SegmentReader reader;
  private final Map<Long, BlobFile> byId = new HashMap<>();
  private final Map<Long, ReadAhead> windows = new HashMap<>();
  private final Map<BlobDictionary, DictionaryCodec> codecs = new HashMap<>();
  private final Set<BlobDictionary> inStore = new HashSet<>();
  private final Function<byte[], String> recordOf;
  private byte[] raw = {};
  private final BodyDiff diff = new BodyDiff();
  private int partition;
  private OriginalBodies originals;

  /** What {@link #raw} was unpacked for, or null. A run often needs a base twice in a row. */
  private BlobPointer unpacked;

  private int unpackedChecksum;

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

  /** Takes the leader's word that the store has this, so that not every task reads the one file. */
  public BlobReader trusting(BlobDictionary checked) {
    inStore.add(checked);
    return this;
  }

  /** Makes {@code record} the stored row with its body inline, and returns it. */
  public RowWriter read(byte[] row, int length, RowWriter record) {
    if (!BlobPointer.isIn(row, length)) {
      record.truncate(0).writeBytes(row, 0, length);
      return record;
    }
    BlobPointer pointer = BlobPointer.in(row, length);
    unpack(row, length, pointer);
    int headEnd = pointer.headEnd(length);
    record.truncate(0).writeBytes(row, 0, headEnd);
    if (pointer.patch() == null) {
      record.writeBytes(raw, 0, pointer.rawSize());
    } else {
      BodyDiff.apply(raw, row, headEnd, pointer.differenceEnd(length), record::writeBytes);
    }
    if (Digest.hashOf(record.bytes(), record.length()) != pointer.recordHash()) {
      throw naming(row, damaged(pointer, "is not the one that was written for its record"));
    }
    return record;
  }

  /**
   * Makes {@code row} a stored row for the record, as a difference from the body that {@code old}
   * points to. Returns nothing if that would take over {@code mostBytes}, or if that body is
   * damaged, so that a record can always be replaced.
   *
   * <p>The row may be kept only once the result has said that the store has that body too, and not
   * only a cache. That may wait, and the longer it is put off, the more such reads overlap.
   */
  public Optional<BooleanSupplier> tryPatch(
      RowWriter old, RowWriter record, int headEnd, int mostBytes, RowWriter row) {
    BlobPointer base = BlobPointer.in(old.bytes(), old.length());
    BooleanSupplier confirmation = CONFIRMED;
    try {
      unpack(old.bytes(), old.length(), base);
      row.truncate(0).writeBytes(record.bytes(), 0, headEnd);
      if (!diff.tryWrite(raw, base.rawSize(), record, headEnd, mostBytes, row)) {
        return Optional.empty();
      } else if (reader.files().cacheMisses().isPresent()) {
        checkStoreHasDictionaryOf(base);
        confirmation = startCheckOf(base, unpackedChecksum);
      } else {
        checkStoreHas(base);
      }
    } catch (DamagedFileException e) {
      warnOf(e);
      return Optional.empty();
    }
    var patch =
        new BlobPointer.Patch(row.length() - headEnd, record.length() - headEnd, unpackedChecksum);
    long hash = Digest.hashOf(record.bytes(), record.length());
    new BlobPointer(hash, base.offset(), base.storedSize(), base.rawSize(), base.fileId(), patch)
        .appendTo(row);
    return Optional.of(confirmation);
  }

  /** Follows the last confirmation of a difference. Without it, some files close only when idle. */
  public void endPatching() {
    if (originals != null) {
      originals.close();
    }
  }

  private BooleanSupplier startCheckOf(BlobPointer base, int checksum) {
    originals = originals == null ? new OriginalBodies(reader) : originals;
    Supplier<ByteBuffer> original = originals.read(fileOf(base).file(), base);
    return () -> {
      try {
        check(base, original.get(), checksum);
        return true;
      } catch (DamagedFileException e) {
        warnOf(e);
        return false;
      }
    };
  }

  private static void warnOf(DamagedFileException damage) {
    LoggerFactory.getLogger(BlobReader.class)
        .warn("Keeping the new body of a record whole: {}", damage.getMessage());
  }

  /** Returns whether the store has lost the body of a stored row, even if a cache has it. */
  public boolean isDamaged(byte[] row, int length) {
    return BlobPointer.isIn(row, length)
        && Damage.foundBy(
                () -> {
                  BlobPointer pointer = BlobPointer.in(row, length);
                  unpack(row, length, pointer);
                  checkStoreHas(pointer);
                })
            .isPresent();
  }

  /** A new record must not rest on bytes that only a cache still has. */
  private void checkStoreHas(BlobPointer base) {
    if (reader.file(fileOf(base).file()).behindCopy().isPresent()) {
      ReadAhead original = windowOn(base, partition).behindCopy();
      check(base, original.read(base, widestWindow()), unpackedChecksum);
      checkStoreHasDictionaryOf(base);
    }
  }

  private void check(BlobPointer base, ByteBuffer original, int checksum) {
    if (baseChecksum(original) != checksum) {
      throw damaged(base, "fails its checksum");
    }
  }

  private void checkStoreHasDictionaryOf(BlobPointer base) {
    BlobDictionary dictionary = fileOf(base).dictionary();
    if (dictionary != null && !inStore.contains(dictionary)) {
      dictionary.loadOriginal(reader.files());
      inStore.add(dictionary);
    }
  }

  /** Reads the row's body, unless it is inline or huge, only to bring it into the files' cache. */
  public void prefetch(byte[] row, int length) {
    if (BlobPointer.isIn(row, length)) {
      BlobPointer pointer = BlobPointer.in(row, length);
      int size = pointer.storedSize();
      if (size <= MOST_PREFETCHED_BYTES) {
        reader.file(fileOf(pointer).file()).read(pointer.offset(), new byte[size], 0, size);
      }
    }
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

  private void unpack(byte[] row, int length, BlobPointer pointer) {
    if (pointer.equals(unpacked)) {
      return;
    }
    unpacked = null;
    ByteBuffer stored = stored(row, length);
    int size = pointer.storedSize() - BlobPointer.CHECKSUM;
    if (raw.length < pointer.rawSize()) {
      raw = new byte[pointer.rawSize() + pointer.rawSize() / 8];
    }
    DictionaryCodec codec = codecs.get(fileOf(pointer).dictionary());
    PackedBody.unpack(codec, stored.array(), stored.position(), size, raw, pointer.rawSize());
    unpackedChecksum = baseChecksum(stored);
    unpacked = pointer;
  }

  private ByteBuffer checked(byte[] row, int length) {
    BlobPointer pointer = BlobPointer.in(row, length);
    ReadAhead window = windowOn(pointer, Partitions.of(row));
    for (boolean retried = false; ; retried = true) {
      ByteBuffer body = window.read(pointer, widestWindow());
      if (isSound(body, pointer, row, length)) {
        return body;
      }
      if (retried || !window.distrust()) {
        throw damaged(pointer, "fails its checksum");
      }
    }
  }

  private static boolean isSound(ByteBuffer body, BlobPointer pointer, byte[] row, int length) {
    if (pointer.patch() != null) {
      return baseChecksum(body) == pointer.patch().baseChecksum();
    }
    int at = body.position();
    int size = pointer.storedSize() - BlobPointer.CHECKSUM;
    return body.getInt(at + size)
        == BlobPointer.checksum(row, pointer.headEnd(length), body.array(), at, size);
  }

  private static int baseChecksum(ByteBuffer stored) {
    CRC32C crc = new CRC32C();
    crc.update(stored.duplicate());
    return (int) crc.getValue();
  }

  private int widestWindow() {
    return Math.min(MOST_READ_BYTES, BYTES_OF_ALL_WINDOWS / windows.size());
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
    return new ReadAhead(reader, file, UnaryOperator.identity());
  }

  private DamagedFileException naming(byte[] row, DamagedFileException damage) {
    return new DamagedFileException(
        damage, "That keeps %s from being read.".formatted(recordOf.apply(row)));
  }

  private DamagedFileException damaged(BlobPointer pointer, String problem) {
    return new DamagedFileException(
        fileOf(pointer).file(), "the record body at byte " + pointer.offset() + " " + problem);
  }

  /**
   * A window on one blob file. It widens while the wanted bodies lie close together and narrows
   * when they do not, so a scan makes few large reads and a lone lookup reads only its body.
   */
  private static final class ReadAhead {
    private final SegmentReader reader;
    private final BlobFile blobs;
    private final UnaryOperator<OpenFile> source;
    private ReadAhead behindCopy;
    private byte[] window = {};
    private long windowOffset;
    private int windowSize;
    private long lastEnd = Long.MAX_VALUE;
    private int ahead;

    ReadAhead(SegmentReader reader, BlobFile blobs, UnaryOperator<OpenFile> source) {
      this.reader = reader;
      this.blobs = blobs;
      this.source = source;
    }

    /** Returns a second window, on the store's own file, where a request costs more than a body. */
    ReadAhead behindCopy() {
      if (behindCopy == null) {
        behindCopy = new ReadAhead(reader, blobs, file -> file.behindCopy().orElseThrow());
      }
      return behindCopy;
    }

    /** Returns the stored body, which is valid until the next call. */
    ByteBuffer read(BlobPointer body, int mostBytes) {
      long offset = body.offset();
      int size = body.storedSize();
      if (size > mostBytes) {
        // Dozens of windows are open at once, so none may hold on to a huge body.
        return ByteBuffer.wrap(readInto(new byte[size], offset, size));
      }
      boolean close = offset >= lastEnd && offset - lastEnd <= (long) CLOSE_BODIES * size;
      ahead = close ? (int) Math.min(mostBytes, 2L * ahead + size) : ahead / 4;
      lastEnd = offset + size;
      if (offset < windowOffset || lastEnd > windowOffset + windowSize) {
        fill(offset, size + (int) Math.max(0, Math.min(ahead, blobs.end() - lastEnd)));
      }
      return ByteBuffer.wrap(window, (int) (offset - windowOffset), size);
    }

    /** Forgets bytes that failed their checksum, and returns whether another read may do better. */
    boolean distrust() {
      windowSize = 0;
      return reader.file(blobs.file()).distrust();
    }

    /** Closes the file if it has no bodies of the partition, and returns whether it did. */
    boolean closeUnlessOver(int partition) {
      boolean passed = !blobs.overlaps(partition, partition);
      if (passed) {
        reader.close(blobs.file());
      }
      return passed;
    }

    private void fill(long offset, int size) {
      if (size > window.length) {
        window = new byte[size + size / 8];
      }
      windowSize = 0;
      readInto(window, offset, size);
      windowOffset = offset;
      windowSize = size;
    }

    private byte[] readInto(byte[] bytes, long offset, int size) {
      source.apply(reader.file(blobs.file())).read(offset, bytes, 0, size);
      reader.count(size);
      return bytes;
    }
  }
}
