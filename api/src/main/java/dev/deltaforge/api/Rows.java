package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.Reducers;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An unordered collection, in which a row may occur more than once. Rows that are joined, made
 * distinct or published need a type that has a {@link Codec}; rows on their way between two maps
 * may be of any type.
 *
 * <p>A method here only declares a step, and leaves these rows as they are, so they can feed any
 * number of steps. Its {@code Class} argument is the type of the rows that it makes. Its function
 * must be deterministic and thread-safe, because it is called again to retract a row.
 *
 * @param <T> a row
 */
public final class Rows<T> {
  private final Node<T> node;
  private final Class<T> type;

  Rows(Node<T> node, Class<T> type) {
    this.node = node;
    this.type = type;
  }

  /** Makes one row of each row. */
  public <U> Rows<U> map(Class<U> result, Function<? super T, ? extends U> function) {
    return flatMap(result, new Node.OneToOne<T, U>(function));
  }

  /** Makes any number of rows of each row, by passing them to the consumer. */
  public <U> Rows<U> flatMap(Class<U> result, BiConsumer<? super T, Consumer<U>> function) {
    return new Rows<>(new Node.FlatMap<>(result.getSimpleName(), node, function), result);
  }

  /**
   * As {@link #map}, but a row for which the function throws goes to the failures of the {@link
   * Tried}.
   */
  public <U> Tried<T, U> tryMap(Class<U> result, Function<? super T, ? extends U> function) {
    return new Tried<>(node, result, new Tried.Returning<T, U>(function));
  }

  /**
   * As {@link #flatMap}, but a row for which the function throws goes to the failures of the {@link
   * Tried}. Later steps see each result as it was when the function emitted it. The result's type
   * needs a {@link Codec}.
   */
  public <U> Tried<T, U> tryFlatMap(Class<U> result, BiConsumer<? super T, Consumer<U>> function) {
    try {
      var unused = Codec.of(result);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "The results of tryFlatMap need a type that can be saved. For any other, return all results from tryMap, and divide them by flatMap. "
              + e.getMessage(),
          e);
    }
    return new Tried<>(node, result, function);
  }

  /**
   * Makes one row of each row and the answer that a {@link CostlyMap} gave for the row's value. The
   * map is called once for each distinct value, and its answer is saved. These rows are joined to
   * the answers, so they need a type that has a {@link Codec}.
   */
  public <V, A, U> Rows<U> costlyMap(
      CostlyMap<V, A> map,
      Function<? super T, ? extends V> value,
      Class<U> result,
      BiFunction<? super T, ? super A, ? extends U> row) {
    Codec<ValueKey> keys = Codec.of(ValueKey.class);
    Codec<V> values = map.values();
    return new Rows<>(
        new Node.Join<ValueKey, T, Pair<ValueKey, A>, U>(
            map.name() + " (rows)",
            Node.JoinKind.INNER,
            new Node.Grouped<>(node, keys, each -> ValueKey.of(values, value.apply(each))),
            codec(),
            new Node.Grouped<>(new Node.Costly<>(node, value, map), keys, Pair::first),
            Pair.codec(keys, map.answers()),
            (each, answer) -> row.apply(each.get(), answer.get().second())),
        result);
  }

  /** Keeps the rows that pass. */
  public Rows<T> filter(Predicate<? super T> keep) {
    return flatMap(
        type,
        (row, out) -> {
          if (keep.test(row)) {
            out.accept(row);
          }
        });
  }

  /** Returns the rows of both, repeats included. */
  public Rows<T> union(Rows<T> other) {
    return new Rows<>(new Node.Union<>(List.of(node, other.node)), type);
  }

  /**
   * Returns the same rows, and saves them. If a {@link JobModule} returns these, a change of any
   * later step is filled in from them, and the maps before this do not run again. The rows need a
   * type that has a {@link Codec}.
   */
  public Rows<T> saved(String name) {
    return new Rows<>(new Node.Saved<>(name, node, codec()), type);
  }

  /** Keeps one of each row. Values keep their scale, so rows with 1.5 and with 1.50 both stay. */
  public Rows<T> distinct() {
    return new Groups<T, T>(this, codec(), row -> row)
        .reduce("distinct " + type.getSimpleName(), Reducers.presence())
        .map(type, (row, present) -> row);
  }

  /**
   * Groups the rows by a key, to reduce or to join them. Decimals in keys are equal by number: 1.5
   * and 1.50 are one key, which the job gets back as 1.5.
   */
  public <K> Groups<K, T> groupBy(Class<K> keyType, Function<? super T, ? extends K> key) {
    return new Groups<>(this, Scales.dropped(Codec.of(keyType)), key);
  }

  /**
   * Puts all rows in one group, as Spark's {@code groupBy()} does, for a global aggregate or an
   * overall top-k. Its key has no fields. As for any key, <b>no rows give no result</b>, whereas
   * SQL would give one row with a count of 0.
   *
   * <p>Many rows do not all go to one task: each sender combines its counts and sums, and the other
   * reducers and joins treat the key as any hot one. Only {@code reduceWhole} needs one task.
   */
  public Groups<Unit, T> groupAll() {
    return groupBy(Unit.class, new Adapters.NoKey<>());
  }

  Node<T> node() {
    return node;
  }

  Class<T> type() {
    return type;
  }

  Codec<T> codec() {
    return Codec.of(type);
  }
}
