package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * At most one value for each key: the results of a reducer. To publish them, or to group them by
 * another key, {@link #map} them to rows.
 *
 * @param <K> a key
 * @param <V> its value
 */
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

  /** Makes any number of rows of each key and its value, by passing them to the consumer. */
  public <R> Rows<R> flatMap(Class<R> result, FlatMapper<? super K, ? super V, R> function) {
    return new Rows<>(
        new Node.FlatMap<>(result.getSimpleName(), node, new Adapters.FlatMap<K, V, R>(function)),
        result);
  }

  /** Keeps the keys that pass, as SQL's {@code HAVING} does. */
  public Keyed<K, V> filter(BiPredicate<? super K, ? super V> keep) {
    return new Keyed<>(
        new Node.FlatMap<>("filtered " + node.name(), node, new Adapters.Filter<K, V>(keep)),
        keyCodec,
        valueCodec);
  }

  /** Gives each key another value, whose type must have a {@link Codec}. */
  public <W> Keyed<K, W> mapValues(Class<W> type, Function<? super V, ? extends W> function) {
    return new Keyed<>(
        new Node.FlatMap<>(type.getSimpleName(), node, new Adapters.MapValues<K, V, W>(function)),
        keyCodec,
        Codec.of(type));
  }

  /** Makes one row for each key that {@code right} has too, from the key and the two values. */
  public <W, R> Rows<R> join(
      String name, Keyed<K, W> right, Class<R> result, TriFunction<K, V, W, R> row) {
    return right.joinedTo(
        name,
        Node.JoinKind.INNER,
        grouped(),
        entries(),
        result,
        new Adapters.JoinRows<>(new Adapters.WithKey<>(row)));
  }

  /** As {@link #join}, and a key that {@code right} lacks is paired with nothing. */
  public <W, R> Rows<R> leftJoin(
      String name, Keyed<K, W> right, Class<R> result, TriFunction<K, V, Optional<W>, R> row) {
    return right.joinedTo(
        name,
        Node.JoinKind.LEFT,
        grouped(),
        entries(),
        result,
        new Adapters.LeftJoinRows<>(new Adapters.WithKey<>(row)));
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

  /** Begins a {@link Loop} over these keys, whose values have a type with a {@link Codec}. */
  public <W> Loop<K, V, W> iterate(String name, Class<W> type) {
    return new Loop<>(name, this, Codec.of(type));
  }

  Codec<K> keyCodec() {
    return keyCodec;
  }

  /** Returns these entries as another module sees them. */
  Keyed<K, V> across(ModuleBorder border) {
    return new Keyed<>(
        border.handOver(node, node.name()),
        border.codecOfCopies(keyCodec),
        border.codecOfCopies(valueCodec));
  }

  Node.Column<K, V> asColumn() {
    return new Node.Column<>(node, valueCodec);
  }

  /** Returns a join that has these entries as its right side. */
  <L, R> Rows<R> joinedTo(
      String name,
      Node.JoinKind kind,
      Node.Grouped<K, L> left,
      Codec<L> leftRows,
      Class<R> result,
      BiFunction<Optional<L>, Optional<Pair<K, V>>, R> pair) {
    return new Rows<>(
        new Node.Join<>(name, kind, left, leftRows, grouped(), entries(), pair), result);
  }

  private Node.Grouped<K, Pair<K, V>> grouped() {
    return new Node.Grouped<>(node, keyCodec, new Adapters.KeyOf<>());
  }

  private Codec<Pair<K, V>> entries() {
    return Pair.codec(keyCodec, valueCodec);
  }

  /** The function of {@link #flatMap}. */
  @FunctionalInterface
  public interface FlatMapper<K, V, R> {
    /** Passes the rows of one key and its value to {@code out}. */
    void accept(K key, V value, Consumer<R> out);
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
