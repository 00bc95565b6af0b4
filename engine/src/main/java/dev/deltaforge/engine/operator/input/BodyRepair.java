package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.input.InputStore;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.store.DamagedBodies;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.function.Predicate;

/**
 * Tells which repeats of one set's records must be kept, since the set's own copy is damaged. It
 * reads nothing unless there are {@link DamagedBodies}. For one thread.
 */
final class BodyRepair {
  /** Both are null if no damage is suspected. */
  private final ZSetCursor rows;

  private final Predicate<Cursor> isDamaged;

  BodyRepair(OperatorContext context, String set) {
    InputStore.Config store = InputConfig.of(context).store();
    rows = store == null ? null : context.saved(set);
    isDamaged = store == null ? null : store.damageIn(set, context.reader());
  }

  /** Takes a line, given without its key, that repeats the key's record. */
  boolean isMadeBy(RowWriter routedKey, RowWriter line) {
    return rows != null
        && !PendingScan.isMarker(line)
        && rows.select(routedKey.bytes(), routedKey.length()).next()
        && isDamaged.test(rows);
  }
}
