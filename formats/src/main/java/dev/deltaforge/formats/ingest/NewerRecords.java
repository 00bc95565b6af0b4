package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.DeclaredOrder;
import dev.deltaforge.engine.input.LiveFingerprints;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.shuffle.ExternalSort;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.StorageClock;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import org.slf4j.LoggerFactory;

/**
 * Finds the records and deletes that a snapshot would undo, although they are newer than it.
 *
 * <p>A key that the snapshot has is undone if the snapshot gives it another record at a lesser
 * order value. A key that the snapshot lacks is undone if its record is newer than every line of
 * the snapshot. A key's value is the one that a run would give it, by {@link DeclaredOrder}.
 *
 * <p>Only a key that is newer than the snapshot's oldest line can be undone, and after a fresh
 * crawl there is none. Otherwise all lines are sorted by key, and each key is judged in turn.
 * Records are compared by their fingerprints. Only if that finds any, and the input has had other
 * fields, are they compared again in those of the live job.
 */
final class NewerRecords implements AutoCloseable {
  /** Beyond this, to read the lines that came meanwhile would hold up other batches. */
  private static final long MOST_LATE_LINES = 100_000;

  private final InputKeys keys;
  private final InputLayout input;
  private final String field;
  private final int liveVersion;
  private final List<Part> snapshot;
  private final long sortBytes;

  /** The snapshot's least and greatest values, by whether they are times. */
  private final Map<Boolean, Stamp> oldest = new HashMap<>();

  private final Map<Boolean, Stamp> newest = new HashMap<>();

  /** Whether the last check found any key newer than the snapshot's oldest line. */
  private boolean hasNewerKeys;

  /**
   * From the last check: the fingerprint that the snapshot gives each key, and the hash of each key
   * whose record it repeats. A refetch of such a record cannot be undone.
   */
  private SpooledHashes repeats;

  /** Whether a line since then may have given its key another record than the snapshot does. */
  private boolean hasLateChange;

  NewerRecords(Store store, Input<?> input, int liveVersion, List<Part> snapshot, long sortBytes) {
    this.liveVersion = liveVersion;
    this.keys = new InputKeys(store, input.name(), input.keyShape());
    this.input = InputLayout.of(input);
    this.field = input.orderField().orElse("");
    this.snapshot = snapshot;
    this.sortBytes = sortBytes;
    repeats = new SpooledHashes(sortBytes);
    keys.forEachLine(
        snapshot,
        (line, keyEnd) -> {
          Stamp stamp = stampOf(line, keyEnd);
          if (stamp.hasValue()) {
            oldest.merge(stamp.isTime(), stamp, (a, b) -> b.isOlderThan(a) ? b : a);
            newest.merge(stamp.isTime(), stamp, (a, b) -> a.isOlderThan(b) ? b : a);
          }
        });
  }

  /** Throws if the snapshot would undo anything of a state and the lines that apply to it. */
  void check(State state, PendingInput pending) {
    Schemas schemas = Schemas.in(keys.store());
    Optional<BatchRefusedException> refusal =
        refusalBy(state, pending, schemas, /* comparesFields= */ false);
    if (refusal.isPresent() && schemas.of(input).versions().size() > Math.max(1, liveVersion)) {
      refusal = refusalBy(state, pending, schemas, /* comparesFields= */ true);
    }
    if (refusal.isPresent()) {
      // The refusal goes to a writer, who may not see the kept input.
      LoggerFactory.getLogger(NewerRecords.class).warn("{}", refusal.get().getCause().getMessage());
      throw refusal.get();
    }
  }

  private Optional<BatchRefusedException> refusalBy(
      State state, PendingInput pending, Schemas schemas, boolean comparesFields) {
    try (SegmentReader reader = new SegmentReader(keys.store().storage());
        ExternalSort sort = new ExternalSort(keys.store().partitions(), sortBytes)) {
      return new Check(state, pending, schemas, comparesFields, reader, sort).run();
    }
  }

