package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.zset.Cursor;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Calls the job's functions for a group's current key. Bases and values are held as bytes, and null
 * stands for none, so that each call gets objects of its own.
 */
final class LoopValues<K, B, V, R> {
  private final Node.Loop<K, B, V, ?, ?, R> loop;
  private final GroupCursor group;
  private final Supplier<Inbox<R>> inboxes;
  private final RowReader in = new RowReader();
  private final RowWriter out;

  /** The key's base before this run, and after it. */
  byte[] oldBase;

  byte[] newBase;

  LoopValues(Node.Loop<K, B, V, ?, ?, R> loop, GroupCursor group, RowWriter.RecordListener check) {
    this.loop = loop;
    this.group = group;
    inboxes = Inbox.maker(loop.gather());
    out = new RowWriter().telling(check);
  }

  Inbox<R> newInbox() {
    return inboxes.get();
  }

  /** Starts on a key, given its saved base. */
  void begin(Cursor savedBase) {
    oldBase = savedBase.next() ? fieldsOf(savedBase) : null;
    newBase = oldBase;
  }

  /** Applies a row that adds or retracts the base. The two may come in either order. */
  void changeBase(Cursor row) {
    byte[] base = fieldsOf(row);
    if (row.weight() > 0) {
      newBase = base;
    } else if (!Arrays.equals(base, oldBase)) {
      throw OperatorFailures.belowZero();
    } else if (Arrays.equals(newBase, oldBase)) {
      newBase = null;
    }
  }

  /** Returns the value in a round. Round 0 is the start, and before that there is none. */
  byte[] valueIn(int round, byte[] base, Inbox<R> inbox) {
    if (base == null || round < 0) {
      return null;
    }
    K key = loop.keys().read(group.readKey());
    B decoded = loop.bases().read(in.reset(base, 0));
    V value =
        round == 0
            ? loop.start().apply(key, decoded)
            : loop.update().apply(new Pair<>(key, decoded), inbox.result());
    loop.values()
        .write(out.truncate(0), Objects.requireNonNull(value, OperatorFailures.NULL_RESULT));
    return out.toArray();
  }

  V decode(byte[] value) {
    return loop.values().read(in.reset(value, 0));
  }

  private byte[] fieldsOf(Cursor row) {
    return Arrays.copyOfRange(row.row(), LoopRow.fieldsAt(group), row.length());
  }
}
