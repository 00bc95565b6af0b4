package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.DecimalLaws;
import dev.deltaforge.api.reduce.GroupReducer;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Rows grouped by a key. Each step here saves state, and takes the name under which reports and
 * errors speak of it.
 *
 * <pre>{@code
 * Groups<String, Sale> byShop = sales.groupBy(String.class, Sale::shop);
 * Keyed<String, Long> cents = byShop.reduce("add up", Reducers.sum(Sale::cents));
 * Rows<Located> located =
 *     byShop.join("locate", shops.groupBy(String.class, Shop::name), Located.class, Located::new);
 * }</pre>
 *
 * @param <K> a key
 * @param <T> a row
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
    return new Keyed<>(
        new Node.Reduce<>(name, grouped(), lawful(name, reducer)), keyCodec, reducer.results());
  }

  /**
   * Makes one row for each key from several reducers, as Spark's {@code agg} does. The result's
   * fields are those of the key, or the key itself if that is no record, and then one for each
   * reducer. They are filled by position, whatever their names.
   *
   * <pre>{@code
   * record ShopStats(String shop, long sales, long cents, long largest) {}
   *
   * sales.groupBy(String.class, Sale::shop)
   *     .aggregate("stats", ShopStats.class, count(), sum(Sale::cents), max(Long.class, Sale::cents));
   * }</pre>
   *
   * <p>Each reducer is a step with its own state and delta rule, named like {@code stats.largest}.
   * If there are only a count and sums of longs, {@link #totals} costs less.
   */
  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only copied.
  public final <R extends Record> Rows<R> aggregate(
      String name, Class<R> result, Reducer<? super T, ?>... reducers) {
    AggregateRow<K, R> row = AggregateRow.of(name, keyCodec, result, List.of(reducers));
    if (reducers.length == 1) {
      return reduce(name + "." + row.fieldOf(0), reducers[0]).flatMap(result, row);
    }
    List<Node.Column<K, ?>> columns = new ArrayList<>();
    for (int i = 0; i < reducers.length; i++) {
      columns.add(reduce(name + "." + row.fieldOf(i), reducers[i]).asColumn());
    }
    return new Rows<>(new Node.Zip<>(name, keyCodec, columns, row), result);
  }

  /**
   * Makes a row of each of a group's first {@code k} values, repeats included. <b>The least come
   * first</b>, as with Spark's {@code takeOrdered} and unlike its {@code top}. Records are ordered
   * field by field, so to get the greatest, mark a field {@link
   * dev.deltaforge.api.codec.Descending}:
   *
   * <pre>{@code
   * record Amount(@Descending long cents, String item) {}
   *
   * byShop.top("largest sales", 3, Amount.class, sale -> new Amount(sale.cents(), sale.item()));
   * }</pre>
   *
   * <p>The step and its saved state are those of {@link Reducers#top}.
   */
  public <V> Rows<V> top(
      String name, int k, Class<V> type, Function<? super T, ? extends V> value) {
    return reduce(name, Reducers.<T, V>top(k, type, value))
        .flatMap(type, new Adapters.Elements<>());
  }

  /**
   * As {@link #top(String, int, Class, Function)}, and makes each row from the key, the rank and
   * the value. Ranks count from 1 and have no ties, as with SQL's {@code ROW_NUMBER}. A new leader
   * thus changes all {@code k} rows, whereas it changes two rows that have no rank.
   */
  public <V, R> Rows<R> top(
      String name,
      int k,
      Class<V> type,
      Function<? super T, ? extends V> value,
      Class<R> result,
      TriFunction<? super K, Integer, ? super V, ? extends R> row) {
    return reduce(name, Reducers.<T, V>top(k, type, value))
        .flatMap(result, new Adapters.Ranks<K, V, R>(row));
  }

  /**
   * Makes one row for each key, as SQL's {@code SELECT key, COUNT(*), SUM(value), ...} does. The
   * result's fields are those of the key, or the key itself if that is no record, and then a {@code
   * long} for the count and one for each sum. A sum that does not fit fails the run.
   *
   * <p>These rows are all that the step has to save. So to publish them as they are costs about
   * half of what it does to publish a {@link Reducer}'s results, unless their record has a
   * constructor or accessors of its own.
   */
  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only copied.
  public final <R extends Record> Rows<R> totals(
      String name, Class<R> result, ToLongFunction<? super T>... values) {
    Codec<R> codec = Codec.of(result);
    List<Shape> wanted = new ArrayList<>(fieldsOf(keyCodec.shape()));
    wanted.addAll(Collections.nCopies(1 + values.length, Shape.Scalar.LONG));
    if (!fieldsOf(codec.shape()).equals(wanted)) {
      throw new IllegalArgumentException(
          "For the totals '%s', %s must have the fields of the key, then a long for the count, then one for each of the %d sums."
              .formatted(name, result.getSimpleName(), values.length));
    }
    return new Rows<>(new Node.Totals<>(name, grouped(), List.of(values), result), result);
  }

  /**
   * Reduces each group with any function at all. One changed row costs a pass over its whole group,
   * so prefer a {@link Reducer} where one fits.
   */
  public <R> Rows<R> reduceWhole(String name, Class<R> result, GroupReducer<K, T, R> reducer) {
    return new Rows<>(
        new Node.ReduceWhole<>(name, grouped(), Scales.comparedLast(rows.codec()), reducer),
        result);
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

  /**
   * Pairs each row with each row of {@code right} that has the same key. Decimals in keys match by
   * number, so 1.5 joins 1.50.
   */
  public <U, R> Rows<R> join(
      String name, Groups<K, U> right, Class<R> result, BiFunction<T, U, R> pair) {
    return join(name, Node.JoinKind.INNER, right, result, (l, r) -> pair.apply(l.get(), r.get()));
  }

  /**
   * Pairs each row with the value that {@code right} has for its key, such as its group's total.
   */
  public <V, R> Rows<R> join(
      String name, Keyed<K, V> right, Class<R> result, BiFunction<T, V, R> pair) {
    return right.joinedTo(
        name, Node.JoinKind.INNER, grouped(), rows.codec(), result, new Adapters.JoinRows<>(pair));
  }

  /** As {@link #join}, and a row here that has no partner is paired with nothing. */
  public <U, R> Rows<R> leftJoin(
      String name, Groups<K, U> right, Class<R> result, BiFunction<T, Optional<U>, R> pair) {
    return join(name, Node.JoinKind.LEFT, right, result, (l, r) -> pair.apply(l.get(), r));
  }

  /** Pairs each row with the value that {@code right} has for its key, or else with nothing. */
  public <V, R> Rows<R> leftJoin(
      String name, Keyed<K, V> right, Class<R> result, BiFunction<T, Optional<V>, R> pair) {
    return right.joinedTo(
        name,
        Node.JoinKind.LEFT,
        grouped(),
        rows.codec(),
        result,
        new Adapters.LeftJoinRows<>(pair));
  }

  /** As {@link #join}, and a row on either side that has no partner is paired with nothing. */
  public <U, R> Rows<R> outerJoin(
      String name,
      Groups<K, U> right,
      Class<R> result,
      BiFunction<Optional<T>, Optional<U>, R> pair) {
    return join(name, Node.JoinKind.OUTER, right, result, pair);
  }

  /**
   * Keeps the rows whose key {@code right} has too, as SQL's {@code EXISTS} and Spark's {@code
   * left_semi} do. A row is kept as often as it occurs here, however many partners it has. Keys
   * match as in {@link #join}, so unlike SQL's NULL, an empty {@code Optional} matches another.
   *
   * <p>Of {@code right} only a count for each key is saved, so its rows need no {@link Codec}. A
   * change to it reads the rows here only if their key gets its first partner or loses its last.
   */
  public Rows<T> semiJoin(String name, Groups<K, ?> right) {
    return semiJoin(name, Node.Keep.MATCHED, right);
  }

  /**
   * Keeps the rows that {@link #semiJoin} drops, at the same cost: SQL's {@code NOT EXISTS}, and
   * Spark's {@code left_anti}.
   */
  public Rows<T> antiJoin(String name, Groups<K, ?> right) {
    return semiJoin(name, Node.Keep.UNMATCHED, right);
  }

  private Rows<T> semiJoin(String name, Node.Keep keep, Groups<K, ?> right) {
    return new Rows<>(
        new Node.SemiJoin<>(name, keep, grouped(), rows.codec(), right.grouped()), rows.type());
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

  static List<Shape> fieldsOf(Shape shape) {
    return shape instanceof Shape.Struct record
        ? record.fields().stream().map(Shape.Field::shape).toList()
        : List.of(shape);
  }

  static <S, R> Reducer<S, R> lawful(String name, Reducer<S, R> reducer) {
    if (reducer instanceof Reducer.Ordered<?, ?, ?> ordered && ordered.limit() < 1) {
      throw new IllegalArgumentException(
          "The reducer '%s' needs a positive limit, not %d.".formatted(name, ordered.limit()));
    }
    return DecimalLaws.enforce(reducer);
  }

  Codec<T> rowCodec() {
    return rows.codec();
  }

  Node.Grouped<K, T> grouped() {
    return new Node.Grouped<>(rows.node(), keyCodec, key);
  }
}
