package dev.deltaforge.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistake in a job fails while it is being declared, and is named. */
class PipelineTest {
  record Sale(String shop, long number, long cents) {}

  record Stamped(String id, List<LocalTime> times) {}

  record Tree(String id, List<Tree> children) {}

  private static final Input<Sale> SALES = Input.of("sales", Sale.class, "shop", "number");

  @Test
  void inputAndTableMayShareAName() {
    Graph graph = Pipeline.graphOf(job -> job.output("sales", job.input(SALES), "shop"));

    assertThat(graph.inputs()).containsExactly(SALES);
    assertThat(graph.tables()).extracting(Graph.Table::keyFields).containsExactly(1);
  }

  @Test
  void aFieldIsNeverTakenForTheDeleteMarker() {
    record Post(long id, boolean deleted) {}

    assertRefused(
        job -> job.input(Input.of("posts", Post.class, "id")), "'deleted'", "deletedWhen");
  }

  @Test
  void twoFieldsCannotShareAName() {
    record Twice(long id, @Named("id") long cents) {}
    record Outer(long id, List<Twice> parts) {}

    assertRefused(job -> job.input(Input.of("i", Twice.class, "id")), "input 'i'", "'id'");
    assertRefused(
        job -> job.output("t", job.input(SALES).map(Outer.class, sale -> null)),
        "table 't'",
        "'id'");
  }

  @Test
  void aTableCannotShowAnOptionalInAnOptional() {
    record Nested(long id, Optional<Optional<String>> email) {}
    record Partner(Optional<String> email) {}
    record Apart(long id, Optional<Partner> partner) {}

    assertRefused(
        job -> job.output("t", job.input(SALES).map(Nested.class, sale -> null)),
        "'email'",
        "record");
    Pipeline.graphOf(job -> job.output("t", job.input(SALES).map(Apart.class, sale -> null)));
  }

  @Test
  void jobNeedsATable() {
    assertRefused(job -> job.input(SALES), "no output table");
  }

  @Test
  void nameIsDeclaredOnce() {
    assertRefused(job -> job.input(SALES).union(job.input(SALES)), "input 'sales'", "twice");
    assertRefused(
        job -> {
          Rows<Sale> sales = job.input(SALES);
          job.output("copy", sales, "shop");
          job.output("copy", sales, "shop");
        },
        "table 'copy'",
        "twice");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1st", "two words", "../up", "café"})
  void nameMustSuitAFolderAndAUrl(String name) {
    assertRefused(job -> job.output(name, job.input(SALES), "shop"), "table '" + name + "'");
    assertRefused(job -> job.input(Input.of(name, Sale.class, "shop")), "input '" + name + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"number", "shopp", "number shop", "shop number cents more"})
  void keyMustBeTheFirstFields(String fields) {
    String[] key = fields.split(" ");

    assertRefused(
        job -> job.output("t", job.input(SALES), key), "table t", "[shop, number, cents]");
    assertRefused(job -> Input.of("i", Sale.class, key), "input i", "[shop, number, cents]");
  }

  @Test
  void anInputNeedsAKeyAndATableAField() {
    record Nothing() {}

    assertRefused(job -> Input.of("i", Sale.class), "The key []");
    assertRefused(
        job -> job.output("t", job.input(SALES).map(Nothing.class, sale -> new Nothing())),
        "'t' has no fields");
  }

  @Test
  void anAggregatesRecordMustFitItsKeyAndReducers() {
    record Stats(String shop, long sales, int cents) {}
    Reducer<Sale, Long> count = Reducers.count();

    assertRefused(job -> byShop(job).aggregate("stats", Stats.class), "'stats' has no reducers");
    assertRefused(
        job -> byShop(job).aggregate("stats", Stats.class, count), "'stats'", "each reducer (1)");
    assertRefused(
        job ->
            job.input(SALES)
                .groupBy(Long.class, Sale::number)
                .aggregate("stats", Stats.class, count, count),
        "fields of the key (1)");
    assertRefused(
        job -> byShop(job).aggregate("stats", Stats.class, count, Reducers.sum(Sale::cents)),
        "Stats.cents",
        "reducer 2, which is LONG");
  }

  private static Groups<String, Sale> byShop(Pipeline job) {
    return job.input(SALES).groupBy(String.class, Sale::shop);
  }

  @Test
  void typeThatCannotBeSavedIsNamedWithItsField() {
    assertRefused(
        job -> Input.of("i", Stamped.class, "id"), "Stamped.times", "java.time.LocalTime");
    assertRefused(job -> Input.of("i", Tree.class, "id"), "Tree.children", "contains itself");
    assertRefused(job -> job.input(SALES).groupBy(Map.class, sale -> Map.of()), "java.util.Map");
  }

  @Test
  void stepsRefuseArgumentsThatMeanNothing() {
    assertRefused(
        job ->
            job.input(SALES)
                .groupBy(String.class, Sale::shop)
                .reduce("best", Reducers.top(0, Long.class, Sale::cents)),
        "'best' needs a positive limit");
    assertRefused(job -> Keyed.zip("all", List.of(), Sale.class, (k, v) -> null), "zip 'all'");
  }

  private static void assertRefused(Job job, String... words) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Pipeline.graphOf(job))
        .withMessageContainingAll(words);
  }
}
