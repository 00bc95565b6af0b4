package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.TableWriter;
import dev.deltaforge.engine.operator.input.Mapper;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.plan.RuleNote;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.testkit.JobDriver;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** What {@code explain} says of the planner's rules. */
class PlanRulesTest {

  record Use(long id, String domain, String term) {}

  record Term(String domain, String term) {}

  record TermCount(String domain, String term, long count) {}

  record Most(String domain, long count) {}

  /** Counts the terms of each domain, and finds each domain's highest count. */
  private static Job terms(boolean published, UnaryOperator<Rows<TermCount>> between) {
    return pipeline -> {
      Rows<TermCount> counts =
          uses(pipeline)
              .groupBy(Term.class, use -> new Term(use.domain, use.term))
              .totals("100% of terms", TermCount.class);
      if (published) {
        pipeline.output("terms", counts, "domain", "term");
      }
      Rows<Most> most =
          between
              .apply(counts)
              .groupBy(String.class, TermCount::domain)
              .reduce("most", Reducers.max(Long.class, TermCount::count))
              .map(Most.class, Most::new);
      pipeline.output("most", most, "domain");
    };
  }

  private static Rows<Use> uses(Pipeline pipeline) {
    return pipeline.input(Input.of("uses", Use.class, "id"));
  }

  @Test
  void eachStepHasItsStrategyAndThenItsOptimizations() {
    List<Explanation.Rule> rules = explain(terms(true, rows -> rows));

    assertThat(rules)
        .allMatch(Explanation.Rule::applied)
        .extracting(rule -> rule.step() + ": " + rule.name())
        .containsExactly(
            "map uses: change detection",
            "100% of terms: totals as table",
            "100% of terms: totals as table",
            "most: ordered reducer",
            "most: skew path",
            "most: top-k pushdown",
            "table most: table",
            "table most: run in sender's task");
    assertThat(rules.get(5).reason())
        .startsWith("'100% of terms' is published and stored by its first field, 'domain'.");
  }

  @Test
  void totalsThatAreNotPublishedAreNeitherATableNorPushedInto() {
    assertThat(skipped(terms(false, rows -> rows)))
        .satisfiesExactly(
            rule ->
                assertThat(rule).startsWith("totals as table: '100% of terms' is not published"),
            rule ->
                assertThat(rule).startsWith("top-k pushdown: 'most'").contains("not published"));
  }

  @Test
  void aFilterInFrontOfATopKPreventsThePushdown() {
    assertThat(skipped(terms(true, rows -> rows.filter(row -> row.count > 1))))
        .singleElement()
        .asString()
        .startsWith("top-k pushdown: 'most'")
        .contains("a filter stands between it and '100% of terms'");
  }

  @Test
  void aWholeGroupHasNoSkewPathAndATableWithTwoSendersIsShuffled() {
    Job job =
        pipeline -> {
          Rows<Use> uses = uses(pipeline);
          Rows<Use> whole =
              uses.groupBy(String.class, Use::domain)
                  .reduceWhole("whole", Use.class, (domain, group, out) -> group.forEach(out));
          pipeline.output("both", whole.union(uses), "id");
        };

    assertThat(skipped(job))
        .satisfiesExactly(
            rule -> assertThat(rule).startsWith("skew path: 'whole' needs all of a key's values"),
            rule ->
                assertThat(rule)
                    .startsWith(
                        "run in sender's task: 'table both' is fed by 'map uses' and 'whole'."));
  }

