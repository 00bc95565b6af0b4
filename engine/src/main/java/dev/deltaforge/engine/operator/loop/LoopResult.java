package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Saves what the rounds have changed, and passes on the change to each key's last value. The last
 * inbox is the sum of a key's differences.
 */
public record LoopResult<K, B, V, R>(
    String name,
    Node.Loop<K, B, V, ?, ?, R> loop,
    RowWriter.RecordListener check,
    Sink.Factory<Pair<K, V>> output)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.LOOP;
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(Lookups.ofKeys(loop.keys().shape(), sets()));
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set());
    Sink<Pair<K, V>> results = output.open(context);
    GroupCursor group = new GroupCursor(delta, loop.keys().shape()).savedTo(context.changes(set()));
    LoopValues<K, B, V, R> values = new LoopValues<>(loop, group, check);
    RowWriter scratch = new RowWriter();
    RowReader in = new RowReader();
    context.forEachKey(
        group,
        () -> {
          boolean hasRow = group.next();
          if (LoopRow.EDGE.isKindOf(group, group)) {
            return;
          }
          values.begin(LoopRow.BASE.in(saved, group, scratch));
          for (; hasRow && LoopRow.BASE.isKindOf(group, group); hasRow = group.next()) {
            values.changeBase(group);
          }
          Inbox<R> inbox = values.newInbox();
          for (Cursor old = LoopRow.DIFFERENCE.in(saved, group, scratch); old.next(); ) {
            add(old, group, in, inbox);
          }
          byte[] before = values.valueIn(loop.rounds(), values.oldBase, inbox);
          for (; hasRow && LoopRow.DIFFERENCE.isKindOf(group, group); hasRow = group.next()) {
            add(group, group, in, inbox);
          }
          byte[] after = values.valueIn(loop.rounds(), values.newBase, inbox);
          if (!Arrays.equals(before, after)) {
            emit(group, values, before, -1, results);
            emit(group, values, after, 1, results);
          }
        });
  }

  private void add(Cursor difference, GroupCursor group, RowReader in, Inbox<R> inbox) {
    var unusedRound = in.reset(difference.row(), LoopRow.fieldsAt(group)).readLong();
    inbox.add(difference.row(), in.position(), difference.length(), difference.weight());
  }

  private void emit(
      GroupCursor group,
      LoopValues<K, B, V, R> values,
      byte[] value,
      int weight,
      Sink<Pair<K, V>> results) {
    if (value != null) {
      results.acceptNew(
          () -> new Pair<>(loop.keys().read(group.readKey()), values.decode(value)), weight);
    }
  }
}
