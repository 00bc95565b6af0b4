package dev.deltaforge.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReducerCheckTest {
  record Row(String name, long count, double weight, BigDecimal price, Optional<List<Long>> more) {}

  @Test
  void stockReducersKeepTheirLaws() {
    Stream.<Reducer<Row, ?>>of(
            Reducers.count(),
            Reducers.sum(Row::count),
            Reducers.tally(Row::count),
            Reducers.decimalSum(Row::price),
            Reducers.exactSum(Row::weight),
            Reducers.mean(Row::weight),
            Reducers.max(String.class, Row::name),
            Reducers.top(2, Row.class, row -> row),
            Reducers.merging(Long.class, Row::count, (a, b) -> a | b))
        .forEach(reducer -> ReducerCheck.of(reducer, Row.class).run());
  }

  record Counted(int count, double value) {
    Counted {
      if (count < 1) {
        throw new IllegalArgumentException("no rows");
      }
    }
  }

  @Test
  void aValueMayRefuseACountThatHasWrappedAround() {
    ReducerCheck.of(counting(Math::max), Row.class).run();
    assertThatThrownBy(ReducerCheck.of(counting(Double::sum), Row.class)::run)
        .hasMessageContaining("merge(merge(a, b), c)");
  }

  private static Reducer<Row, ?> counting(DoubleBinaryOperator merge) {
    return Reducers.merging(
        Counted.class,
        row -> new Counted(1, row.weight()),
        (a, b) -> new Counted(a.count + b.count, merge.applyAsDouble(a.value, b.value)));
  }

  @Test
  void floatSumIsCaught() {
    Reducer<Row, ?> sum = Reducers.invertible(Double.class, Row::weight, 0.0, Double::sum, x -> -x);

    assertThatThrownBy(ReducerCheck.of(sum, Row.class)::run)
        .hasMessageContainingAll(
            "add(add(a, b), c) = add(a, add(b, c))",
            "a is of Row[name=, count=0, weight=",
            "price=0, more=Optional.empty]");
  }

  @Test
  void mergeThatIsNotCommutativeIsCaughtAndShrunk() {
    Reducer<Long, ?> first = Reducers.merging(Long.class, row -> row, (a, b) -> a);

    assertThatThrownBy(ReducerCheck.of(first, random -> random.nextLong(1 << 30)).seed(7)::run)
        .hasMessageContainingAll("merge(a, b) = merge(b, a): '0' is not '1'", "seed 7");
  }

  @Test
  void wrongInverseIsCaught() {
    Reducer<Row, ?> bits = Reducers.invertible(Long.class, Row::count, 0L, (a, b) -> a | b, a -> a);

    assertThatThrownBy(ReducerCheck.of(bits, Row.class)::run)
        .hasMessageContaining("add(a, negate(a)) = zero");
  }

  @Test
  void valueThatChangesIsCaught() {
    AtomicLong clock = new AtomicLong();
    Reducer<Row, ?> latest = Reducers.max(Long.class, row -> clock.incrementAndGet());

    assertThatThrownBy(ReducerCheck.of(latest, Row.class)::run)
        .hasMessageContaining("valueOf(row) = valueOf(row)");
  }
}
