package dev.deltaforge.engine.batch;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Cursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Decides which of one key's lines count, given in the order of the log. These are all the rules,
 * and their result does not depend on how the lines are grouped into batches and runs:
 *
 * <ul>
 *   <li>A line whose value is less than its key's changes nothing.
 *   <li>Any other upsert or delete wins, and gives the key its value if it has one.
 *   <li>A touch gives the key its value, if it shares a validator with the key's record or delete.
 *   <li>A batch that is ordered by another field, or by none, drops the value. A web archive's date
 *       stays.
 *   <li>A snapshot's lines compete only with each other. Afterwards the key has the greater of its
 *       earlier value and the snapshot's, unless the snapshot was confirmed or changed their kind.
 *   <li>A snapshot dates its deletes by its newest line. A time dates every known key that the
 *       snapshot lacks. A number may count for each key, so it dates only the records that the
 *       snapshot deletes, and leaves a lesser line {@linkplain #isInDoubt in doubt}. Such a date
 *       gives way to a later snapshot's line.
 *   <li>A deleted key without a value leaves no trace.
 * </ul>
 *
 * <p>The key's validators are kept XORed with the fingerprint of the record that they came with, so
 * they match no other record. That is its fingerprint in the fields of the live job. A line without
 * a stamp thus never changes them.
 *
 * <p>After a noise marker, the key's record counts as the line that was sent, by a {@link StandIn}.
 * So no outcome depends on whether a line became a marker.
 *
 * <p>One instance serves key after key. For one thread.
 */
public final class KeyOrder {
  /** Among a deleted key's validators, says that its value is a snapshot's and no line's. */
  private static final long LACKED = 0x4C61636B65640000L;

  private Stamp stamp = Stamp.NONE;
  private boolean hasRecord;

  /** The first half of the record's fingerprint, or 0 without a record. */
  private long kept;

  /** The same for the line that was sent, which differs only if that was noise. */
  private long record;

  /** The same for that line in the fields of the job that was live then. */
  private long live;

  /** It is of another record only until a rollback's line has brought that record back. */
  private StandIn standIn = StandIn.NONE;

  private int eventsPassed;

  /** Within a snapshot, the value that the key has at least once that ends. */
  private Stamp floor = Stamp.NONE;

  private boolean isFloorOfSnapshot;
  private boolean awaitsSnapshotLine;

  /** What becomes of a line. */
  public enum Outcome {
    /** The upsert or delete is now its key's. */
    WINS,
    /** The key has a greater value. */
    OLDER,
    /** The touch confirms the key's record. */
    TOUCHES,
    /** The touch is of a record that the key does not have, and changes nothing. */
    UNMATCHED
  }

  /**
   * Starts on a key, from its saved rows. Either may be null.
   *
   * @param recordRow its row of the records, the quarantined records or the fingerprints
   * @param orderRow its row of {@link SetNames#order}
   */
  public void start(Cursor recordRow, Cursor orderRow, int keyEnd) {
    rewind();
    hasRecord = recordRow != null;
    kept = hasRecord ? ByteBuffer.wrap(recordRow.row()).getLong(keyEnd) : 0;
    restore(orderRow == null ? Stamp.NONE : Stamp.read(orderRow.row(), keyEnd, orderRow.length()));
  }

  /** Starts on a key, from what {@link #toBytes} gave in any process. */
  public void start(byte[] saved) {
    rewind();
    hasRecord = saved[0] != 0;
    kept = ByteBuffer.wrap(saved).getLong(1);
    restore(Stamp.read(saved, 1 + Long.BYTES, saved.length));
  }

  private void rewind() {
    eventsPassed = 0;
    awaitsSnapshotLine = false;
  }

  /** Returns all that it knows of the key. */
  public byte[] toBytes() {
    RowWriter out = new RowWriter();
    out.writeFixed(hasRecord ? 1 : 0, 1);
    out.writeFixed(kept, Long.BYTES);
    stamp().appendTo(out);
    return out.toArray();
  }

  /** Supplies the saved stamp late, but before the first line. */
  public void restore(Stamp saved) {
    standIn = StandIn.in(saved);
    stamp = standIn.removeFrom(saved);
    applyStandIn();
  }

  /** Gives the key the record of a line, or none if that is 0. */
  private void keep(long next, StandIn ofLine) {
    if (kept == standIn.kept() || ofLine.kept() != 0) {
      standIn = ofLine;
    }
    kept = next;
    applyStandIn();
  }

  private void applyStandIn() {
    record = kept == standIn.kept() ? standIn.sent() : kept;
    live = kept == standIn.kept() ? standIn.live() : kept;
  }

  /** Returns the stamp of a delete that passes on a snapshot's date, as one in an export does. */
  public static Stamp asSnapshotDate(Stamp value) {
    return value.withValidators(LACKED);
  }

  /** Returns whether the stamp of a delete or of a deleted key has a snapshot's date. */
  public static boolean isSnapshotDate(Stamp stamp) {
    return stamp.hasValue() && has(stamp, LACKED);
  }

  /** Starts on a key that has neither a record nor a stamp. */
  public void reset() {
    start(null, null, 0);
  }

  /** Takes those of the input's events that come before this part's lines, each once. */
  public void advanceTo(int part, List<OrderEvent> events) {
    advanceTo(part, events, event -> {});
  }

  /** As the other {@code advanceTo}, and announces each event before it takes effect. */
  public void advanceTo(int part, List<OrderEvent> events, Consumer<OrderEvent> announce) {
    while (eventsPassed < events.size() && events.get(eventsPassed).partsBefore() <= part) {
      OrderEvent event = events.get(eventsPassed++);
      announce.accept(event);
      pass(event);
    }
  }

  private void pass(OrderEvent event) {
    if (stamp.hasValue() && !event.spares(stamp)) {
      stamp =
          Stamp.NONE.withValidators(
              Arrays.stream(stamp.validators())
                  .filter(it -> it != record && it != LACKED)
                  .toArray());
    }
    if (event instanceof OrderEvent.SnapshotStart) {
      // A rollback's line before a snapshot may not be read.
      standIn = kept == standIn.kept() ? standIn : StandIn.NONE;
      floor = stamp;
      isFloorOfSnapshot = isDatedBySnapshot();
      stamp = Stamp.NONE.withValidators(stamp.validators());
      awaitsSnapshotLine = true;
    } else if (event instanceof OrderEvent.SnapshotEnd end) {
      if ((awaitsSnapshotLine || !isFloorOfSnapshot)
          && (!stamp.hasValue() || stamp.isOlderThan(floor))) {
        stamp = floor.withValidators(stamp.validators());
      }
      if (awaitsSnapshotLine) {
        awaitsSnapshotLine = false;
        deleteAt(end.newest());
      }
    }
  }

  /** An input without an order keeps no key but those that a web archive has dated. */
  private void deleteAt(Stamp date) {
    boolean isKnown =
        stamp.hasValue() ? hasRecord || date.isTime() : hasRecord && !date.isArchiveDate();
    if (isKnown && date.hasValue() && !date.isOlderThan(stamp)) {
      stamp =
          date.withValidators(
              LongStream.concat(validatorsBut(LACKED), LongStream.of(LACKED)).toArray());
    }
    hasRecord = false;
    keep(0, StandIn.NONE);
    stamp = stamp.hasValue() ? stamp : Stamp.NONE;
  }

  private LongStream validatorsBut(long unwanted) {
    return LongStream.of(stamp.validators()).filter(it -> it != unwanted);
  }

  /** Returns whether the key's value is that of a snapshot which lacked it. */
  public boolean isDatedBySnapshot() {
    return isSnapshotDate(stamp);
  }

  /**
   * Returns whether an upsert that is {@link Outcome#OLDER} may yet be new, as it is if the numbers
   * count for each key. No such line may be accepted.
   */
  public boolean isInDoubt() {
    return isDatedBySnapshot() && !stamp.isTime();
  }

  /** Takes the key's next line: what follows the key in a row of a part's index. */
  public Outcome take(byte[] row, int keyEnd, int end) {
    Stamp stored = PartLayout.stampOf(row, keyEnd, end);
    StandIn ofLine = StandIn.in(stored);
    Stamp line = ofLine.removeFrom(stored);
    if (line.isOlderThan(stamp)) {
      return Outcome.OLDER;
    }
    PartLayout.Kind kind = PartLayout.kindOf(row, keyEnd, end);
    if (kind == PartLayout.Kind.TOUCH) {
      if (!matches(line, recordAsSeenBy(ofLine))) {
        return Outcome.UNMATCHED;
      }
      stamp = (line.hasValue() ? line : stamp).withValidators(stamp.validators());
      return Outcome.TOUCHES;
    }
    if (has(stamp, LACKED) && (kind == PartLayout.Kind.UPSERT || line.hasValue())) {
      stamp = (isInDoubt() ? Stamp.NONE : stamp).withValidators(validatorsBut(LACKED).toArray());
    }
    long recordBefore = record;
    long liveBefore = live;
    awaitsSnapshotLine = false;
    hasRecord = kind == PartLayout.Kind.UPSERT;
    keep(hasRecord ? ByteBuffer.wrap(row).getLong(keyEnd) : 0, ofLine);
    if (!line.isEmpty()) {
      stamp =
          (line.hasValue() ? line : stamp)
              .withValidators(validatorsAfter(line, recordBefore, liveBefore));
    } else if (!hasRecord && !stamp.hasValue()) {
      stamp = Stamp.NONE;
    }
    return Outcome.WINS;
  }

  /** A line that names no fetch leaves the validators of an earlier one, whatever marks it has. */
  private long[] validatorsAfter(Stamp line, long recordBefore, long liveBefore) {
    boolean isChanged = record != recordBefore;
    if (!FunctionChange.areOnlyMarks(line.validators())) {
      return live == record ? boundToRecord(line) : boundForBothJobs(line);
    } else if (line.hasValue() && isChanged && live != liveBefore) {
      return boundToRecord(line);
    }
    boolean untiesValue = line.hasValue() && isChanged;
    boolean hasMarks = line.validators().length > 0;
    return !untiesValue && !hasMarks
        ? stamp.validators()
        : LongStream.concat(
                LongStream.of(stamp.validators())
                    .filter(it -> !untiesValue || it != recordBefore)
                    .filter(it -> !hasMarks || !FunctionChange.isMark(it ^ liveBefore)),
                LongStream.of(boundToRecord(line)))
            .toArray();
  }

  /** Once the waiting job is live, a line that repeats the fetch has all of its fields. */
  private long[] boundForBothJobs(Stamp fetch) {
    return LongStream.concat(
            LongStream.of(boundToRecord(fetch)),
            LongStream.of(fetch.validators())
                .filter(it -> !FunctionChange.isMark(it))
                .map(it -> it ^ record))
        .toArray();
  }

  /** Gives the key the value that its record holds, unless a revisit has given it a later date. */
  public void adopt(Stamp value) {
    if (value.hasValue() && (!stamp.isArchiveDate() || stamp.isOlderThan(value))) {
      stamp = value.withValidators(stamp.validators());
    }
  }

  /** Notes that the key's value came with its record, by giving it the validator 0. */
  public void tieValueToRecord() {
    if (hasRecord && !isValueTiedToRecord()) {
      long[] validators = Arrays.copyOf(stamp.validators(), stamp.validators().length + 1);
      validators[validators.length - 1] = record;
      stamp = stamp.withValidators(validators);
    }
  }

  /** Returns whether the key still has the record to which its value was tied. */
  public boolean isValueTiedToRecord() {
    return has(stamp, record);
  }

  private static boolean has(Stamp stamp, long wanted) {
    for (long validator : stamp.validators()) {
      if (validator == wanted) {
        return true;
      }
    }
    return false;
  }

  /** Returns the key's stamp, as it is saved. */
  public Stamp stamp() {
    // Only validators need the fingerprint in the live job's fields.
    return standIn.isNoise() || stamp.validators().length > 0 ? standIn.addTo(stamp) : stamp;
  }

  /** Returns the key's validators as their line gave them, or noise if its record is gone. */
  public long[] validators() {
    return boundToRecord(stamp);
  }

  /** As {@link #validators}, for a comparison with a touch that has this stored stamp. */
  public long[] validatorsFor(Stamp touch) {
    return boundTo(recordAsSeenBy(StandIn.in(touch)), stamp);
  }

  /** Returns the validator that the key's record has in any case: half a fingerprint, as sent. */
  public long ownValidator() {
    return record;
  }

  /** Returns whether the key's record is another than its last line, which was noise. */
  public boolean hasStandIn() {
    return record != kept;
  }

  /** Returns the {@link FieldHashes} of that line, if it left any. */
  public long[] fieldsOfNoise() {
    return standIn.fields();
  }

  /** Returns whether the store keeps the very record of an upsert, given its row of the index. */
  public boolean keeps(byte[] row, int keyEnd) {
    return kept == ByteBuffer.wrap(row).getLong(keyEnd);
  }

  /** Within a snapshot, returns whether that has given the key a record. */
  public boolean hasRecord() {
    return hasRecord && !awaitsSnapshotLine;
  }

  /** Returns whether both keys have the same record, or both have none. */
  public boolean hasRecordOf(KeyOrder other) {
    return record == other.record;
  }

  /** The fields of a job that waited count once the live job has other fields than it had then. */
  private long recordAsSeenBy(StandIn touch) {
    return touch.liveFields() == standIn.liveFields() ? live : record;
  }

  private boolean matches(Stamp touch, long seen) {
    for (long named : boundTo(seen, touch)) {
      if (hasRecord && (named ^ seen) == record) {
        return true;
      }
      for (long validator : stamp.validators()) {
        if (named == validator) {
          return true;
        }
      }
    }
    return false;
  }

  private long[] boundToRecord(Stamp line) {
    return boundTo(live, line);
  }

  private static long[] boundTo(long fingerprint, Stamp line) {
    long[] bound = new long[line.validators().length];
    for (int i = 0; i < bound.length; i++) {
      bound[i] = line.validators()[i] ^ fingerprint;
    }
    return bound;
  }
}
