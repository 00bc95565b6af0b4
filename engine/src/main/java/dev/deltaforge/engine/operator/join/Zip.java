package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.BeforeAfterCursor;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.SharedArrays;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** An outer join of any number of columns that have at most one value for each key. */
public record Zip<K, T>(String name, Node.Zip<K, T> zip, Sink.Factory<T> output)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.JOIN;
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public Placement placement() {
    return Placement.WITH_SENDERS;
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(Lookups.ofKeys(zip.keys().shape(), sets()));
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set());
    Sink<T> sink = output.open(context);
    GroupCursor group = new GroupCursor(delta, zip.keys().shape()).savedTo(context.changes(set()));
    SharedArrays arrays = new SharedArrays();
    boolean hasArrays =
        zip.keys().shape().holds(Shape.Scalar.BYTES)
            || zip.columns().stream().anyMatch(it -> it.values().shape().holds(Shape.Scalar.BYTES));
    context.forEachKey(
        group,
        () -> {
          Object[] before = new Object[zip.columns().size()];
          Object[] after = new Object[before.length];
          for (BeforeAfterCursor rows = new BeforeAfterCursor(group.in(saved), group);
              rows.next(); ) {
            RowReader in = group.readValue(rows.row());
            int column = (int) in.readLong();
            Codec<?> values = zip.columns().get(column).values();
            Object value = values.read(in);
            before[column] = rows.before() > 0 ? value : before[column];
            after[column] = rows.after() > 0 ? value : after[column];
          }
          K key = zip.keys().read(group.readKey());
          if (hasArrays) {
            arrays.note(key);
            arrays.note(Arrays.asList(after));
          }
          emit(key, before, -1, sink);
          arrays.restore();
          emit(key, after, 1, sink);
        });
  }

  private void emit(K key, Object[] values, int weight, Sink<T> sink) {
    if (Arrays.stream(values).anyMatch(Objects::nonNull)) {
      sink.accept(zip.row().apply(key, values), weight);
    }
  }
}
