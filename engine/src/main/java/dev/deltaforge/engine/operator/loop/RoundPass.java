package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.BeforeAfterCursor;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One task's work in a {@link Round}. It sends {@code new[r] - new[r-1]} along the new edges, less
 * {@code old[r] - old[r-1]} along the old ones.
 *
 * <p>A silent round does not end a key's part in a run. As long as the key differs from its saved
 * self, it is due again in each round for which it has a saved difference.
 */
final class RoundPass<K, B, V, E, M, R> {
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int PACK_BYTES = 4 << 10;

  private final Round<K, B, V, E, M, R> round;
  private final Node.Loop<K, B, V, E, M, R> loop;
  private final GroupCursor group;
  private final OperatorContext context;
  private final ZSetCursor saved;

  /** For lookups while {@link #saved} walks a key's edges. */
  private final ZSetCursor check;

  private final RowWriter pack = new RowWriter();
  private final LoopValues<K, B, V, R> values;
  private final RowReader in = new RowReader();
  private final RowWriter out = new RowWriter();
  private final RowWriter prefix = new RowWriter();
  private final RowWriter message;
  private int lastRoundWithWork;

  // Of the current key.
  private boolean hasRow;
  private boolean isHandedOn;
  private int due;

  // Of the current edge. The inbox is null until it has a message.
  private Inbox<R> alongEdge;
  private int addressEnd;

  /** A key's values in the round before and in this one. */
  private static final class Step {
    final byte[] from;
    byte[] to;

    Step(byte[] from) {
      this.from = from;
    }

    boolean isStill() {
      return Arrays.equals(from, to);
    }
  }

  RoundPass(Round<K, B, V, E, M, R> round, GroupCursor group, OperatorContext context) {
    this.round = round;
    this.group = group;
    this.context = context;
    loop = round.loop();
    saved = context.saved(round.sets().get(0));
    check = context.saved(round.sets().get(0));
    values = new LoopValues<>(loop, group, round.check());
    message = new RowWriter().telling(round.check());
  }

  int lastRoundWithWork() {
    return lastRoundWithWork;
  }

  void visit() {
    hasRow = group.next();
    isHandedOn = false;
    if (isAt(LoopRow.DUE) && fieldsOf(group).readLong() > round.number()) {
      handOnTheRest();
      return;
    }
    Inbox<R> messages = take(LoopRow.MESSAGE);
    hasRow = isAt(LoopRow.DUE) ? group.next() : hasRow;
    values.begin(LoopRow.BASE.in(saved, group, prefix));
    for (; isAt(LoopRow.BASE); hasRow = group.next()) {
      values.changeBase(group);
      handOn();
    }
    advance(messages, take(LoopRow.CHANGED));
    if (isHandedOn) {
      LoopRow.DUE.begin(group, out).writeLong(due);
      context.send(round.next(), out, 1);
      lastRoundWithWork = Math.max(lastRoundWithWork, due == NEVER ? 0 : due);
    }
  }

  private void advance(Inbox<R> messages, Inbox<R> changed) {
    int number = round.number();
    Inbox<R> old = values.newInbox();
    List<byte[]> difference = readHistory(old);
    Inbox<R> now = values.newInbox();
    now.addAll(old);
    now.addAll(changed);
    Step before = new Step(values.valueIn(number - 1, values.oldBase, old));
    Step after = new Step(values.valueIn(number - 1, values.newBase, now));
    addAll(difference, old);
    addAll(difference, now);
    now.addAll(messages);
    before.to = values.valueIn(number, values.oldBase, old);
    after.to = values.valueIn(number, values.newBase, now);

    changed.addAll(messages);
    if (!messages.entries().isEmpty()) {
      addAll(difference, messages);
      sendDifference(difference, -1);
      sendDifference(messages.entries(), 1);
    }
    if (!round.isLast()) {
      for (byte[] entry : changed.entries()) {
        LoopRow.CHANGED.begin(group, out).writeBytes(entry, 0, entry.length);
        context.send(round.next(), out, 1);
        isHandedOn = true;
      }
      sendAlongEdges(before, after);
    } else if (loop.mustSettle() && !after.isStill()) {
      throw new DeltaForgeException(
          ErrorCode.USER_CODE,
          """
          The loop '%s' has not settled within %d rounds: the key %s still changes in the last. \
          Nothing was published, and the batches stay pending. Raise the limit of untilStable, or \
          use rounds if the values need not settle."""
              .formatted(round.loopName(), number, group.keyText()));
    }
  }

  /** Adds up the saved differences before this round, returns its own, and finds the next. */
  private List<byte[]> readHistory(Inbox<R> before) {
    List<byte[]> own = new ArrayList<>();
    // The first update may differ from the start, without any message.
    due = round.number() == 0 ? 1 : NEVER;
    Cursor rows = LoopRow.DIFFERENCE.in(saved, group, prefix);
    while (due == NEVER && rows.next()) {
      int number = (int) fieldsOf(rows).readLong();
      if (number < round.number()) {
        before.add(rows.row(), in.position(), rows.length(), 1);
      } else if (number == round.number()) {
        own.add(Arrays.copyOfRange(rows.row(), in.position(), rows.length()));
      } else {
        due = number;
      }
    }
    return own;
  }

  private void sendDifference(List<byte[]> entries, int weight) {
    for (byte[] entry : entries) {
      LoopRow.DIFFERENCE.begin(group, out).writeLong(round.number());
      out.writeBytes(entry, 0, entry.length);
      context.send(round.result(), out, weight);
    }
  }

