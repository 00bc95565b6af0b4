package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import java.util.List;

/**
 * Turns the rows of a group into one result. The kind says what a change costs:
 *
 * <ul>
 *   <li>{@link Invertible}: constant.
 *   <li>{@link Ordered}: reading the first few values.
 *   <li>{@link Mergeable}: logarithmic in the size of the group.
 *   <li>{@link GroupReducer}, for all else: the whole group.
 * </ul>
 *
 * <p>{@link Reducers} has the usual ones. Values are equal when their encodings are, and functions
 * must not modify their arguments. For decimals the laws need hold only as {@code compareTo} sees
 * them; {@link DecimalLaws} takes care of scales.
 *
 * @param <T> a row
 * @param <R> the result
 */
public sealed interface Reducer<T, R> {
  /** Returns the codec of results. */
  Codec<R> results();

  /**
   * A sum in a commutative group. Laws: {@code add} is associative and commutative, {@code zero} is
   * its identity, and {@code add(a, negate(a))} is {@code zero}, all exactly. Floating-point
   * addition breaks them; see {@link Reducers#exactSum}.
   */
  non-sealed interface Invertible<T, V, R> extends Reducer<T, R> {
    /** Returns the codec of values. */
    Codec<V> values();

    /** Returns what one row adds. */
    V valueOf(T row);

    /** Returns the sum of no values. */
    V zero();

    /** Returns the sum of two values. */
    V add(V a, V b);

    /** Returns the value that cancels {@code value}. */
    V negate(V value);

    /** Returns the result of a group, given the sum of its values and its positive row count. */
    R result(V sum, long rows);
  }

  /** A function of a group's first values, in the order of their {@link Codec}. */
  non-sealed interface Ordered<T, V, R> extends Reducer<T, R> {
    /** Returns the codec of values, which also orders them. */
    Codec<V> values();

    /** Returns the value of one row. */
    V valueOf(T row);

    /** Returns how many values the result depends on. */
    int limit();

    /** Returns the result, given from one to {@link #limit} values in order, repeats included. */
    R result(List<V> first);
  }

  /** A merge that has no inverse. Laws: {@code merge} is associative and commutative. */
  non-sealed interface Mergeable<T, V, R> extends Reducer<T, R> {
    /** Returns the codec of values. */
    Codec<V> values();

    /** Returns the value of one row. */
    V valueOf(T row);

    /** Returns the merge of two values. */
    V merge(V a, V b);

    /** Returns the result of a group, given the merge of all its values. */
    R result(V merged);
  }
}
