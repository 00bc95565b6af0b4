package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.zset.Cursor;
import java.util.function.Supplier;

/** A round's sorted rows, with each key's messages added up to at most one. */
final class SummedMessages<R> extends Cursor {
  private final String step;
  private final GroupCursor group;
  private final Supplier<Inbox<R>> inboxes;
  private final RowWriter sum = new RowWriter();

  /** Whether the group stands on a row that is still to be given. */
  private boolean hasRow;

  SummedMessages(String step, GroupCursor group, Supplier<Inbox<R>> inboxes) {
    this.step = step;
    this.group = group;
    this.inboxes = inboxes;
  }

  @Override
  public boolean next() {
    while (hasRow || group.next() || (group.nextKey() && group.next())) {
      hasRow = false;
      if (!LoopRow.MESSAGE.isKindOf(group, group)) {
        return give(group.row(), group.length(), group.weight());
      }
      group.withKey(step, this::addUp);
      if (sum.length() > 0) {
        return give(sum.bytes(), sum.length(), 1);
      }
    }
    return false;
  }

  private void addUp() {
    Inbox<R> messages = inboxes.get();
    do {
      messages.add(group.row(), LoopRow.fieldsAt(group), group.length(), group.weight());
      hasRow = group.next();
    } while (hasRow && LoopRow.MESSAGE.isKindOf(group, group));
    sum.truncate(0);
    for (byte[] entry : messages.entries()) {
      LoopRow.MESSAGE.begin(group, sum).writeBytes(entry, 0, entry.length);
    }
  }

  private boolean give(byte[] bytes, int end, long times) {
    shared = common(row, 0, length, bytes, 0, end);
    extend(shared, bytes, shared, end - shared);
    weight = times;
    return true;
  }
}
