package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Optional;

/** An invertible reducer that only counts. A row is a bare key, and its weight is the count. */
public record Count<K, V, R>(
    String name,
    Codec<K> keys,
    Reducer.Invertible<?, V, R> reducer,
    Sink.Factory<Pair<K, R>> output)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.INVERTIBLE;
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(Lookups.ofKeys(keys.shape(), sets()));
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set());
    ResultEmitter<K, R> results = new ResultEmitter<>(keys, output.open(context).lanes());
    GroupCursor group = new GroupCursor(delta, keys.shape()).savedTo(context.changes(set()));
    context.forEachKey(
        group,
        () -> {
          long before = group.in(saved).next() ? saved.weight() : 0;
          long after = Weights.plus(before, group.next() ? group.weight() : 0);
          results.replace(group, () -> resultOf(before), () -> resultOf(after));
        });
  }

  private R resultOf(long rows) {
    if (rows < 0) {
      throw OperatorFailures.belowZero();
    }
    return rows == 0 ? null : ResultEmitter.given(reducer.result(reducer.zero(), rows));
  }
}
