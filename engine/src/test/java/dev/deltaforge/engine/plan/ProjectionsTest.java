package dev.deltaforge.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.topk.Projection;
import dev.deltaforge.engine.operator.topk.Projection.Column;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Its functions are classes, since only a job's loader reveals the methods behind lambdas. */
class ProjectionsTest {
  record Row(String site, @Descending String word, long count, BigDecimal price) {}

  record Rank(@Descending long count, String word, String site) {
    static Rank of(Row row) {
      return new Rank(row.count(), row.word, row.site());
    }
  }

  record Swapped(String first, String second) {
    Swapped(String first, String second) {
      this.first = second;
      this.second = first;
    }
  }

  record Capped(long count) {
    Capped {
      count = Math.abs(count);
    }
  }

  record Trimmed(String site) {
    @Override
    public String site() {
      return site.trim();
    }
  }

  @Test
  void fieldsAreFollowedThroughCallsAndConstructors() {
    class ToRank implements Function<Row, Rank> {
      @Override
      public Rank apply(Row row) {
        return Rank.of(row);
      }
    }
    class ToSwapped implements Function<Row, Swapped> {
      @Override
      public Swapped apply(Row row) {
        return new Swapped(row.site, row.word);
      }
    }
    class ToCount implements Function<Row, Long> {
      @Override
      public Long apply(Row row) {
        return row.count;
      }
    }

    assertThat(columnsOf(new ToRank(), Row.class, Rank.class))
        .containsExactly(new Column(2, true), new Column(1, true), new Column(0, false));
    assertThat(columnsOf(new ToSwapped(), Row.class, Swapped.class))
        .containsExactly(new Column(1, true), new Column(0, false));
    assertThat(columnsOf(new ToCount(), Row.class, Long.class))
        .containsExactly(new Column(2, false));
  }

  @Test
  void aConstructorOrAccessorOfTheResultMayChangeAField() {
    class ToCapped implements Function<Row, Capped> {
      @Override
      public Capped apply(Row row) {
        return new Capped(row.count);
      }
    }
    class ToTrimmed implements Function<Row, Trimmed> {
      @Override
      public Trimmed apply(Row row) {
        return new Trimmed(row.site);
      }
    }

    assertThat(columnsOf(new ToCapped(), Row.class, Capped.class)).isNull();
    assertThat(columnsOf(new ToTrimmed(), Row.class, Trimmed.class)).isNull();
  }

  @Test
  void soMayThoseOfTheRow() {
    class FromSwapped implements Function<Swapped, String> {
      @Override
      public String apply(Swapped row) {
        return row.first;
      }
    }
    class FromTrimmed implements Function<Trimmed, String> {
      @Override
      public String apply(Trimmed row) {
        return row.site;
      }
    }

    assertThat(columnsOf(new FromSwapped(), Swapped.class, String.class)).isNull();
    assertThat(columnsOf(new FromTrimmed(), Trimmed.class, String.class)).isNull();
  }

  @Test
  void branchesAndDecimalsAreLeftToTheFunction() {
    class Either implements Function<Row, String> {
      @Override
      public String apply(Row row) {
        return row.count > 1 ? row.site : row.word;
      }
    }
    class ToPrice implements Function<Row, BigDecimal> {
      @Override
      public BigDecimal apply(Row row) {
        return row.price;
      }
    }

    assertThat(columnsOf(new Either(), Row.class, String.class)).isNull();
    assertThat(columnsOf(new ToPrice(), Row.class, BigDecimal.class)).isNull();
  }

  private static <T, V> List<Column> columnsOf(
      Function<T, V> function, Class<T> row, Class<V> result) {
    return Projections.of(function, (Shape.Struct) Codec.of(row).shape(), Codec.of(result).shape())
        .map(Projection::columns)
        .orElse(null);
  }
}
