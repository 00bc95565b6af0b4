package dev.deltaforge.engine.operator.reduce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.DecimalLaws;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.shuffle.Channel;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SumTableTest {
  @Test
  void decimalsGiveTheBytesThatTheirReducerWould() {
    Reducer<BigDecimal, BigDecimal> sum = DecimalLaws.enforce(Reducers.decimalSum(it -> it));
    for (String terms : List.of("1.50 2.50 -0.10", "0.00 0.00", "1E+3 7", "1E-900 -1E-900")) {
      assertSame(
          (Reducer.Invertible<BigDecimal, ?, ?>) sum,
          Stream.of(terms.split(" ")).map(BigDecimal::new).toList());
    }
  }

  @Test
  void soDoLongs() {
    assertSame(Reducers.<Long>sum(it -> it), List.of(5L, -300L, 1L << 60));
    assertSame(Reducers.<Long>tally(it -> it), List.of(5L, -5L));
  }

  @Test
  void aJobsOwnAdditionGetsNoTable() {
    var xor = Reducers.<Long, Long>invertible(Long.class, it -> it, 0L, (a, b) -> a ^ b, a -> a);

    assertThat(sumOf(xor).newHashAggregate(4)).isEmpty();
  }

  private static <T, V> void assertSame(Reducer.Invertible<T, V, ?> reducer, List<T> terms) {
    Channel.HashAggregate table = sumOf(reducer).newHashAggregate(1).orElseThrow();
    V total = reducer.zero();
    for (T term : terms) {
      byte[] row = rowOf(reducer, 1, reducer.valueOf(term));
      assertThat(table.offer(row, row.length, 1)).isTrue();
      total = reducer.add(total, reducer.valueOf(term));
    }
    List<byte[]> drained = new ArrayList<>();
    table.drain((row, replaced) -> drained.add(row.toArray()));
    assertThat(drained).containsExactly(rowOf(reducer, terms.size(), total));
  }

  private static <V, R> Sum<Long, V, R> sumOf(Reducer.Invertible<?, V, R> reducer) {
    return new Sum<>("sum", Codec.of(Long.class), reducer, null, null);
  }

  private static <V> byte[] rowOf(Reducer.Invertible<?, V, ?> reducer, long rows, V value) {
    RowWriter row = OperatorContext.begin(new RowWriter());
    row.writeLong(7);
    row.writeLong(rows);
    reducer.values().write(row, value);
    return row.toArray();
  }
}