  private void sendAlongEdges(Step before, Step after) {
    boolean isStill = before.isStill() && after.isStill();
    if (isStill && round.number() > 0) {
      handOnTheRest();
      return;
    }
    Cursor changes = round.number() == 0 ? new NewEdges() : new PackedEdges();
    boolean isSameStart = Arrays.equals(before.from, after.from);
    if (isSameStart && Arrays.equals(before.to, after.to)) {
      // The edges that stay send what they did.
      while (changes.next()) {
        send(after.to, changes, changes.weight());
        send(after.from, changes, -changes.weight());
        endEdge();
      }
      return;
    }
    var edges = new BeforeAfterCursor(LoopRow.EDGE.in(saved, group, prefix), changes);
    while (edges.next()) {
      long old = before.isStill() ? 0 : edges.before();
      long now = after.isStill() ? 0 : edges.after();
      send(before.to, edges.row(), -old);
      send(after.to, edges.row(), now);
      send(before.from, edges.row(), isSameStart ? old - now : old);
      send(after.from, edges.row(), isSameStart ? 0 : -now);
      endEdge();
    }
  }

  private void send(byte[] value, Cursor along, long weight) {
    if (value == null || weight == 0) {
      return;
    }
    E edge = loop.edgeRows().read(fieldsOf(along));
    if (alongEdge == null) {
      K target = Objects.requireNonNull(loop.target().apply(edge), OperatorFailures.NULL_RESULT);
      loop.keys().write(OperatorContext.begin(message), target);
      context.route(message, message.length());
      LoopRow.MESSAGE.write(message);
      addressEnd = message.length();
      alongEdge = values.newInbox();
    }
    M sent = loop.message().apply(values.decode(value), edge);
    Inbox.write(loop.gather(), sent, message.truncate(addressEnd));
    alongEdge.add(message.bytes(), addressEnd, message.length(), weight);
  }

  /** An edge has up to four messages. A sum makes one row of them, and none if they cancel. */
  private void endEdge() {
    for (byte[] entry : alongEdge == null ? List.<byte[]>of() : alongEdge.entries()) {
      message.truncate(addressEnd).writeBytes(entry, 0, entry.length);
      context.send(round.next(), message, 1);
      lastRoundWithWork = Math.max(lastRoundWithWork, round.number() + 1);
    }
    alongEdge = null;
  }

  private Inbox<R> take(LoopRow kind) {
    Inbox<R> inbox = values.newInbox();
    for (; isAt(kind); hasRow = group.next()) {
      inbox.add(group.row(), LoopRow.fieldsAt(group), group.length(), group.weight());
    }
    return inbox;
  }

  /** Gives the current row to the next round. The start also has it saved. */
  private void handOn() {
    out.truncate(0).writeBytes(group.row(), 0, group.length());
    if (round.number() == 0) {
      context.send(round.result(), out, group.weight());
    }
    if (!round.isLast()) {
      context.send(round.next(), out, group.weight());
      isHandedOn = true;
    }
  }

  private void handOnTheRest() {
    for (; hasRow; hasRow = group.next()) {
      handOn();
    }
  }

  private boolean isAt(LoopRow kind) {
    return hasRow && kind.isKindOf(group, group);
  }

  private RowReader fieldsOf(Cursor row) {
    return in.reset(row.row(), LoopRow.fieldsAt(group));
  }

  private static void addAll(List<byte[]> entries, Inbox<?> inbox) {
    entries.forEach(entry -> inbox.add(entry, 0, entry.length, 1));
  }

  /** The key's changed edges as the start gets them. It has them saved, and packs them. */
  private final class NewEdges extends Cursor {
    private boolean hasBegun;
    private int packs;

    @Override
    public boolean next() {
      hasRow = hasBegun ? group.next() : hasRow;
      hasBegun = true;
      if (pack.length() > (hasRow ? PACK_BYTES : 0)) {
        context.send(round.next(), pack, 1);
        pack.truncate(0);
        isHandedOn = true;
      }
      if (hasRow) {
        standOn(group);
        if (weight < 0 && check.weightOf(row, length) < -weight) {
          throw OperatorFailures.belowZero();
        }
        out.truncate(0).writeBytes(row, 0, length);
        context.send(round.result(), out, weight);
        if (pack.length() == 0) {
          LoopRow.EDGES.begin(group, pack).writeLong(packs++);
        }
        pack.writeLong(weight);
        pack.writeLong(length - LoopRow.fieldsAt(group));
        pack.writeBytes(row, LoopRow.fieldsAt(group), length);
      }
      return hasRow;
    }
  }

  /** The same edges in a later round, which hands each pack on. */
  private final class PackedEdges extends Cursor {
    private int position;

    PackedEdges() {
      LoopRow.EDGE.begin(group, prefix);
      extend(0, prefix.bytes(), 0, prefix.length());
    }

    @Override
    public boolean next() {
      if (hasRow && position == group.length()) {
        hasRow = group.next();
        position = 0;
      }
      if (!hasRow) {
        return false;
      } else if (position == 0) {
        handOn();
        var unusedNumber = fieldsOf(group).readLong();
        position = in.position();
      }
      weight = in.reset(group.row(), position).readLong();
      int bytes = (int) in.readLong();
      extend(LoopRow.fieldsAt(group), group.row(), in.position(), bytes);
      position = in.position() + bytes;
      return true;
    }
  }
}
