package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same jars are deployed again. */
class RedeployTest {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Word(String word, long count) {}
        public void define(Pipeline job) {
          String prefix = job.parameters().string("prefix");
          job.output("words", job.input(Input.of("notes", Note.class, "id"))
              .groupBy(String.class, note -> prefix + "-" + note.text())
              .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
        }
      }""";

  @TempDir Path folder;
  private WordStore words;
  private Store store;
  private Path jar;

  @BeforeEach
  void build() throws IOException {
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
    words = new WordStore(store);
    jar = JobJars.build(folder, folder.resolve("mine.jar"), SOURCE);
    deployer("old").deployTo(store);
    words.tick();
  }

  @AfterEach
  void close() {
    words.close();
  }

  @Test
  void anUnchangedJobIsLiveAtOnce() {
    assertThat(deployer("old").preview(store).change()).isEmpty();

    deployer("old").deployTo(store);

    assertThat(words.run().mode()).isEqualTo(Mode.NONE);
  }

  @Test
  void aBuildGoesOnOnlyIfTheJobThatIsDeployedMeanwhileIsTheSame() {
    deployer("new").deployTo(store);
    assertThat(words.build(() -> deployer("new").deployTo(store))).isPresent();

    deployer("newer").deployTo(store);
    assertThat(words.build(() -> deployer("newest").deployTo(store))).isEmpty();

    words.run();
    assertThat(words.words()).contains("newest-fox");
  }

  @Test
  void anEngineWithoutPhasesMakesAFullRunOfAChangedJob() {
    RunReport run = words.publishWithoutPhases(deployer("new").deployTo(store));

    assertThat(run.mode()).isEqualTo(Mode.FULL);
    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":1}]");
  }

  private Deployer deployer(String prefix) {
    return new Deployer("Mine", JobSpec.of(List.of(jar), Map.of("prefix", prefix)));
  }
}
