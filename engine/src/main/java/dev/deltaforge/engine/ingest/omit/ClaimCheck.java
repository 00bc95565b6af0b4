package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Rewind;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SegmentFile;
import dev.deltaforge.store.sorted.SegmentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Checks one upload's claims against its input at the end of the log. For each key it replays the
 * kept record, the pending lines and the upload's own lines in order, so a claim is judged exactly
 * where its line stands. A quarantined record counts as present, since sending it again would leave
 * it aside.
 *
 * <p>For a snapshot it reads every key of the input, and writes a delete for each that the snapshot
 * does not mention. The snapshot can then be logged as an ordinary batch of changes.
 */
public final class ClaimCheck {
  /** Every check goes through all pending batches, and they are held in memory for it. */
  private static final int MOST_PENDING_BATCHES = 10_000;

  private final Store store;
  private final RecentWrites recent;
  private final CheckCaches caches;
  private final Input<?> input;
  private final Shape key;
  private final Claims claims;

  private final RowReader in = new RowReader();
  private final RowWriter row = new RowWriter();

  /** The fingerprint of the key that is being replayed, or empty while it has no record. */
  private final RowWriter current = new RowWriter();

  private final HandleList missing;
  private long time = KeyEvents.KEPT;
  private boolean hadRecord;

  public ClaimCheck(Store store, CheckCaches caches, Input<?> input, Claims claims, Spool spool) {
    this.store = store;
    recent = caches.recent();
    this.caches = caches;
    this.input = input;
    this.key = input.keyShape();
    this.claims = claims;
    missing = new HandleList(spool);
  }

  /** The input is the records of {@code base}, and then these batches. */
  private record End(State base, List<Batch> batches, long accepted) {}

  /** Checks a batch of changes. */
  public Verdict ofChanges() {
    return findEnd().map(this::ofChanges).orElseGet(Verdict.SendAll::new);
  }

  private Verdict ofChanges(End end) {
    addPending(end, claims.claimedKeys);
    try (KeptFingerprints kept = keptIn(end.base())) {
      for (Group events = new Group(claims.events.sorted(), key); events.nextKey(); ) {
        kept.lookUp(events.key(), current);
        replay(events);
      }
    }
    return missingOr(() -> confirmed(claims.claimedKeys, end, List.of()));
  }

  /**
   * Checks a snapshot, and writes its deletes to {@code file}. One that is not confirmed and would
   * delete much must be sent whole, so that it meets the same guard as any other snapshot.
   */
  public Verdict ofSnapshot(SegmentFile file, boolean confirmed) {
    return findEnd().map(end -> ofSnapshot(end, file, confirmed)).orElseGet(Verdict.SendAll::new);
  }

  private Verdict ofSnapshot(End end, SegmentFile file, boolean confirmed) {
    addKept(end.base());
    addPending(end, any -> true);
    Deletions deletions = new Deletions(file);
    long records = 0;
    long deleted = 0;
    for (Group events = new Group(claims.events.sorted(), key); events.nextKey(); ) {
      current.truncate(0);
      boolean mentioned = replay(events);
      records += hadRecord ? 1 : 0;
      // Like the guard, this counts the snapshot's own delete lines too.
      deleted += hadRecord && (!mentioned || current.length() == 0) ? 1 : 0;
      if (hadRecord && !mentioned) {
        deletions.add(events.key());
      }
    }
    boolean drastic = !confirmed && 3 * deleted > records;
    return missingOr(
        () -> drastic ? new Verdict.SendAll() : confirmed(any -> true, end, deletions.finish()));
  }

  /** Returns nothing if too many batches are pending. */
  private Optional<End> findEnd() {
    Version head = store.head();
    long accepted = store.accepted();
    if (accepted - head.inputVersion() > MOST_PENDING_BATCHES) {
      return Optional.empty();
    }
    recent.notePublished(head.inputVersion());
    caches.blocks().beginRun(head.number());
    Rewind pending = Rewind.of(recent.between(head.inputVersion(), accepted));
    State base = store.state(pending.toVersion().orElse(head.number()));
    List<Batch> batches = new ArrayList<>();
    for (Batch batch : pending.later()) {
      if (batch.input().equals(input.name())) {
        if (batch.snapshot()) {
          base = State.EMPTY;
          batches.clear();
        }
        batches.add(batch);
      }
    }
    return Optional.of(new End(base, batches, accepted));
  }

  private KeptFingerprints keptIn(State state) {
    return new KeptFingerprints(store.partitions(), caches, state, input.name());
  }

  private void addKept(State state) {
    try (KeptFingerprints kept = keptIn(state)) {
      kept.forEachRow(record -> addEvent(record, Partitions.PREFIX, KeyEvents.KEPT, any -> true));
    }
  }

  private void addPending(End end, LongPredicate wanted) {
    for (Batch batch : end.batches()) {
      for (Part part : recent.partsWith(wanted, batch, key)) {
        try (SegmentReader reader = new SegmentReader(store.storage())) {
          for (Cursor line = reader.cursor(part.index()); line.next(); ) {
            addEvent(line, Parts.HEADER, ++time, wanted);
          }
        }
      }
    }
  }

  /** Adds a row that has a key, and then a fingerprint unless it is a delete. */
  private void addEvent(Cursor source, int keyStart, long at, LongPredicate wanted) {
    key.skip(in.reset(source.row(), keyStart));
    int keyEnd = in.position();
    KeyEvents.begin(row).writeBytes(source.row(), keyStart, keyEnd);
    if (wanted.test(claims.events.stamp(row, at))) {
      row.writeBytes(source.row(), keyEnd, Math.min(source.length(), keyEnd + Parts.FINGERPRINT));
      claims.events.add(row.bytes(), row.length());
    }
  }

  /** Applies one key's events, and returns whether the upload has a line for it. */
  private boolean replay(Group events) {
    int from = events.key().length() + Long.BYTES;
    int handle = from + Parts.FINGERPRINT;
    boolean mentioned = false;
    hadRecord = false;
    while (events.next()) {
      byte[] event = events.row();
      if (events.length() <= handle) {
        current.truncate(0).writeBytes(event, from, events.length());
      } else if (!Arrays.equals(event, from, handle, current.bytes(), 0, current.length())) {
        missing.add(event, handle);
      }
      mentioned = events.readValue(events).readFixed(Long.BYTES) >= KeyEvents.NEW;
      hadRecord = mentioned ? hadRecord : current.length() > 0;
    }
    return mentioned;
  }

  private Verdict missingOr(Supplier<Verdict> otherwise) {
    List<Block> handles = missing.finish();
    return handles.isEmpty() ? otherwise.get() : new Verdict.Missing(handles);
  }

  private Verdict confirmed(LongPredicate readKeys, End end, List<Part> deletes) {
    return new Verdict.Confirmed(new NoConflict(recent, input, readKeys, end.accepted()), deletes);
  }
}
