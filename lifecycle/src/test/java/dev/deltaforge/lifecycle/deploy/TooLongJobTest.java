package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TooLongJobTest {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Item(long id, long code) {}
        public void define(Pipeline job) {
          Rows<Item> items = job.input(Input.of("items", Item.class, "id"));
          for (int i = job.parameters().integer("steps", 0); i > 0; i--) {
            items = items.groupBy(Long.class, Item::id)
                .reduce("least " + i, Reducers.min(Long.class, Item::code)).map(Item.class, Item::new);
          }
          var edges = items.groupBy(Long.class, Item::id);
          Keyed<Long, Long> least = edges.reduce("least", Reducers.min(Long.class, Item::code));
          for (int i = job.parameters().integer("loops"); i > 0; i--) {
            least = least.iterate("loop " + i, Long.class)
                .start((id, code) -> code)
                .send(edges, Item::code, (code, item) -> code)
                .gather(Reducers.min(Long.class, code -> code))
                .update((id, code, gathered) -> gathered.orElse(code))
                .rounds(Loop.MOST_ROUNDS);
          }
          job.output("items", least.map(Item.class, Item::new), "id");
        }
      }""";

  @Test
  void aJobOfTooManyStagesIsRefusedBeforeItHasAStore(@TempDir Path folder) throws IOException {
    List<Path> jar = List.of(JobJars.build(folder, folder.resolve("mine.jar"), SOURCE));

    new Deployer("Mine", JobSpec.of(jar, Map.of("loops", "4")));
    assertThatThrownBy(() -> new Deployer("Mine", JobSpec.of(jar, Map.of("loops", "5"))))
        .hasMessageContaining("4096 stages");
  }

  @Test
  void soIsTooLongAChainOfSteps(@TempDir Path folder) throws IOException {
    List<Path> jar = List.of(JobJars.build(folder, folder.resolve("mine.jar"), SOURCE));

    new Deployer("Mine", JobSpec.of(jar, Map.of("loops", "0", "steps", "300")));
    assertThatThrownBy(
            () -> new Deployer("Mine", JobSpec.of(jar, Map.of("loops", "0", "steps", "2080"))))
        .hasMessageContaining("750 steps");
  }
}
