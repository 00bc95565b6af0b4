package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.blob.PackedBody;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import dev.deltaforge.zset.io.FileIO;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One shard of an input's current records, which a task looks up and replaces in the order of their
 * keys. For one thread.
 *
 * <p>A <i>record</i> is its partition, key, fingerprint and body. A <i>stored row</i> starts alike,
 * but only the store can read the rest: a large body is in a blob file, or is a difference from the
 * one that it replaced.
 */
public final class InputStore {
  private final OperatorContext context;
  private final InputLayout input;
  private final Config config;
  private final ZSetCursor rows;
  private final BlobReader bodies;
  private final Replacements changes;
  private final RecordDecoder decoder;
  private final Thresholds.Blobs thresholds;
  private final RowWriter replaced = new RowWriter();
  private final RowWriter patched = new RowWriter();
  private final PackedBody arrived = new PackedBody();
  private Digest change = Digest.EMPTY;
  private QuarantineStore quarantine;
  private BlobDictionary.DictionaryCodec codec;

  /**
   * What a task must know of one input besides its segments. {@link InputStores} makes it.
   *
   * @param dictionary what new bodies of current records are compressed with, or null
   * @param isChecked whether this run has found the dictionary sound in the store, so that a copy
   *     will do
   */
  public record Config(
      Schemas schemas,
      Map<String, List<BlobFile>> blobsBySet,
      BlobDictionary dictionary,
      boolean isChecked)
      implements Serializable {
    /** Opens the records of one of the input's pending parts. */
    public BodyReader open(InputLayout input, Part part, SegmentReader reader) {
      return new BodyReader(reader, part, input, schemas, null);
    }

    /** Returns what reads the bodies of the set's stored rows, only to bring them into a cache. */
    public Consumer<Cursor> prefetcher(String set, SegmentReader reader) {
      if (!blobsBySet.containsKey(set)) {
        return row -> {};
      }
      BlobReader bodies = new BlobReader(reader, blobsBySet.get(set));
      return row -> bodies.prefetch(row.row(), row.length());
    }

    /** Returns what tells whether the body of one of the set's stored rows is damaged. */
    public Predicate<Cursor> damageIn(String set, SegmentReader reader) {
      BlobReader bodies = new BlobReader(reader, blobsBySet.getOrDefault(set, List.of()));
      return row -> bodies.isDamaged(row.row(), row.length());
    }

    /** Returns null if they take no dictionary. */
    BlobDictionary.DictionaryCodec codecForNewBodies(FileIO files) {
      if (dictionary == null) {
        return null;
      }
      return isChecked ? dictionary.load(files) : dictionary.loadOriginal(files);
    }

    BlobReader bodiesOf(InputLayout input, String set, SegmentReader reader) {
      var bodies =
          new BlobReader(
              reader,
              blobsBySet.getOrDefault(set, List.of()),
              RecordDecoder.namer(input.name(), input.keyShape()));
      return isChecked ? bodies.trusting(dictionary) : bodies;
    }
  }

  public InputStore(OperatorContext context, InputLayout input, Config config) {
    this.context = context;
    this.config = config;
    this.input = input;
    String set = SetNames.records(input.name());
    decoder = new RecordDecoder(config.schemas.of(input), input.shape(), input.keyShape());
    rows = context.saved(set);
    bodies = config.bodiesOf(input, set, context.reader());
    changes =
        new Replacements(
            new RecordWriter(
                set,
                context.changes(set),
                context.files(),
                InputChange.of(context).blobs,
                this::codec));
    thresholds = context.thresholds().blobs();
  }

  /** Returns a cursor on the stored row of the group's key, or null. */
  public Cursor find(GroupCursor keyed) {
    return keyed.in(rows).next() ? rows : null;
  }

  /**
   * Makes {@code record} the one that the group's key had when the run began. Returns false if
   * there is none, or if its body is damaged, which must not stop a run that does not need the
   * body.
   */
  public boolean tryRead(GroupCursor keyed, RowWriter record) {
    Cursor stored = find(keyed);
    try {
      return stored != null && bodies.read(stored.row(), stored.length(), record).length() > 0;
    } catch (DamagedFileException e) {
      InputChange.of(context).damage = e;
      return false;
    }
  }