  /**
   * Returns the value that dates the snapshot's deletes: that of its newest line. A time that is
   * yet to come would make fresh lines of other keys lose, so it counts only if no line is older.
   * The values are all of one kind.
   */
  Stamp date() {
    Stamp date = newest.values().stream().findAny().orElse(Stamp.NONE);
    if (!date.isTime() || !date.time().isAfter(Instant.now())) {
      return date;
    }
    Instant now = Instant.now().plus(StorageClock.lagBehind(keys.store().storage()));
    AtomicReference<Stamp> past = new AtomicReference<>(oldest.get(true));
    keys.forEachLine(
        snapshot,
        (line, keyEnd) -> {
          Stamp stamp = stampOf(line, keyEnd);
          if (past.get().isOlderThan(stamp) && !stamp.time().isAfter(now)) {
            past.set(stamp);
          }
        });
    return past.get();
  }

  /** Returns whether these further lines surely leave the verdict as it is. */
  boolean isUnaffectedBy(List<Part> parts) {
    if (parts.stream().mapToLong(Part::lines).sum() > MOST_LATE_LINES) {
      return false;
    }
    LongAdder newer = new LongAdder();
    keys.forEachLine(
        parts,
        (line, keyEnd) -> {
          Stamp stamp = stampOf(line, keyEnd);
          if (repeatsSnapshot(line, keyEnd)) {
            return;
          }
          hasLateChange = true;
          // A line without a value takes its key's.
          if (stamp.hasValue() ? isNewer(stamp) : hasNewerKeys) {
            newer.increment();
          }
        });
    return newer.sum() == 0;
  }

  @Override
  public void close() {
    repeats.close();
  }

  /** A line that loses leaves its key the value with which it was judged. */
  private boolean repeatsSnapshot(Cursor line, int keyEnd) {
    if (PartLayout.kindOf(line.row(), keyEnd, line.length()) == PartLayout.Kind.TOUCH) {
      return !hasLateChange
          && repeats.contains(InputKeys.hashOf(InputKeys.keyOf(line, HEADER, keyEnd)));
    }
    KeyOrder order = new KeyOrder();
    var unused = order.take(line.row(), keyEnd, line.length());
    return order.hasRecord() && repeats.contains(order.ownValidator());
  }

  private boolean isNewer(Stamp stamp) {
    return oldest.getOrDefault(stamp.isTime(), Stamp.NONE).isOlderThan(stamp);
  }

  private static Stamp stampOf(Cursor line, int keyEnd) {
    return PartLayout.stampOf(line.row(), keyEnd, line.length());
  }

  /**
   * One check. It sorts each newer kept key, bare, and each line as: routed key, part, line, the
   * value that its record holds, its {@link LiveFingerprints fingerprint in the live fields} or 0,
   * and what follows the key in the part's index.
   */
  private final class Check {
    private static final int PLACE = 2 * Integer.BYTES;

    private final State state;
    private final SegmentReader reader;
    private final ExternalSort sort;
    private final DeclaredOrder.Config config;
    private final DeclaredOrder declared;
    private final int firstPendingPart;
    private final int firstSnapshotPart;
    private final ZSetCursor live;
    private final ZSetCursor quarantined;
    private final ZSetCursor stamps;
    private final KeyOrder before = new KeyOrder();
    private final KeyOrder after = new KeyOrder();
    private final RowWriter row = new RowWriter();

    /** Null unless records are compared in the live job's fields. */
    private final LiveFingerprints inLiveFields;

    Check(
        State state,
        PendingInput pending,
        Schemas schemas,
        boolean comparesFields,
        SegmentReader reader,
        ExternalSort sort) {
      this.state = state;
      this.reader = reader;
      this.sort = sort;
      inLiveFields =
          comparesFields ? new LiveFingerprints(schemas.of(input), keys.store().secret()) : null;
      config =
          DeclaredOrder.Config.beforeNextBatch(keys.store(), input, schemas, state, pending, field);
      declared = new DeclaredOrder(config, reader, this::open);
      firstPendingPart =
          pending
              .operations()
              .getOrDefault(input.name(), PendingInput.PendingOperations.EMPTY)
              .forgottenParts();
      firstSnapshotPart = config.parts().size();
      live = open(SetNames.records(input.name()));
      quarantined = open(SetNames.quarantined(input.name()));
      stamps = open(SetNames.order(input.name()));
    }

