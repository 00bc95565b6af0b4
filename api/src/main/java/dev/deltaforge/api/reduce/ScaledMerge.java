package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * A mergeable reducer whose values hold decimals. Of 1.5 and 1.50, {@link BigDecimal#max} returns
 * whichever comes first. So values are merged in both orders, and the larger scale wins. If a list
 * keeps both, then both stay, and the larger scale comes first.
 *
 * <p>No such rule is associative in its scales for every reducer. So the engine merges these values
 * in one order, which follows from the values alone.
 */
record ScaledMerge<T, V, R>(Mergeable<T, V, R> plain) implements Reducer.Mergeable<T, V, R> {
  @Override
  public Codec<V> values() {
    return plain.values();
  }

  @Override
  public Codec<R> results() {
    return plain.results();
  }

  @Override
  public V valueOf(T row) {
    return plain.valueOf(row);
  }

  @Override
  public V merge(V a, V b) {
    V merged = plain.merge(ownCopy(a), ownCopy(b));
    List<BigDecimal> own = decimalsIn(merged);
    List<BigDecimal> swapped = decimalsIn(plain.merge(ownCopy(b), ownCopy(a)));
    if (own.equals(swapped) || own.size() != swapped.size()) {
      return merged;
    }
    List<BigDecimal> given = new ArrayList<>(decimalsIn(a));
    given.addAll(decimalsIn(b));
    Map<BigDecimal, List<Integer>> disputed = new HashMap<>();
    for (int i = 0; i < own.size(); i++) {
      if (own.get(i).equals(swapped.get(i))) {
        given.remove(own.get(i));
      } else if (own.get(i).compareTo(swapped.get(i)) == 0) {
        disputed.computeIfAbsent(Scales.drop(own.get(i)), number -> new ArrayList<>()).add(i);
      }
    }
    List<BigDecimal> chosen = new ArrayList<>(own);
    for (List<Integer> places : disputed.values()) {
      Iterator<BigDecimal> forms =
          choose(
              places.stream().map(own::get).toList(),
              places.stream().map(swapped::get).toList(),
              given);
      places.forEach(place -> chosen.set(place, forms.next()));
    }
    Iterator<BigDecimal> each = chosen.iterator();
    return Scales.replace(values(), merged, decimal -> each.next());
  }

  @Override
  public R result(V merged) {
    return plain.result(merged);
  }

  private List<BigDecimal> decimalsIn(V value) {
    return Scales.decimalsIn(values(), value).stream().map(Scales.Found::value).toList();
  }

  /** The value is merged twice, so a merge that changes an array must not see it twice. */
  private V ownCopy(V value) {
    return values().shape().holds(Shape.Scalar.BYTES)
        ? Scales.replace(values(), value, Scales.Found::value)
        : value;
  }

  /**
   * Given one number as the two orders of merging wrote it in some places, returns its forms to
   * use, in turn. Each place gets its larger scale, unless that takes a form more often than the
   * arguments have it. Then the orders merely swapped the forms, and these are sorted.
   */
  private static Iterator<BigDecimal> choose(
      List<BigDecimal> own, List<BigDecimal> others, List<BigDecimal> given) {
    List<BigDecimal> larger = new ArrayList<>();
    List<BigDecimal> unused = new ArrayList<>(given);
    for (int i = 0; i < own.size(); i++) {
      BigDecimal form = own.get(i).scale() > others.get(i).scale() ? own.get(i) : others.get(i);
      if (unused.remove(form)) {
        larger.add(form);
      }
    }
    if (larger.size() == own.size()) {
      return larger.iterator();
    }
    List<BigDecimal> union = new ArrayList<>(others);
    own.forEach(union::remove);
    union.addAll(own);
    union.sort(Comparator.comparingInt(BigDecimal::scale).reversed());
    return union.iterator();
  }
}
