package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.protocol.json.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Stops at an event whose old row is not the row that the topic last gave its key. The table has
 * then changed without events, or lacks the full replica identity, or had two rows with one key.
 *
 * <p>A mark for each key has a hash of its row. The marks describe the topic and not the input, so
 * no replay or reload undoes them, and each offset is judged once. Whenever events go unseen, all
 * marks end with their generation. See {@code journal/debezium-old-rows.md}.
 */
final class RowHistory {
  private static final String STATE = Intake.LASTING + "rows";

  private final BatchMarks marks;
  private final SnapshotProof proof;
  private final Offsets judged;
  private final List<String> fields;
  private final boolean isComplete;
  private long generation;
  private boolean hasAllKeys;

  /** {@code hasAllKeys} says that the generation began with the topic's first message. */
  record State(
      long generation, boolean hasAllKeys, List<String> fields, Map<String, String> judged) {}

  /**
   * A key's row.
   *
   * @param place the highest of its events
   * @param transaction that of the snapshot which gave the row
   * @param readMillis when that snapshot read it, or -1 if a change gave it
   * @param round see {@link SnapshotProof}
   */
  private record Row(String hash, long place, long transaction, long readMillis, long round) {
    /** A snapshot may already have changes whose events follow it. Ids of transactions wrap. */
    boolean mayInclude(RowEvent event) {
      if (event.place() <= place || (readMillis >= 0 && event.millis() <= readMillis)) {
        return true;
      }
      return event.isPostgres()
          ? readMillis >= 0 && (transaction == 0 || (int) (event.transaction() - transaction) <= 0)
          : !hash.equals(RowEvent.NO_ROW) && event.after().startsWith(hash);
    }

    boolean isOldRowOf(RowEvent event) {
      return event.before() == null || event.before().startsWith(hash);
    }
  }

  /**
   * Begins a batch.
   *
   * @param startsOver whether offsets that were judged may now be those of other messages
   * @param isComplete false if the batch may lack events, or is not to be marked
   */
  RowHistory(
      BatchMarks marks, List<String> fields, Offsets from, boolean startsOver, boolean isComplete) {
    this.marks = marks;
    proof = new SnapshotProof(marks);
    this.fields = fields.stream().sorted().toList();
    this.isComplete = isComplete;
    State saved = stateIn(marks);
    boolean goesOn = !startsOver && from.isInTopicOf(saved.judged);
    Offsets reached = from.reachedBy(goesOn ? saved.judged : Map.of());
    judged = reached.notBefore(from);
    generation = saved.generation;
    hasAllKeys = saved.hasAllKeys;
    if (!goesOn || judged.sum() > reached.sum() || !this.fields.equals(saved.fields)) {
      forget();
      hasAllKeys = judged.sum() == 0;
    }
  }

  /** Counts the offsets before these that are new to the marks, as all are after an upgrade. */
  static long unjudgedBefore(Offsets offsets, BatchMarks marks) {
    Offsets judged = offsets.reachedBy(stateIn(marks).judged);
    return offsets.notBefore(judged).sum() - judged.sum();
  }

  /** Looks up the marks in the order of their keys, which costs least. */
  void prepare(Stream<MessageChange> changes) {
    changes
        .filter(it -> isComplete && isNew(it))
        .map(it -> it.row)
        .filter(Objects::nonNull)
        .map(it -> Intake.LASTING + it.key())
        .sorted()
        .forEach(marks::get);
  }

  /** Returns whether it will show that the later snapshot of this event has missed no delete. */
  boolean beginsProof(MessageChange change) {
    if (isNew(change) && isComplete && hasAllKeys && change.row != null) {
      proof.begin(change.snapshot, change.mayBeWholeSnapshot);
    }
    return proof.hasBegun(change.snapshot);
  }

  void check(MessageChange change) {
    if (!isNew(change)) {
      return;
    } else if (change.isSkipped) {
      skip(change);
      return;
    } else if (change.isAltered) {
      forget();
    }
    if (change.endsSnapshot) {
      proof.end();
    }
    RowEvent event = change.row;
    if (event == null || !isComplete) {
      return;
    }
    Row kept = rowOf(event);
    proof.count(event, kept == null || kept.hash.equals(RowEvent.NO_ROW) ? -1 : kept.round);
    if (event.isSnapshot()) {
      put(event, new Row(event.after(), 0, event.transaction(), event.millis(), proof.round()));
      return;
    } else if (kept == null
        ? hasAllKeys && event.after().equals(RowEvent.NO_ROW) && event.mayBeFiller()
        : !kept.mayInclude(event) && !kept.isOldRowOf(event)) {
      throw KafkaErrors.at(
          change.message,
          RowEvent.NO_ROW.equals(event.before())
              ? "inserts a row whose key the table already has, by its earlier events"
              : "has an old row that is not the one which the earlier events gave its key",
          (event.isPostgres()
                  ? "The table or a partition lacks REPLICA IDENTITY FULL, its key is DEFERRABLE, or rows have changed without events, as by ALTER TABLE"
                  : "The database does not log whole rows, or rows have changed without events, as by ALTER TABLE or a foreign key's cascade")
              + ". Put the table right. Then "
              + KafkaErrors.START_FROM_TABLE);
    }
    put(
        event,
        new Row(
            event.after(),
            Math.max(event.place(), kept == null ? 0 : kept.place),
            0,
            -1,
            proof.round()));
  }

  /** Ends the batch. */
  void reach(Offsets to, ConnectorSettings settings) {
    Offsets reached = judged.notBefore(to);
    if (!isComplete && reached.sum() > judged.sum()) {
      forget();
    }
    proof.finish(settings);
    var state = new State(generation, hasAllKeys, fields, reached.position());
    marks.put(STATE, Json.WIRE.tree(state).toString());
  }

  private static State stateIn(BatchMarks marks) {
    return marks.has(STATE)
        ? marks.read(STATE, State.class)
        : new State(0, false, List.of(), Map.of());
  }

  private boolean isNew(MessageChange change) {
    return change.message.offset() >= judged.offsetOf(change.message.partition());
  }

  /** Forgets only the row that a skipped message changes, if that is known. */
  private void skip(MessageChange change) {
    hasAllKeys = false;
    if (change.startsAnew || (change.row == null && change.message.value() != null)) {
      forget();
    } else if (change.row != null) {
      marks.put(Intake.LASTING + change.row.key(), "");
    }
  }

  private void forget() {
    generation++;
    hasAllKeys = false;
    proof.forgetRows();
  }

  /** Returns null if the key has had no event in this generation. */
  private Row rowOf(RowEvent event) {
    String[] words = marks.get(Intake.LASTING + event.key()).split(" ", -1);
    return words[0].equals(Long.toString(generation))
        ? new Row(
            words[1],
            Long.parseLong(words[2]),
            Long.parseLong(words[3]),
            Long.parseLong(words[4]),
            Long.parseLong(words[5]))
        : null;
  }

  private void put(RowEvent event, Row row) {
    marks.put(
        Intake.LASTING + event.key(),
        generation
            + " "
            + row.hash
            + " "
            + row.place
            + " "
            + row.transaction
            + " "
            + row.readMillis
            + " "
            + row.round);
  }
}
