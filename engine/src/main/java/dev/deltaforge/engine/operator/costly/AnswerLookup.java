package dev.deltaforge.engine.operator.costly;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;

/**
 * Passes on the saved answer of each value that is in use. It receives bare keys, and its own set
 * has one row for each key in use, with the number of rows that use it.
 *
 * @param answers the set of the map's saved answers, which includes those of this run
 */
public record AnswerLookup<A>(
    String name, String answers, Codec<A> codec, Sink.Factory<Pair<ValueKey, A>> output)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.INVERTIBLE;
  }

  /** What it has passed on holds only for these answers, so its set is named after them too. */
  @Override
  public String set() {
    return Operator.setOf(name + " " + answers);
  }

  @Override
  public List<String> sets() {
    return List.of(set(), replaced(), answers);
  }

  @Override
  public List<String> ownedSets() {
    return List.of(set(), replaced());
  }

  /**
   * Returns the set of answers that it may have passed on, and that have since been replaced by
   * those which another job published. Each run retracts them, and leaves the set empty.
   */
  public String replaced() {
    return set() + "/replaced";
  }

  @Override
  public boolean canReplay() {
    return true;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    Pass pass = new Pass(context);
    if (context.shardInput().saved().containsKey(replaced())) {
      pass.retractReplaced();
    }
    GroupCursor changes = new GroupCursor(delta, AnswerSets.KEYS.shape());
    context.forEachKey(changes, () -> pass.update(changes));
  }

  private final class Pass {
    private final OperatorContext context;
    private final Sink<Pair<ValueKey, A>> sink;
    private final ZSetCursor uses;
    private final ZSetCursor saved;
    private final RowWriter oldRow = new RowWriter();
    private final RowWriter newRow = new RowWriter();

    Pass(OperatorContext context) {
      this.context = context;
      this.sink = output.open(context);
      this.uses = context.saved(set());
      this.saved = context.saved(answers);
    }

    void update(GroupCursor change) {
      long before = usesOf(change);
      long after = Weights.plus(before, change.next() ? change.weight() : 0);
      if (after < 0) {
        throw OperatorFailures.belowZero();
      }
      context.changes(set()).replace(rowOf(change, before, oldRow), rowOf(change, after, newRow));
      if ((before == 0) != (after == 0)) {
        pass(change, savedAnswer(change), after == 0 ? -1 : 1);
      }
    }

    void retractReplaced() {
      Shards shards = context.shardInput().shards();
      int shard = context.shardInput().shard();
      ZSetCursor all = context.saved(replaced());
      for (int partition = shards.first(shard); partition <= shards.last(shard); partition++) {
        GroupCursor old = new GroupCursor(all.selectPartition(partition), AnswerSets.KEYS.shape());
        context.forEachKey(old, () -> retract(old));
      }
    }

    private void retract(GroupCursor old) {
      while (old.next()) {
        if (usesOf(old) > 0) {
          pass(old, old, -1);
          pass(old, savedAnswer(old), 1);
        }
        context.changes(replaced()).add(old.row(), old.length(), -old.weight());
      }
    }

    private void pass(GroupCursor key, Cursor answer, int weight) {
      ValueKey value = AnswerSets.KEYS.read(key.readKey());
      sink.acceptNew(() -> new Pair<>(value, codec.read(key.readValue(answer))), weight);
    }

    private long usesOf(GroupCursor key) {
      return key.in(uses).next() ? key.readValue(uses).readLong() : 0;
    }

    private Cursor savedAnswer(GroupCursor key) {
      if (!key.in(saved).next()) {
        throw OperatorFailures.noSavedAnswer(name);
      }
      return saved;
    }

    private RowWriter rowOf(GroupCursor key, long count, RowWriter row) {
      row.truncate(0);
      if (count > 0) {
        row.writeBytes(key.key().bytes(), 0, key.key().length());
        row.writeLong(count);
      }
      return row;
    }
  }
}
