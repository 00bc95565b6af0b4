package dev.deltaforge.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Which tables may feed the totals of each shop's net sales. */
class SharedSortRuleTest {
  private final Node<Sale> sales = new Node.Union<>(List.of());

  record Sale(String shop, String item, long net, long gross) {}

  record Total(String shop, long count, long net) {}

  record Line(String name, long amount) {}

  record Largest(String name, @Descending long amount) {}

  record Backwards(@Descending String name, long amount) {}

  record Positive(String name, long amount) {
    Positive {
      amount = Math.abs(amount);
    }
  }

  record Shop() implements Function<Sale, String> {
    @Override
    public String apply(Sale sale) {
      return sale.shop;
    }
  }

  record Net() implements ToLongFunction<Sale> {
    @Override
    public long applyAsLong(Sale sale) {
      return sale.net;
    }
  }

  record ToLine() implements Function<Sale, Line> {
    @Override
    public Line apply(Sale sale) {
      return new Line(sale.shop, sale.net);
    }
  }

  @Test
  void theValueIsFoundWhereTheTableHasIt() {
    assertThat(summedIn(sales, Sale.class)).contains(List.of(2));
    assertThat(summedAfter(new ToLine(), Line.class)).contains(List.of(1));
  }

  @Test
  void theTableMustHaveOneRowForEachOfTheSameRows() {
    Node<Line> none = new Node.FlatMap<Sale, Line>("none", sales, (sale, out) -> {});
    Node<Sale> others = new Node.Union<>(List.of(sales, sales));
    var ofOthers = new Node.FlatMap<Sale, Line>("map", others, new Node.OneToOne<>(new ToLine()));

    assertThat(summedIn(none, Line.class)).isEmpty();
    assertThat(summedIn(others, Sale.class)).isEmpty();
    assertThat(summedIn(ofOthers, Line.class)).isEmpty();
  }

  @Test
  void anotherFieldOfTheSameTypeDoesNotServe() {
    class OfGross implements Function<Sale, Line> {
      @Override
      public Line apply(Sale sale) {
        return new Line(sale.shop, sale.gross);
      }
    }
    class ByItem implements Function<Sale, Sale> {
      @Override
      public Sale apply(Sale sale) {
        return new Sale(sale.item, sale.shop, sale.net, sale.gross);
      }
    }

    assertThat(summedAfter(new OfGross(), Line.class)).isEmpty();
    assertThat(summedAfter(new ByItem(), Sale.class)).isEmpty();
  }

  @Test
  void norDoesAFieldThatIsSavedAsOtherBytes() {
    class ToLargest implements Function<Sale, Largest> {
      @Override
      public Largest apply(Sale sale) {
        return new Largest(sale.shop, sale.net);
      }
    }
    class ToBackwards implements Function<Sale, Backwards> {
      @Override
      public Backwards apply(Sale sale) {
        return new Backwards(sale.shop, sale.net);
      }
    }
    class ToPositive implements Function<Sale, Positive> {
      @Override
      public Positive apply(Sale sale) {
        return new Positive(sale.shop, sale.net);
      }
    }

    assertThat(summedAfter(new ToLargest(), Largest.class)).isEmpty();
    assertThat(summedAfter(new ToBackwards(), Backwards.class)).isEmpty();
    assertThat(summedAfter(new ToPositive(), Positive.class)).isEmpty();
  }

  private <T> Optional<List<Integer>> summedAfter(Function<Sale, T> map, Class<T> type) {
    return summedIn(new Node.FlatMap<Sale, T>("map", sales, new Node.OneToOne<>(map)), type);
  }

  private <T> Optional<List<Integer>> summedIn(Node<T> rows, Class<T> type) {
    var byShop = new Node.Grouped<String, Sale>(sales, Codec.of(String.class), new Shop());
    var totals = new Node.Totals<>("totals", byShop, List.of(new Net()), Total.class);
    var table = new Graph.Table<>("table", rows, Codec.of(type), 1);
    return SharedSortRule.find(totals, List.of(table)).map(SharedSortRule::summed);
  }
}
