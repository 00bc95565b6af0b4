package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.GroupReducer;
import dev.deltaforge.api.reduce.Reducer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** A step that yields rows of type {@code T}. Two nodes are one step only if they are identical. */
public sealed interface Node<T> {
  String name();

  /** Returns the steps that feed it. */
  List<? extends Node<?>> sources();

  /** The records of an input, or the results of its {@link Input#reading}. */
  record Source<T extends Record>(Input<T> input) implements Node<T> {
    @Override
    public String name() {
      return input.name();
    }

    @Override
    public List<? extends Node<?>> sources() {
      return List.of();
    }
  }

  /** One row without fields, whatever the inputs hold. */
  record OneRow(String name) implements Node<Unit> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of();
    }
  }

  /** A function of single rows, named after what it makes. */
  record FlatMap<S, T>(String name, Node<S> from, BiConsumer<? super S, Consumer<T>> function)
      implements Node<T> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(from);
    }
  }

  /** The function of a map that makes exactly one row of each. */
  record OneToOne<S, T>(Function<? super S, ? extends T> function)
      implements BiConsumer<S, Consumer<T>> {
    @Override
    public void accept(S row, Consumer<T> out) {
      out.accept(function.apply(row));
    }
  }

  /** The function of a map that only hands rows from one module to another. */
  record Handover<T>(UnaryOperator<T> copy) implements BiConsumer<T, Consumer<T>> {
    @Override
    public void accept(T row, Consumer<T> out) {
      out.accept(copy.apply(row));
    }
  }

  /** What a map makes of a row if it collects its function's exceptions. */
  interface Attempt {
    /** The function of such a map. */
    interface Maker<T, A extends Attempt> extends BiConsumer<T, Consumer<A>> {}

    boolean threw();
  }

  /** One saved answer for each distinct value of the rows, by the value's key. */
  record Costly<S, V, A>(Node<S> from, Function<? super S, ? extends V> value, CostlyMap<V, A> map)
      implements Node<Pair<ValueKey, A>> {
    @Override
    public String name() {
      return map.name();
    }

    @Override
    public List<? extends Node<?>> sources() {
      return List.of(from);
    }
  }

  /** The rows of all the parts. */
  record Union<T>(List<Node<T>> parts) implements Node<T> {
    @Override
    public String name() {
      return "union";
    }

    @Override
    public List<? extends Node<?>> sources() {
      return parts;
    }
  }

  /** The same rows, as they are read back once they are saved. */
  record Saved<T>(String name, Node<T> from, Codec<T> rows) implements Node<T> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(from);
    }
  }

  /** One result for each key. */
  record Reduce<K, S, R>(String name, Grouped<K, S> groups, Reducer<? super S, R> reducer)
      implements Node<Pair<K, R>> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(groups.from());
    }
  }

  /**
   * One row for each key: its fields, the number of its rows, and a sum over them of each value.
   */
  record Totals<K, S, T>(
      String name, Grouped<K, S> groups, List<ToLongFunction<? super S>> values, Class<T> type)
      implements Node<T> {
    /** Returns the codec of the rows. */
    public Codec<T> rows() {
      return Codec.of(type);
    }

    @Override
    public List<? extends Node<?>> sources() {
      return List.of(groups.from());
    }

    /** Returns how many of a row's fields are those of its key. */
    public int keyFields() {
      return ((Shape.Struct) rows().shape()).fields().size() - 1 - values.size();
    }
  }

  /** Any rows for each key, from its whole group. */
  record ReduceWhole<K, S, T>(
      String name, Grouped<K, S> groups, Codec<S> values, GroupReducer<K, S, T> reducer)
      implements Node<T> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(groups.from());
    }
  }

  /** One row for each pair of rows with equal keys, and for the unmatched that the kind keeps. */
  record Join<K, L, R, T>(
      String name,
      JoinKind kind,
      Grouped<K, L> left,
      Codec<L> leftRows,
      Grouped<K, R> right,
      Codec<R> rightRows,
      BiFunction<Optional<L>, Optional<R>, T> pair)
      implements Node<T> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(left.from(), right.from());
    }
  }

  /** The left rows whose key the right side has or, in an anti join, lacks. */
  record SemiJoin<K, L, R>(
      String name, Keep keep, Grouped<K, L> left, Codec<L> leftRows, Grouped<K, R> right)
      implements Node<L> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(left.from(), right.from());
    }
  }

  /** One row for each key, from each column's value, which is null where a column lacks the key. */
  record Zip<K, T>(
      String name, Codec<K> keys, List<Column<K, ?>> columns, BiFunction<K, Object[], T> row)
      implements Node<T> {
    @Override
    public List<? extends Node<?>> sources() {
      return columns.stream().map(Column::from).toList();
    }
  }

  /** Each key's value after some rounds of messages along edges. See {@code Keyed.iterate}. */
  record Loop<K, B, V, E, M, R>(
      String name,
      Node<Pair<K, B>> from,
      Codec<K> keys,
      Codec<B> bases,
      Codec<V> values,
      BiFunction<? super K, ? super B, ? extends V> start,
      Grouped<K, E> edges,
      Codec<E> edgeRows,
      Function<? super E, ? extends K> target,
      BiFunction<? super V, ? super E, M> message,
      Reducer<? super M, R> gather,
      BiFunction<Pair<K, B>, Optional<R>, V> update,
      int rounds,
      boolean mustSettle)
      implements Node<Pair<K, V>> {
    @Override
    public List<? extends Node<?>> sources() {
      return List.of(from, edges.from());
    }
  }

  /** Rows and the way to their keys. */
  record Grouped<K, S>(Node<S> from, Codec<K> keys, Function<? super S, ? extends K> key) {}

  /** One side of a {@link Zip}. */
  record Column<K, V>(Node<Pair<K, V>> from, Codec<V> values) {}

  /** Which rows without a partner a {@link Join} keeps: none, the left ones, or all. */
  enum JoinKind {
    INNER,
    LEFT,
    OUTER
  }

  /** Which left rows a {@link SemiJoin} keeps: those with a partner, or those without. */
  enum Keep {
    MATCHED,
    UNMATCHED
  }
}
