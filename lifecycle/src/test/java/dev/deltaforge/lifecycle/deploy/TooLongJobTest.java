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
          for (int i = job.parameters().integer("rounds"); i > 0; i--) {
            items = items.groupBy(Long.class, Item::id)
                .reduce("least " + i, Reducers.min(Long.class, Item::code)).map(Item.class, Item::new);
          }
          job.output("items", items, "id");
        }
      }""";

  @Test
  void aJobOfTooManyStagesIsRefusedBeforeItHasAStore(@TempDir Path folder) throws IOException {
    List<Path> jar = List.of(JobJars.build(folder, folder.resolve("mine.jar"), SOURCE));

    new Deployer("Mine", jar, Map.of("rounds", "2000"));
    assertThatThrownBy(() -> new Deployer("Mine", jar, Map.of("rounds", "2080")))
        .hasMessageContaining("4096 stages");
  }
}