  @Test
  void theRulesOfAnyJobAgreeWithItsOperators() {
    Set<String> seen = new HashSet<>();
    for (long seed = -100; seed < 200; seed++) {
      Plan plan = randomPlan(seed);
      for (PlannedStep step : plan.steps()) {
        List<String> applied =
            step.notes().stream().filter(RuleNote::applied).map(RuleNote::rule).toList();
        seen.addAll(applied);
        assertThat(applied).isNotEmpty();
        assertThat(step.main().operator().label()).contains(step.name());
        assertThat(step.notes()).allSatisfy(note -> assertThat(note.reason()).endsWith("."));
        assertThat(applied.contains("top-k pushdown")).isEqualTo(hasCutoffs(plan, step));
        assertThat(applied.contains("run in sender's task") || applied.contains("shared sort"))
            .isEqualTo(!step.isInput() && sharesATaskWithASender(plan, step.main()));
        if (step.main().operator() instanceof TableWriter writer) {
          assertThat(writer.looksUp())
              .isEqualTo(
                  plan.planNodes().stream()
                      .filter(it -> it.sendsTo().contains(step.main().channel()))
                      .anyMatch(it -> !(it.operator() instanceof Mapper)));
        }
      }
    }
    assertThat(seen)
        .containsExactlyInAnyOrder(
            "change detection",
            "costly map",
            "invertible reducer",
            "ordered reducer",
            "mergeable reducer",
            "arbitrary reducer",
            "totals as table",
            "totals",
            "join with skew buckets",
            "semi join with skew buckets",
            "zip",
            "table",
            "skew path",
            "top-k pushdown",
            "shared sort",
            "checked retractions",
            "run in sender's task");
  }

  /**
   * The tasks of a deployed job share one plan, but those of most tests do not. So no other test
   * would notice a buffer in an operator or in a route.
   */
  @Test
  void aPlanHoldsNothingThatATaskCouldChange() throws IllegalAccessException {
    for (long seed = -100; seed < 200; seed++) {
      for (Plan.PlanNode planNode : randomPlan(seed).planNodes()) {
        assertImmutable(planNode.operator(), planNode.operator().name());
      }
    }
  }

  /** Follows the engine's objects, and what its lambdas capture, as far as the job's own. */
  private static void assertImmutable(Object value, String path) throws IllegalAccessException {
    String type = value.getClass().getName();
    if (value instanceof Optional<?> optional) {
      assertImmutable(optional.stream().toList(), path);
    } else if (value instanceof Collection<?> items) {
      // A flow is filled while the job is planned, and only read afterwards.
      assertThat(
              type.contains("Immutable")
                  || type.contains("Unmodifiable")
                  || path.matches(".* Flow\\.\\w+"))
          .as(path)
          .isTrue();
      for (Object item : items) {
        assertImmutable(item, path);
      }
    } else if (type.startsWith("dev.deltaforge.engine.")) {
      for (Field field : value.getClass().getDeclaredFields()) {
        String name = value.getClass().getSimpleName() + "." + field.getName();
        if (!Modifier.isStatic(field.getModifiers())
            && !name.matches("Flow.(servesTopKFilters|carriesAttempts)")) {
          assertThat(Modifier.isFinal(field.getModifiers())).as(name).isTrue();
          field.setAccessible(true);
          assertImmutable(field.get(value), path + " " + name);
        }
      }
    } else if (type.startsWith("dev.deltaforge.")) {
      assertThat(value).as(path).isNotInstanceOfAny(RowWriter.class, RowReader.class);
    } else {
      assertThat(value)
          .as(path)
          .isInstanceOfAny(String.class, Integer.class, Long.class, Boolean.class);
    }
  }

  private static Plan randomPlan(long seed) {
    Job job =
        seed == 0
            ? new Scoring(Scoring.mapOf(new NondeterministicService()))
            : new RandomTotals(seed);
    return Plan.of(Pipeline.graphOf(job));
  }

  private static boolean hasCutoffs(Plan plan, PlannedStep step) {
    String cutoffs = Operator.setOf(step.name()) + "/cutoffs";
    return plan.planNodes().stream().anyMatch(it -> it.operator().sets().contains(cutoffs));
  }

  private static boolean sharesATaskWithASender(Plan plan, Plan.PlanNode planNode) {
    return plan.inStage(planNode.nearStage()).stream()
        .anyMatch(sender -> sender.sendsTo().contains(planNode.channel()));
  }

  private List<String> skipped(Job job) {
    return explain(job).stream()
        .filter(rule -> !rule.applied())
        .map(rule -> rule.name() + ": " + rule.reason())
        .toList();
  }

  private List<Explanation.Rule> explain(Job job) {
    try (JobDriver driver = JobDriver.of(job)) {
      return driver.engine().explain(driver.job()).rules();
    }
  }
}
