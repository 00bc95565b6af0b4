package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.DeclaredOrder;
import dev.deltaforge.engine.input.OrderSweep;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;

/**
 * Tells the {@link ChangeDetector} which of a key's pending lines win, by {@link DeclaredOrder},
 * and sends the key's new stamp to the {@link OrderWriter}. The saved stamp is looked up, unless
 * the run is an {@link OrderSweep}. Each task has its own.
 */
final class WinningLines {
  private final ChangeDetector detector;
  private final OperatorContext context;

  private final boolean sweeps;
  private final boolean anyStamps;
  private final ZSetCursor stamps;
  private final KeyOrder order = new KeyOrder();
  private final RowWriter change = new RowWriter();
  private final DeclaredOrder declared;
  private DeclaredOrder.Key key;

  /** In a sweep, stands on the first saved stamp whose key has not been started. Otherwise null. */
  private GroupCursor unvisited;

  private Stamp saved;

  WinningLines(ChangeDetector detector, OperatorContext context) {
    this.detector = detector;
    this.context = context;
    sweeps = InputConfig.of(context).sweeps();
    anyStamps = context.shardInput().saved().containsKey(SetNames.order(detector.input()));
    stamps = context.saved(SetNames.order(detector.input()));
    declared = new DeclaredOrder(InputConfig.of(context).order(), context.reader(), context::saved);
    if (sweeps) {
      unvisited = new GroupCursor(new ShardScan(context, stamps), detector.key());
      nextStamp();
    }
  }

  /**
   * Starts on a key, given the row of its live or quarantined record, or null. Keys must ascend.
   */
  void start(GroupCursor lines, Cursor record) {
    RowWriter routed = lines.key();
    while (compareUnvisitedTo(routed) < 0) {
      settleUnvisited();
    }
    begin(routed, record);
    if (compareUnvisitedTo(routed) == 0) {
      restore(unvisited, routed.length());
      nextStamp();
    } else if (!sweeps && anyStamps && lines.in(stamps).next()) {
      restore(stamps, routed.length());
    }
  }

  /** Ends a sweep with the keys that have only a stamp. */
  void finishSweep() {
    while (unvisited != null) {
      settleUnvisited();
    }
  }

  private void settleUnvisited() {
    begin(unvisited.key(), null);
    restore(unvisited, unvisited.key().length());
    finish(unvisited.key());
    nextStamp();
  }

  private void begin(RowWriter routed, Cursor record) {
    order.start(record, null, routed.length());
    key = declared.start(routed, order);
    saved = Stamp.NONE;
  }

  private void restore(Cursor row, int keyEnd) {
    saved = Stamp.read(row.row(), keyEnd, row.length());
    order.restore(saved);
  }

  private void nextStamp() {
    if (!unvisited.nextKey() || !unvisited.next()) {
      unvisited = null;
    }
  }

  private int compareUnvisitedTo(RowWriter routed) {
    return unvisited == null
        ? 1
        : Arrays.compareUnsigned(
            unvisited.key().bytes(),
            0,
            unvisited.key().length(),
            routed.bytes(),
            0,
            routed.length());
  }

  /** Takes the line that the group stands on, and returns whether it is now its key's. */
  boolean wins(GroupCursor line) {
    int placeEnd = line.key().length() + PendingScan.PLACE;
    return key.wins(
        PendingScan.partOf(line), PendingScan.lineOf(line), line.row(), placeEnd, line.length());
  }

  /** Returns the key that was last started. */
  DeclaredOrder.Key key() {
    return key;
  }

  /** Ends the key, after its last line. */
  void finish(RowWriter routedKey) {
    key.finish();
    Stamp now = order.stamp();
    if (!saved.equals(now)) {
      context.send(detector.order(), OrderWriter.replacement(routedKey, saved, now, change), 1);
    }
  }
}
