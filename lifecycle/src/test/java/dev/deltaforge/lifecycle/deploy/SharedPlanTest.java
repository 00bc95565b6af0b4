package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A loaded job is planned once, unless something that its plan depends on changes. */
class SharedPlanTest {
  private static final String SOURCE =
      """
      import dev.deltaforge.api.*;
      import dev.deltaforge.api.costly.*;
      import dev.deltaforge.api.input.*;

      public class Mine implements Job {
        record Row(String id) {}

        public void define(Pipeline job) {
          var map = CostlyMap.of("ask", String.class, String.class, text -> text).version("1");
          Rows<Row> rows = job.input(Input.of("rows", Row.class, "id"));
          job.output("answers", rows.costlyMap(map, Row::id, Row.class, (row, a) -> new Row(a)), "id");
        }
      }""";

  record Memo(long id) {}

  private CandidateJob job;
  private Graph graph;

  @BeforeEach
  void load(@TempDir Path folder) throws IOException {
    Path jar = JobJars.build(folder, folder.resolve("mine.jar"), SOURCE);
    job = new CandidateJob(JobOrigin.of("Mine", JobSpec.of(List.of(jar), Map.of())));
    graph = job.graph();
  }

  /** An executor makes a new graph for each task, with the inputs that the driver borrows. */
  @Test
  void tasksShareOnePlan() {
    assertThat(Plan.of(graph.borrowing(List.of()))).isSameAs(Plan.of(graph));
  }

  @Test
  void borrowingAnInputGivesAnotherPlan() {
    Graph borrowing = graph.borrowing(List.of(InputLayout.of(Input.of("memos", Memo.class, "id"))));

    assertThat(Plan.of(graph).steps()).noneMatch(PlannedStep::isBorrowed);
    assertThat(Plan.of(borrowing).steps()).anyMatch(PlannedStep::isBorrowed);
    assertThat(Plan.of(graph).steps()).noneMatch(PlannedStep::isBorrowed);
  }

  @Test
  void bindingACostlyMapToOtherAnswersGivesAnotherPlan() {
    Plan.of(graph);

    String key = CostlyVersions.keyOf(CostlyVersions.mapsOf(graph).get(0));
    job.bind(new JobBinding("", Map.of(key, "00000000000000aa"), Map.of()));

    assertThat(Plan.of(graph).planNodes())
        .anyMatch(it -> it.operator().sets().contains(AnswerSets.of("ask", "00000000000000aa")));
  }
}
