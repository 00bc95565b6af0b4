package dev.deltaforge.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class JobCheckTest {
  record Sale(int id, String shop, double amount) {}

  record Total(String shop, double amount) {}

  private static final Input<Sale> SALES = Input.of("sales", Sale.class, "id");

  @Test
  void soundJobPasses() {
    JobCheck.of(totals(SALES, Reducers.exactSum(Sale::amount))).run();
  }

  @Test
  void anotherDeleteMarkerLeavesDeletedAsAnOrdinaryField() {
    record Post(int id, boolean deleted) {}
    Input<Post> posts = Input.of("posts", Post.class, "id").deletedWhen("purged");

    JobCheck.of(pipeline -> pipeline.output("posts", pipeline.input(posts), "id")).run();
  }

  @Test
  void floatSumIsCaught() {
    Job job =
        totals(SALES, Reducers.invertible(Double.class, Sale::amount, 0.0, Double::sum, x -> -x));

    assertCaught(JobCheck.of(job), "Floating-point addition rounds", 4);
  }

  @Test
  void mergeThatIsNotCommutativeIsCaught() {
    Job job = totals(SALES, Reducers.merging(Double.class, Sale::amount, (a, b) -> b));

    assertCaught(JobCheck.of(job), "Table 'totals' differs from a rerun", 2);
  }

  @Test
  void mapperThatIsNotDeterministicIsCaught() {
    AtomicLong clock = new AtomicLong();
    Job job =
        pipeline ->
            pipeline.output(
                "stamped",
                pipeline.input(SALES).map(Total.class, s -> new Total("", clock.incrementAndGet())),
                "shop");

    assertCaught(JobCheck.of(job), "Sale[id=0, shop=, amount=0.0]", 1);
  }

  @Test
  void recordThatMakesTheJobThrowIsShown() {
    Job job = totals(SALES, Reducers.exactSum(sale -> 10 / sale.shop().length()));

    assertCaught(JobCheck.of(job), "ArithmeticException", 1);
  }

  @Test
  void inputThatRefusesDrawnRecordsNeedsAGenerator() {
    Input<Sale> strict =
        SALES.checkingRecords(
            sale -> Optional.of("no shop").filter(problem -> !sale.shop().startsWith("shop-")));
    JobCheck check = JobCheck.of(totals(strict, Reducers.exactSum(Sale::amount))).trials(2);

    assertThatThrownBy(check::run).hasMessageContainingAll("Sale", "generator");
    check.generating(Sale.class, r -> new Sale(r.nextInt(), "shop-" + r.nextInt(3), 0.1)).run();
  }

  private static void assertCaught(JobCheck check, String words, int mostChanges) {
    Throwable failure = catchThrowable(check::run);

    assertThat(failure).isInstanceOf(AssertionError.class).hasMessageContaining(words);
    assertThat(failure.getMessage().lines().filter(line -> line.contains(" sales Sale[")))
        .as(failure.getMessage())
        .hasSizeBetween(1, mostChanges);
  }

  private static Job totals(Input<Sale> sales, Reducer<Sale, Double> reducer) {
    return pipeline ->
        pipeline.output(
            "totals",
            pipeline
                .input(sales)
                .groupBy(String.class, Sale::shop)
                .reduce("total", reducer)
                .map(Total.class, Total::new),
            "shop");
  }
}
