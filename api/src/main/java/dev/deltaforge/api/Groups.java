package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.GroupReducer;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Rows grouped by a key. Each step here saves state, and takes the name under which reports and
 * errors speak of it.
 */
public final class Groups<K, T> {
  private final Rows<T> rows;
  private final Codec<K> keyCodec;
  private final Function<? super T, ? extends K> key;

  Groups(Rows<T> rows, Codec<K> keyCodec, Function<? super T, ? extends K> key) {
    this.rows = rows;
    this.keyCodec = keyCodec;
    this.key = key;
  }

  /** Reduces each group to one result. A key with no rows has no result. */
  public <R> Keyed<K, R> reduce(String name, Reducer<? super T, R> reducer) {
    if (reducer instanceof Reducer.Ordered<?, ?, ?> ordered && ordered.limit() < 1) {
      throw new IllegalArgumentException(
          "The reducer '%s' needs a positive limit, not %d.".formatted(name, ordered.limit()));
    }
    return new Keyed<>(new Node.Reduce<>(name, grouped(), reducer), keyCodec, reducer.results());
  }

  /**
   * Reduces each group with any function at all. One changed row costs a pass over its whole group,
   * so prefer a {@link Reducer} where one fits.
   */
  public <R> Rows<R> reduceWhole(String name, Class<R> result, GroupReducer<K, T, R> reducer) {
    return new Rows<>(new Node.ReduceWhole<>(name, grouped(), rows.codec(), reducer), result);
  }

  /** Counts the different values in each group, at a constant cost for each change. */
  public <V> Keyed<K, Long> countDistinct(
      String name, Class<V> type, Function<? super T, ? extends V> value) {
    Node.Grouped<Pair<K, V>, T> byPair =
        new Node.Grouped<>(
            rows.node(),
            Pair.codec(keyCodec, Codec.of(type)),
            row -> new Pair<>(key.apply(row), value.apply(row)));
    Node<Pair<Pair<K, V>, Boolean>> present =
        new Node.Reduce<>(name + " values", byPair, Reducers.presence());
    Node.Grouped<K, Pair<Pair<K, V>, Boolean>> byKey =
        new Node.Grouped<>(present, keyCodec, entry -> entry.first().first());
    return new Keyed<>(
        new Node.Reduce<>(name, byKey, Reducers.count()), keyCodec, Codec.of(Long.class));
  }

  /** Pairs each row with each row of {@code right} that has the same key. */
  public <U, R> Rows<R> join(
      String name, Groups<K, U> right, Class<R> result, BiFunction<T, U, R> pair) {
    return join(name, Node.JoinKind.INNER, right, result, (l, r) -> pair.apply(l.get(), r.get()));
  }

  /** As {@link #join}, and a row here that has no partner is paired with nothing. */
  public <U, R> Rows<R> leftJoin(
      String name, Groups<K, U> right, Class<R> result, BiFunction<T, Optional<U>, R> pair) {
    return join(name, Node.JoinKind.LEFT, right, result, (l, r) -> pair.apply(l.get(), r));
  }

  /** As {@link #join}, and a row on either side that has no partner is paired with nothing. */
  public <U, R> Rows<R> outerJoin(
      String name,
      Groups<K, U> right,
      Class<R> result,
      BiFunction<Optional<T>, Optional<U>, R> pair) {
    return join(name, Node.JoinKind.OUTER, right, result, pair);
  }

  private <U, R> Rows<R> join(
      String name,
      Node.JoinKind kind,
      Groups<K, U> right,
      Class<R> result,
      BiFunction<Optional<T>, Optional<U>, R> pair) {
    return new Rows<>(
        new Node.Join<>(
            name, kind, grouped(), rows.codec(), right.grouped(), right.rows.codec(), pair),
        result);
  }

  private Node.Grouped<K, T> grouped() {
    return new Node.Grouped<>(rows.node(), keyCodec, key);
  }
}
