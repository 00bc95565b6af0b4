package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.zset.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * An ordered or mergeable reducer, in each key's owning partition. Some of the values that it
 * receives may be the partial values of a {@link PartialAggregate}.
 */
public record FinalAggregate<K, V, R>(
    String name, Codec<K> keys, Combiner<V, R> combiner, Sink.Factory<Pair<K, R>> output)
    implements Operator {
  @Override
  public Kind kind() {
    return combiner.kind();
  }

  @Override
  public List<String> sets() {
    return combiner.sets(set());
  }

  @Override
  public List<String> auditedSets() {
    return combiner.valueSets(set());
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(Lookups.ofKeys(keys.shape(), List.of(set())));
  }

  @Override
  public boolean canReplay() {
    return true;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ResultEmitter<K, R> results = new ResultEmitter<>(keys, output.open(context).lanes());
    // A result may be one of the partial values itself.
    UnaryOperator<List<V>> own =
        results.lanes().size() > 1 ? this::copyOf : UnaryOperator.identity();
    GroupCursor group = new GroupCursor(delta, keys.shape());
    Combiner.Pass<V> pass = combiner.open(context, set(), group);
    context.forEachKey(
        group,
        () -> {
          Combiner.Change<V> change = pass.apply(group);
          if (change != null) {
            results.replace(
                group,
                () -> resultOf(own.apply(change.before())),
                () -> resultOf(own.apply(change.after())));
          }
        });
  }

  private List<V> copyOf(List<V> partials) {
    try {
      return RowCopier.forConsumers().allow(Long.MAX_VALUE, Long.MAX_VALUE).copy(partials);
    } catch (RowCopier.CannotCopy ofItsOwnClass) {
      Codec<List<V>> codec = combiner.values().list();
      RowWriter out = new RowWriter();
      codec.write(out, partials);
      return new ArrayList<>(codec.read(new RowReader().reset(out.bytes(), 0)));
    }
  }

  private R resultOf(List<V> partials) {
    return partials.isEmpty() ? null : ResultEmitter.given(combiner.result(partials));
  }
}
