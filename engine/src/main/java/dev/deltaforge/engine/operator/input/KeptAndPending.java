package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.zset.Cursor;
import java.util.Arrays;

/** Walks every key of a shard that is kept, pending or both. A kept key has one row. */
final class KeptAndPending {
  private final GroupCursor kept;
  private final GroupCursor pending;
  private boolean hasKept;
  private boolean hasPending;
  private int order;

  KeptAndPending(OperatorContext context, String set, GroupCursor pending, Shape key) {
    this.kept = new GroupCursor(new ShardScan(context, context.saved(set)), key);
    this.pending = pending;
  }

  boolean next() {
    hasKept = order <= 0 ? kept.nextKey() && kept.next() : hasKept;
    hasPending = order >= 0 ? pending.nextKey() : hasPending;
    if (hasKept && hasPending) {
      RowWriter a = kept.key();
      RowWriter b = pending.key();
      order = Arrays.compareUnsigned(a.bytes(), 0, a.length(), b.bytes(), 0, b.length());
    } else {
      order = hasKept ? -1 : 1;
    }
    return hasKept || hasPending;
  }

  boolean isPending() {
    return order >= 0;
  }

  /** Returns a cursor on the key's kept row, or null. */
  Cursor kept() {
    return order <= 0 ? kept : null;
  }

  /** Returns a group that stands on the key. */
  GroupCursor keyed() {
    return order <= 0 ? kept : pending;
  }
}
