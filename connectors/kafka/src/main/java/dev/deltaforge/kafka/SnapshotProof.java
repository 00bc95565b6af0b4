package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.json.Json;

/**
 * Shows that a later snapshot leaves no deleted row behind, as when Debezium was restarted during
 * its first one. That holds if each row from before it has had an event by its end.
 *
 * <p>Each such snapshot begins a <i>round</i>. {@link RowHistory} keeps the round of each row's
 * last event, so two counts are enough.
 */
final class SnapshotProof {
  private static final String STATE = Intake.LASTING + "proof";
  private static final String BEGUN = Intake.LASTING + "snapshot ";

  private final BatchMarks marks;
  private String snapshot;
  private long round;
  private long rows;
  private long unseenRows;
  private boolean hasEnded;
  private boolean mayHaveOneRow;
  private long eventsSinceBegin;

  record State(String snapshot, long round, long rows, long unseenRows) {}

  SnapshotProof(BatchMarks marks) {
    this.marks = marks;
    State saved = marks.has(STATE) ? marks.read(STATE, State.class) : new State("", 0, 0, 0);
    snapshot = saved.snapshot;
    round = saved.round;
    rows = saved.rows;
    unseenRows = saved.unseenRows;
  }

  long round() {
    return round;
  }

  /** A snapshot that {@code mayHaveOneRow} has ended, unless the batch brings another event. */
  void begin(String name, boolean mayHaveOneRow) {
    this.mayHaveOneRow = mayHaveOneRow;
    eventsSinceBegin = 0;
    snapshot = name;
    round++;
    unseenRows = rows;
    hasEnded = false;
    marks.set(BEGUN + name);
  }

  boolean hasBegun(String name) {
    return marks.has(BEGUN + name);
  }

  /** Counts an event. {@code oldRound} is that of its key's row, or -1 if the key had none. */
  void count(RowEvent event, long oldRound) {
    eventsSinceBegin++;
    rows += (event.after().equals(RowEvent.NO_ROW) ? 0 : 1) - (oldRound < 0 ? 0 : 1);
    if (oldRound >= 0 && oldRound < round && unseenRows > 0) {
      unseenRows--;
    }
  }

  /** Says that the snapshot has sent all its rows. */
  void end() {
    hasEnded = true;
  }

  /** The rows that were still unseen stay so. */
  void forgetRows() {
    rows = 0;
  }

  /** Ends a batch. Other partitions may have rows that come after the snapshot's last one. */
  void finish(ConnectorSettings settings) {
    if (settings.snapshots().contains(snapshot)) {
      unseenRows = 0;
    } else if (unseenRows > 0 && (hasEnded || (mayHaveOneRow && eventsSinceBegin == 1))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          """
          Debezium's new snapshot, which ends after the source's offsets, has not shown %d of the \
          earlier rows. They may have been deleted while it was away. The source has stopped. If \
          nothing was, %s. Otherwise %s, and with that option too."""
              .formatted(
                  unseenRows,
                  TopicHistory.vouchFor(snapshot, settings),
                  KafkaErrors.START_FROM_TABLE));
    }
    marks.put(STATE, Json.WIRE.tree(new State(snapshot, round, rows, unseenRows)).toString());
  }
}
