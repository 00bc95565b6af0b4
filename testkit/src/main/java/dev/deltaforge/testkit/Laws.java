package dev.deltaforge.testkit;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.testkit.sample.Contents;
import dev.deltaforge.testkit.sample.Fault;
import dev.deltaforge.testkit.sample.Search;
import dev.deltaforge.testkit.sample.Simpler;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/** The search for three rows that break a reducer's laws. Values are compared as they are saved. */
record Laws<T>(Reducer<T, ?> reducer, Function<Random, T> generator) implements Search<List<T>> {
  /** As many as a double has binary digits. */
  private static final int DOUBLINGS = 53;

  private static final int MOST_BYTES = 1000;

  @Override
  public List<T> draw(Random random) {
    return Stream.generate(() -> generator.apply(random)).limit(3).toList();
  }

  @Override
  public Optional<Fault> test(List<T> rows) {
    try {
      if (reducer instanceof Reducer.Invertible<T, ?, ?> sum) {
        check(sum, rows);
      } else if (reducer instanceof Reducer.Mergeable<T, ?, ?> merge) {
        check(merge, rows);
      } else {
        check((Reducer.Ordered<T, ?, ?>) reducer, rows);
      }
      return Optional.empty();
    } catch (Broken broken) {
      return Optional.of(new Fault(broken.law, broken.getMessage(), null));
    } catch (RuntimeException e) {
      return Optional.of(new Fault(e.getClass().getName(), "The reducer threw " + e, e));
    }
  }

  @Override
  public Stream<List<T>> simpler(List<T> rows) {
    return Simpler.inOneElement(rows, Simpler::than);
  }

  @Override
  public String show(List<T> rows) {
    return "a is of %s%nb is of %s%nc is of %s"
        .formatted(rows.stream().map(Contents::of).toArray());
  }

  private static <T, V, R> void check(Reducer.Invertible<T, V, R> sum, List<T> rows) {
    Codec<V> codec = sum.values();
    List<V> values = valuesOf(rows, sum::valueOf, codec);
    V a = values.get(0);
    require("add(a, zero) = a", sum.add(a, sum.zero()), a, codec);
    require("add(a, negate(a)) = zero", sum.add(a, sum.negate(a)), sum.zero(), codec);
    checkAnyOrder("add", sum::add, values, codec);
    // After deletes, the engine also adds negated values and sums.
    V b = values.get(1);
    V c = values.get(2);
    V minusA = Rerun.readBack(sum.negate(Rerun.readBack(a, codec)), codec);
    V both = Rerun.readBack(sum.add(a, b), codec);
    V minusBoth = Rerun.readBack(sum.negate(Rerun.readBack(both, codec)), codec);
    require("add(negate(a), zero) = negate(a)", sum.add(minusA, sum.zero()), minusA, codec);
    require("add(a, negate(a)) = zero", sum.add(both, minusBoth), sum.zero(), codec);
    checkAnyOrder("add", sum::add, List.of(both, minusA, c), codec);
    checkAnyOrder("add", sum::add, List.of(c, minusBoth, a), codec);
    checkWithManyCopies("add", sum::add, values, codec);
    require("result(a) = result(a)", sum.result(a, 1), sum.result(a, 1), sum.results());
  }

  private static <T, V, R> void check(Reducer.Mergeable<T, V, R> merge, List<T> rows) {
    List<V> values = valuesOf(rows, merge::valueOf, merge.values());
    V a = values.get(0);
    checkAnyOrder("merge", merge::merge, values, merge.values());
    checkWithManyCopies("merge", merge::merge, values, merge.values());
    require("result(a) = result(a)", merge.result(a), merge.result(a), merge.results());
  }

  private static <T, V, R> void check(Reducer.Ordered<T, V, R> head, List<T> rows) {
    List<V> sorted = Rerun.sorted(valuesOf(rows, head::valueOf, head.values()), head.values());
    List<V> first = sorted.subList(0, Math.min(sorted.size(), head.limit()));
    require("result(a…) = result(a…)", head.result(first), head.result(first), head.results());
  }

  /** Small numbers add up exactly, so floating point shows its rounding only beside a large sum. */
  private static <V> void checkWithManyCopies(
      String name, BinaryOperator<V> function, List<V> values, Codec<V> codec) {
    if (!codec.shape().holds(Shape.Scalar.DOUBLE) && !codec.shape().holds(Shape.Scalar.FLOAT)) {
      return;
    }
    V many = values.get(0);
    try {
      for (int i = 0; i < DOUBLINGS && Rerun.encode(many, codec).length < MOST_BYTES; i++) {
        many = Rerun.readBack(function.apply(many, Rerun.readBack(many, codec)), codec);
      }
    } catch (RuntimeException overflow) {
      // No real group has so many rows, so the last value that the reducer took will do.
    }
    try {
      checkAnyOrder(name, function, List.of(many, values.get(1), values.get(2)), codec);
    } catch (Broken law) {
      throw law;
    } catch (RuntimeException overflow) {
      // Two more rows were too many.
    }
  }

  private static <V> void checkAnyOrder(
      String name, BinaryOperator<V> function, List<V> values, Codec<V> codec) {
    BinaryOperator<V> f = (x, y) -> Rerun.readBack(function.apply(x, y), codec);
    V a = values.get(0);
    V b = values.get(1);
    V c = values.get(2);
    List<V> copies = Rerun.sorted(List.of(a, b), codec);
    var unused = f.apply(a, b);
    require(
        name + "(a, b) changes neither a nor b",
        Rerun.sorted(List.of(a, b), codec),
        copies,
        codec.list());
    require(
        "f(a, b) = f(b, a)".replace("f", name),
        f.apply(a, b),
        f.apply(b, a),
        Scales.dropped(codec));
    require(
        "f(f(a, b), c) = f(a, f(b, c))".replace("f", name),
        f.apply(f.apply(a, b), c),
        f.apply(a, f.apply(b, c)),
        // The engine merges decimals in one order, so only their numbers need be the same.
        Scales.dropped(codec));
  }

  private static <T, V> List<V> valuesOf(List<T> rows, Function<T, V> valueOf, Codec<V> codec) {
    for (T row : rows) {
      require("valueOf(row) = valueOf(row)", valueOf.apply(row), valueOf.apply(row), codec);
    }
    return rows.stream().map(row -> Rerun.readBack(valueOf.apply(row), codec)).toList();
  }

  private static <V> void require(String law, V left, V right, Codec<V> codec) {
    if (!Contents.areEqual(Rerun.readBack(left, codec), Rerun.readBack(right, codec))) {
      throw new Broken(law, Contents.of(left), Contents.of(right));
    }
  }

  private static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String law;

    Broken(String law, Object left, Object right) {
      super("The reducer breaks the law %s: '%s' is not '%s'.".formatted(law, left, right));
      this.law = law;
    }
  }
}