    Optional<BatchRefusedException> run() {
      hasNewerKeys = false;
      hasLateChange = false;
      repeats.close();
      repeats = new SpooledHashes(sortBytes);
      addNewerKeys(
          SetNames.order(input.name()),
          (stamp, keyEnd) -> Stamp.read(stamp.row(), keyEnd, stamp.length()));
      if (declared.appliesTo(firstSnapshotPart)) {
        addNewerKeys(SetNames.records(input.name()), this::valueOfKept);
        addNewerKeys(SetNames.quarantined(input.name()), this::valueOfKept);
      }
      for (int part = firstPendingPart; part < firstSnapshotPart; part++) {
        addLines(part, config.parts().get(part), config.bases(), inLiveFields != null);
      }
      if (!hasNewerKeys) {
        return Optional.empty();
      }
      // Unless a job waits, the snapshot's own fingerprints are of the live fields.
      boolean projects = inLiveFields != null && liveVersion != config.schemas().of(input).number();
      BasisRecords bases =
          BasisRecords.of(keys.store(), input.name(), projects ? snapshot : List.of());
      for (int part = 0; part < snapshot.size(); part++) {
        addLines(firstSnapshotPart + part, snapshot.get(part), bases, projects);
      }
      return judge(new GroupCursor(sort.finish(), keys.shape()));
    }

    private void addNewerKeys(String set, BiFunction<Cursor, Integer, Stamp> valueOf) {
      ZSetCursor rows = open(set);
      for (int partition = 0; partition < keys.store().partitions(); partition++) {
        for (rows.selectPartition(partition); rows.next(); ) {
          int keyEnd = keys.keyEnd(rows, Partitions.PREFIX);
          if (isNewer(valueOf.apply(rows, keyEnd))) {
            hasNewerKeys = true;
            sort.add(rows.row(), keyEnd);
          }
        }
      }
    }

    private Stamp valueOfKept(Cursor record, int keyEnd) {
      row.truncate(0).writeBytes(record.row(), 0, keyEnd);
      before.start(record, find(stamps, row), keyEnd);
      declared.start(row, before).advanceTo(firstSnapshotPart);
      return before.stamp();
    }

    /** Reads the records that it needs now, since an archive can only be read from its start. */
    private void addLines(int number, Part part, BasisRecords bases, boolean projects) {
      boolean isPending = number < firstSnapshotPart;
      boolean holdsValues = isPending && declared.appliesTo(firstSnapshotPart);
      try (BodyReader bodies =
          new BodyReader(reader, part, input, config.schemas(), bases.open(reader)::append)) {
        Cursor index = reader.cursor(part.index());
        for (int line = 0; index.next(); line++) {
          int keyEnd = keys.keyEnd(index, HEADER);
          Stamp stamp = stampOf(index, keyEnd);
          Stamp held = stamp;
          long fingerprint = 0;
          boolean needsValue = holdsValues && !stamp.hasValueOf(field);
          if ((needsValue || projects) && PartLayout.isUpsert(index, keyEnd)) {
            int routedEnd = Partitions.PREFIX + keyEnd - HEADER;
            bodies.read(line, OperatorContext.begin(row));
            held = needsValue ? declared.valueIn(row, routedEnd) : held;
            fingerprint = projects ? inLiveFields.of(row, routedEnd, liveVersion) : 0;
          }
          hasNewerKeys |= isPending && (isNewer(stamp) || isNewer(held));
          OperatorContext.begin(row).writeBytes(index.row(), HEADER, keyEnd);
          Partitions.route(row.bytes(), row.length(), keys.store().partitions());
          row.writeFixed(number, Integer.BYTES);
          row.writeFixed(line, Integer.BYTES);
          held.withValidators().appendTo(row);
          row.writeFixed(fingerprint, Long.BYTES);
          row.writeBytes(index.row(), keyEnd, index.length());
          sort.add(row.bytes(), row.length());
        }
      }
    }

