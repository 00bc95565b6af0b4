package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Code that never returns, where no budget of CPU time applies, still ends its run. */
@Tag("long")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StuckTaskIT {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id, String text) {}
        static volatile long turns;

        static class Table {
          static { new java.util.concurrent.CompletableFuture<>().join(); }
        }

        static Note read(Note note) {
          try {
            if (note.text().equals("initializes")) new Table();
            if (note.text().equals("waits")) new java.util.concurrent.CompletableFuture<>().join();
            if (note.text().equals("reads")) Outside.start("cat").getInputStream().read();
            return note;
          } catch (java.io.IOException e) { throw new IllegalStateException(e); }
        }

        public void define(Pipeline job) {
          job.output("out", job.input(Input.of("notes", Note.class, "id")).map(Note.class, Mine::read)
              .groupBy(String.class, Note::id).reduceWhole("each", Note.class, (id, notes, out) -> {
                for (Note note : notes) {
                  while (note.text().equals("loops")) turns++;
                  out.accept(note);
                }
              }), "id");
        }
      }""";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"waits, map notes", "reads, map notes", "loops, each", "initializes, map notes"})
  void theRunFailsWithItsKeyAndTheNextOneHasAThread(String text, String step) throws IOException {
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      Jobs.deploy(store, "Mine", List.of(JobJars.build(folder, folder.resolve("a.jar"), SOURCE)));
      Engine engine = Lifecycle.engine(store, runner.withRecordBudget(Duration.ofSeconds(1)));
      submit(store, text);

      // To wait for a service is no fault of the record's, so nothing may quarantine it unasked.
      assertThatThrownBy(() -> engine.run(Jobs.current(store), Mode.AUTO))
          .isNotInstanceOf(PoisonRecordException.class)
          .hasMessageContaining("stuck in step '%s', at key culprit", step);

      submit(store, "fixed");
      engine.run(Jobs.current(store), Mode.AUTO);
      assertThat(store.head().table("out").digest().rows()).isEqualTo(1);
    }
  }

  private void submit(Store store, String text) throws IOException {
    String line = "{\"id\": \"culprit\", \"text\": \"%s\"}".formatted(text);
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.submit(
          Submission.fresh(), List.of(Files.writeString(folder.resolve("a.jsonl"), line)));
    }
  }
}
