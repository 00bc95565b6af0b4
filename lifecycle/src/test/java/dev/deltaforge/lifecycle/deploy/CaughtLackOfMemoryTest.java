package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A map parses in a future, and throws an exception of its own if that runs out of memory. */
class CaughtLackOfMemoryTest {
  /** The heap is full for so many tries at a key that names a folder. */
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id) {}
        static Note parse(Note note) {
          for (int i = 0; note.id().length() > 1 && i < %d; i++)
            if (Outside.mkdir(note.id() + i)) throw new OutOfMemoryError("Java heap space");
          return note;
        }
        static Note read(Note note) {
          var future = new java.util.concurrent.FutureTask<>(() -> parse(note));
          future.run();
          try {
            return future.get();
          } catch (Exception e) {
            throw new IllegalArgumentException("cannot parse");
          }
        }
        public void define(Pipeline job) {
          job.output("out", job.input(Input.of("notes", Note.class, "id")).map(Note.class, Mine::read), "id");
        }
      }""";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"2,0", "100,1"})
  void itsRecordIsBlamedOnlyIfItRunsOutAlone(int tries, int quarantined) throws IOException {
    Path jar = JobJars.build(folder, folder.resolve("a.jar"), SOURCE.formatted(tries));
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      JobCode job = Jobs.deploy(store, "Mine", List.of(jar));
      try (Ingest ingest = Jobs.ingest(store, 1)) {
        String lines = "{\"id\":\"a\"}\n{\"id\":\"%s\"}".formatted(folder.resolve("try"));
        ingest.submit(
            Submission.fresh(), List.of(Files.writeString(folder.resolve("a.jsonl"), lines)));
      }

      RunReport report = Lifecycle.engine(store, runner, new PoisonPolicy(1)).run(job, Mode.AUTO);

      assertThat(report.quarantinedRecords()).isEqualTo(quarantined);
    }
  }
}