    private Optional<BatchRefusedException> judge(GroupCursor lines) {
      long undone = 0;
      String example = null;
      while (lines.nextKey()) {
        if (isUndone(lines) && undone++ == 0) {
          example = lines.keyText() + " at " + before.stamp();
        }
      }
      repeats.seal();
      if (undone > 0) {
        String detail =
            "A snapshot of '%s' would undo the key %s.".formatted(input.name(), example);
        return Optional.of(
            new BatchRefusedException(
                ErrorCode.BAD_USAGE,
                String.format(
                    Locale.ROOT,
                    """
            This snapshot would undo newer records or deletes of '%s': %,d of them. The log \
            names one. None of it was accepted.
            If that is what you want, submit it again with --reset-order, which also forgets all \
            earlier deletes.""",
                    input.name(),
                    undone),
                new DeltaForgeException(ErrorCode.BAD_USAGE, detail)));
      }
      return Optional.empty();
    }

    /** Replays one key without the snapshot and with it. */
    private boolean isUndone(GroupCursor lines) {
      RowWriter routed = lines.key();
      int heldStart = routed.length() + PLACE;
      int heldEnd = heldStart + Stamp.VALUE_BYTES;
      Cursor record = find(live, routed) != null ? live : find(quarantined, routed);
      before.start(record, find(stamps, routed), routed.length());
      after.reset();
      DeclaredOrder.Key key = declared.start(routed, before);
      boolean isMentioned = false;
      boolean isPending = false;
      long ofBefore = 0;
      long ofAfter = 0;
      while (lines.next()) {
        if (lines.length() == routed.length()) {
          continue;
        }
        ByteBuffer fields =
            ByteBuffer.wrap(lines.row(), routed.length(), heldEnd + Long.BYTES - routed.length());
        int part = fields.getInt();
        int rest = heldEnd + Long.BYTES;
        if (part < firstSnapshotPart) {
          if (key.wins(part, fields.getInt(), lines.row(), rest, lines.length())) {
            key.supplyValue(Stamp.read(lines.row(), heldStart, heldEnd));
            isPending = true;
            ofBefore = fields.getLong(heldEnd);
          }
        } else if (after.take(lines.row(), rest, lines.length()) == KeyOrder.Outcome.WINS) {
          isMentioned = true;
          ofAfter = fields.getLong(heldEnd);
        }
      }
      key.advanceTo(firstSnapshotPart);
      noteRepeat(routed);
      Stamp kept = before.stamp();
      Stamp given =
          isMentioned && !before.isDatedBySnapshot()
              ? after.stamp()
              : newest.getOrDefault(kept.isTime(), Stamp.NONE);
      if (before.hasRecordOf(after) || !given.isOlderThan(kept)) {
        return false;
      } else if (inLiveFields == null || !before.hasRecord() || !after.hasRecord()) {
        return true;
      }
      long last =
          before.hasStandIn()
              ? before.ownValidator()
              : isPending
                  ? ofBefore
                  : Damage.unlessDamaged(() -> key.fingerprintOfKept(liveVersion)).orElse(0L);
      return last != (ofAfter == 0 || after.hasStandIn() ? after.ownValidator() : ofAfter);
    }

    private void noteRepeat(RowWriter routed) {
      if (after.hasRecord()) {
        repeats.add(after.ownValidator());
        if (before.hasRecordOf(after)) {
          repeats.add(
              InputKeys.hashOf(
                  ByteBuffer.wrap(
                      routed.bytes(), Partitions.PREFIX, routed.length() - Partitions.PREFIX)));
        }
      }
    }

    private ZSetCursor open(String set) {
      return reader.set(state.segments(set));
    }

    private static Cursor find(ZSetCursor set, RowWriter routedKey) {
      return set.select(routedKey.bytes(), routedKey.length()).next() ? set : null;
    }
  }
}
