package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** At most one value for each key: the results of a reducer. */
public final class Keyed<K, V> {
  private final Node<Pair<K, V>> node;
  private final Codec<K> keyCodec;
  private final Codec<V> valueCodec;

  Keyed(Node<Pair<K, V>> node, Codec<K> keyCodec, Codec<V> valueCodec) {
    this.node = node;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  /** Makes one row of each key and its value. */
  public <R> Rows<R> map(Class<R> result, BiFunction<? super K, ? super V, ? extends R> row) {
    return new Rows<>(
        new Node.FlatMap<Pair<K, V>, R>(
            result.getSimpleName(),
            node,
            (entry, out) -> out.accept(row.apply(entry.first(), entry.second()))),
        result);
  }

  /** Makes one row for each key that any of {@code columns} has: an outer join of them all. */
  public static <K, R> Rows<R> zip(
      String name, List<Keyed<K, ?>> columns, Class<R> result, BiFunction<K, Values<K>, R> row) {
    List<Keyed<K, ?>> zipped = List.copyOf(columns);
    if (zipped.isEmpty()) {
      throw new IllegalArgumentException("The zip '%s' has no columns.".formatted(name));
    }
    List<Node.Column<K, ?>> parts = new ArrayList<>();
    zipped.forEach(column -> parts.add(column.asColumn()));
    return new Rows<>(
        new Node.Zip<K, R>(
            name,
            zipped.get(0).keyCodec,
            parts,
            (key, values) -> row.apply(key, new Values<>(zipped, values))),
        result);
  }

  private Node.Column<K, V> asColumn() {
    return new Node.Column<>(node, valueCodec);
  }

  /** What the zipped columns hold for one key. */
  public static final class Values<K> {
    private final List<Keyed<K, ?>> columns;
    private final Object[] values;

    private Values(List<Keyed<K, ?>> columns, Object[] values) {
      this.columns = columns;
      this.values = values;
    }

    /** Returns the column's value, or {@code absent} if the column lacks this key. */
    @SuppressWarnings("unchecked") // Position i holds a value of column i.
    public <V> V get(Keyed<K, V> column, V absent) {
      int position = columns.indexOf(column);
      if (position < 0) {
        throw new IllegalArgumentException("That column is not one of those zipped.");
      }
      return values[position] == null ? absent : (V) values[position];
    }
  }
}
