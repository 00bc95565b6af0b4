package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.HashSet;
import java.util.Set;

/**
 * The {@link ChangeDetector}'s slow path, for the few keys that are quarantined or that a pending
 * quarantine or release names. For those the last line is not enough, so it replays their {@link
 * KeyHistory} and then moves the record between the live and the quarantined set. Each task has its
 * own.
 *
 * <p>No version has a key in both sets, but a run that starts with a rollback may: the quarantined
 * set has been restored already, and the key's first line is the rollback's delete of the live
 * record. That delete must not be taken for one of the restored record.
 */
final class QuarantineChangeDetector {
  private final ChangeDetector detector;
  private final ChangeDetector.Decider decider;
  private final WinningLines winners;
  private final OperatorContext context;
  private final PendingOperations operations;
  private final boolean anyQuarantined;
  private final ZSetCursor quarantined;
  private final BodyRepair repairs;
  private final Set<String> settled = new HashSet<>();
  private final RowWriter lastLine = new RowWriter();
  private final RowWriter row = new RowWriter();

  QuarantineChangeDetector(
      ChangeDetector detector,
      ChangeDetector.Decider decider,
      WinningLines winners,
      OperatorContext context) {
    String set = SetNames.quarantined(detector.input());
    this.detector = detector;
    this.decider = decider;
    this.winners = winners;
    this.context = context;
    operations = InputConfig.of(context).operations();
    anyQuarantined = context.shardInput().saved().containsKey(set);
    quarantined = context.saved(set);
    repairs = new BodyRepair(context, set);
  }

  /** Settles a key and returns true, unless quarantine has nothing to do with it. */
  boolean trySettle(GroupCursor lines, Cursor live) {
    Cursor quarantinedRow = anyQuarantined && lines.in(quarantined).next() ? quarantined : null;
    if (quarantinedRow == null && operations.marks().isEmpty()) {
      return false;
    }
    String key = KeyHistory.keyOf(lines.key().bytes(), lines.key().length());
    if (quarantinedRow == null && !operations.marks().containsKey(key)) {
      return false;
    }
    settled.add(key);
    KeyHistory history = replay(key, lines, live, quarantinedRow);
    settleLive(history, lines.key(), live, quarantinedRow);
    settleQuarantined(history, lines.key(), quarantinedRow);
    return true;
  }

  /** After a snapshot, removes the quarantined records for which nothing was pending. */
  void dropUnmentioned() {
    GroupCursor rows =
        new GroupCursor(
            new ShardScan(context, context.saved(SetNames.quarantined(detector.input()))),
            detector.key());
    while (anyQuarantined && rows.nextKey() && rows.next()) {
      if (!settled.contains(KeyHistory.keyOf(rows.row(), rows.key().length()))) {
        context.send(detector.quarantine(), rows.key(), 1);
      }
    }
  }

  private KeyHistory replay(String key, GroupCursor lines, Cursor live, Cursor quarantinedRow) {
    int keyEnd = lines.key().length();
    winners.start(lines, quarantinedRow != null ? quarantinedRow : live);
    KeyHistory history = new KeyHistory(operations, key, winners.key().sent());
    if (quarantinedRow != null) {
      history.startQuarantined(quarantinedRow, keyEnd);
    } else if (live != null) {
      history.startLive(live, keyEnd);
    }
    boolean expectsRollbacksDelete = live != null && quarantinedRow != null;
    lastLine.truncate(0);
    while (lines.next()) {
      // A bare key is not a line: it only makes the detector visit a key that a mark names.
      if (lines.length() == keyEnd) {
        continue;
      }
      boolean isTheRollbacks = expectsRollbacksDelete && !isFromTheLastSnapshotOn(lines);
      expectsRollbacksDelete = false;
      if (!isTheRollbacks && winners.wins(lines)) {
        lastLine.truncate(0).writeBytes(lines.row(), keyEnd, lines.length());
        history.line(
            PendingScan.partOf(lastLine),
            PendingScan.isUpsert(lastLine)
                ? KeyHistory.fingerprintAt(lastLine.bytes(), PendingScan.PLACE)
                : null,
            winners.key());
      }
    }
    winners.finish(lines.key());
    history.finish();
    return history;
  }

  /** The parts before a snapshot, the rollback's among them, are not always read. */
  private boolean isFromTheLastSnapshotOn(GroupCursor line) {
    return !operations.snapshots().isEmpty()
        && PendingScan.partOf(line) >= operations.supersededParts();
  }

  /** A record that is left at the end is that of the last line, or else the one that was kept. */
  private void settleLive(KeyHistory history, RowWriter key, Cursor live, Cursor quarantinedRow) {
    if (history.fingerprint() == null || history.note() != null) {
      if (live != null) {
        decider.delete(key, live);
      }
    } else if (lastLine.length() > 0) {
      decider.upsert(key, lastLine, live);
    } else if (quarantinedRow != null) {
      decider.restore(key, quarantinedRow, live);
    }
  }

  /** Tells the {@link QuarantineWriter} what becomes of the key, if anything changes. */
  private void settleQuarantined(KeyHistory history, RowWriter key, Cursor quarantinedRow) {
    QuarantineNote note = history.note();
    if (note == null) {
      if (quarantinedRow != null) {
        context.send(detector.quarantine(), key, 1);
      }
    } else if (quarantinedRow == null
        || !QuarantineNote.of(quarantinedRow).equals(note)
        || !KeyHistory.fingerprintAt(quarantinedRow.row(), key.length())
            .equals(history.fingerprint())
        || (lastLine.length() > 0 && repairs.isMadeBy(key, lastLine))) {
      if (lastLine.length() > 0) {
        decider.quarantine(key, lastLine, note);
      } else {
        row.truncate(0).writeBytes(key.bytes(), 0, key.length());
        note.appendTo(row);
        context.send(detector.quarantine(), row, 1);
      }
    }
  }
}