  /** As {@link #replace}, given a row from a {@link BodyPacker}, whose record it fills in. */
  public void replaceByPacked(Cursor stored, GroupCursor change, RowWriter record) {
    BodyPacker.unpack(change, codec(), arrived, record);
    replace(stored, record, change.key().length(), arrived);
  }

  /** Retracts a stored row, which may be null, and keeps a record, which may be empty. */
  public void replace(Cursor stored, RowWriter record, int keyEnd) {
    replace(stored, record, keyEnd, null);
  }

  private void replace(Cursor stored, RowWriter record, int keyEnd, PackedBody body) {
    change = plusReplacement(change, stored, record, replaced);
    int headEnd = keyEnd + PartLayout.FINGERPRINT;
    if (!isLarge(record, keyEnd)) {
      changes.inline(replaced, record);
      return;
    }
    Optional<BooleanSupplier> hasBase = tryPatch(record, headEnd);
    if (hasBase.isPresent()) {
      changes.patched(replaced, record, headEnd, patched, hasBase.get());
    } else if (body == null) {
      changes.whole(replaced, record, headEnd);
    } else {
      changes.drained().replaceWithBlob(replaced, record, headEnd, body);
    }
  }

  /** Returns what new bodies are packed with, or null if they take no dictionary. */
  private BlobDictionary.DictionaryCodec codec() {
    if (codec == null) {
      codec = config.codecForNewBodies(context.reader().files());
    }
    return codec;
  }

  /** Returns the length of the record that was last replaced, or 0. */
  public int replacedLength() {
    return BlobPointer.recordLength(replaced.bytes(), replaced.length());
  }

  /** Makes {@code record} the one that was last replaced, or empty, and returns it. */
  public RowWriter readReplaced(RowWriter record) {
    return bodies.read(replaced.bytes(), replaced.length(), record);
  }

  /**
   * Reads a record that stays as it is. If its body is large and still inline, as release 0.1 kept
   * it, this moves it to a blob file.
   */
  public void readUnchanged(Cursor stored, int keyEnd, RowWriter record) {
    bodies.read(stored.row(), stored.length(), record);
    if (!BlobPointer.isIn(stored.row(), stored.length()) && isLarge(record, keyEnd)) {
      replace(stored, record, keyEnd);
    }
  }

  /** Makes {@code record} the key's quarantined record, and returns whether it has one. */
  public boolean readQuarantined(GroupCursor keyed, RowWriter record) {
    if (quarantine == null) {
      quarantine = new QuarantineStore(context, input, config);
    }
    return quarantine.readQuarantined(keyed, record);
  }

  /**
   * Returns a record's fields as the job declares them, whichever schema version it was written in.
   * The next call reuses the buffer.
   */
  public RowWriter fieldsOf(RowWriter record, int keyEnd) {
    return decoder.fieldsOf(record, keyEnd);
  }

  /** Returns the digest of the change to the records, wherever their bodies are. */
  public Digest finish() {
    changes.drained().finish(context.stats());
    bodies.endPatching();
    return change;
  }

  /** Adds to a change what replacing a stored row by a record does, and copies out that row. */
  static Digest plusReplacement(Digest change, Cursor stored, RowWriter record, RowWriter copy) {
    Digest sum = change;
    copy.truncate(0);
    if (stored != null) {
      copy.writeBytes(stored.row(), 0, stored.length());
      sum = sum.plus(BlobPointer.recordDigest(stored.row(), stored.length(), -1));
    }
    return record.length() == 0
        ? sum
        : sum.plus(new Digest(1, Digest.hashOf(record.bytes(), record.length())));
  }

  private Optional<BooleanSupplier> tryPatch(RowWriter record, int headEnd) {
    if (!BlobPointer.isIn(replaced.bytes(), replaced.length())) {
      return Optional.empty();
    }
    BlobPointer base = BlobPointer.in(replaced.bytes(), replaced.length());
    int mostBytes =
        thresholds
            .differences()
            .mostBytes(base.rawSize(), base.storedSize(), record.length() - headEnd);
    return mostBytes > 0
        ? bodies.tryPatch(replaced, record, headEnd, mostBytes, patched)
        : Optional.empty();
  }

  private boolean isLarge(RowWriter record, int keyEnd) {
    return record.length() - keyEnd - PartLayout.FINGERPRINT >= thresholds.leastBytes();
  }
}
