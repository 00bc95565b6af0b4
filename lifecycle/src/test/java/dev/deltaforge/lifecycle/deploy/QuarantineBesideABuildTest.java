package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QuarantineBesideABuildTest {
  /** A poison record makes the folder that it names, and fails once that has a folder "go". */
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id) {}
        static Note read(Note note) {
          if (note.id().length() == 1) return note;
          Outside.mkdir(note.id());
          while (!Outside.exists(note.id() + "/go")) java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
          throw new IllegalStateException();
        }
        public void define(Pipeline job) {
          for (String name : job.parameters().string("inputs").split(" "))
            job.output(name, job.input(Input.of(name, Note.class, "id")).map(Note.class, Mine::read), "id");
        }
      }""";

  @TempDir Path folder;

  @Test
  void aRunTakesInABatchForTheNewJobsInputThatCameBeforeItsQuarantine() throws IOException {
    List<Path> jars = List.of(JobJars.build(folder, folder.resolve("a.jar"), SOURCE));
    Path poison = folder.resolve("poison");
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      JobCode live = Jobs.deploy(store, "Mine", jars, Map.of("inputs", "old"));
      Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(1));
      submit(store, "old", "a");
      engine.run(live, Mode.AUTO);
      Jobs.deploy(store, "Mine", jars, Map.of("inputs", "old new"));
      submit(store, "old", poison);

      var run = CompletableFuture.supplyAsync(() -> engine.run(live, Mode.AUTO));
      while (!Files.exists(poison) && !run.isDone()) {
        LockSupport.parkNanos(1_000_000);
      }
      submit(store, "new", "b");
      Files.createDirectory(poison.resolve("go"));

      assertThat(run.join().inputVersion()).isEqualTo(4);
      assertThat(run.join().quarantinedRecords()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPendingRecordThatIsPoisonToBothJobsDoesNotFailTheDeployment(boolean hasVersion)
      throws IOException {
    List<Path> jars = List.of(JobJars.build(folder, folder.resolve("a.jar"), SOURCE));
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(1));
      var command = new DeploymentRunner(store, engine, runner, runner, store::hasLivingBranch);
      Jobs.deploy(store, "Mine", jars, Map.of("inputs", "old"));
      submit(store, "old", "a");
      if (hasVersion) {
        command.runOnce(Mode.AUTO, Progress.IGNORED);
      }
      JobCode next = Jobs.deploy(store, "Mine", jars, Map.of("inputs", "old new"));
      submit(store, "old", Files.createDirectories(folder.resolve("poison/go")).getParent());

      RunReport cutover = command.runOnce(Mode.AUTO, Progress.IGNORED);
      RunReport idle = command.runOnce(Mode.AUTO, Progress.IGNORED);

      assertThat(store.head().job()).isEqualTo(next.identity());
      assertThat(cutover.mode()).isNotEqualTo(Mode.NONE);
      assertThat(idle.mode()).isEqualTo(Mode.NONE);
      for (RunReport report : List.of(cutover, idle)) {
        assertThat(report.records()).isEqualTo(1);
        assertThat(report.quarantinedRecords()).isEqualTo(1);
      }
    }
  }

  /** Without a version the build takes the pending batches, and with one the old job goes first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOutageOfTheOldJobsRunFailsNoDeployment(boolean hasVersion) throws IOException {
    List<Path> jars = List.of(JobJars.build(folder, folder.resolve("a.jar"), SOURCE));
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(1));
      var command = new DeploymentRunner(store, engine, runner, runner, store::hasLivingBranch);
      Jobs.deploy(store, "Mine", jars, Map.of("inputs", "old"));
      submit(store, "old", "a");
      if (hasVersion) {
        command.runOnce(Mode.AUTO, Progress.IGNORED);
      }
      JobCode next = Jobs.deploy(store, "Mine", jars, Map.of("inputs", "old new"));
      submit(store, "old", Files.createDirectories(folder.resolve("poison/go")).getParent());
      var outage = new DeltaForgeException(ErrorCode.UNAVAILABLE, "The cluster is away.");
      Runnable fails =
          () -> {
            throw outage;
          };
      Engine away =
          Lifecycle.engine(store, new Interrupted(runner, fails, fails), new PoisonPolicy(1));

      Throwable failure =
          catchThrowable(
              () ->
                  new DeploymentRunner(store, away, runner, runner, store::hasLivingBranch)
                      .runOnce(Mode.AUTO, Progress.IGNORED));
      RunReport later = command.runOnce(Mode.AUTO, Progress.IGNORED);

      assertThat(store.head().job()).isEqualTo(next.identity());
      assertThat(failure).hasMessageContaining(outage.getMessage());
      assertThat(later.records()).isEqualTo(1);
      assertThat(later.quarantinedRecords()).isEqualTo(1);
    }
  }

  @Test
  void afterAnUpgradeANewJobDoesNotGoLiveByQuarantiningWhatTheOldOneReads() throws IOException {
    String lenient = SOURCE.replace("length() == 1", "length() > 0");
    List<Path> old = List.of(JobJars.build(folder, folder.resolve("old.jar"), lenient));
    List<Path> next = List.of(JobJars.build(folder, folder.resolve("next.jar"), SOURCE));
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(1));
      JobCode live = Jobs.deploy(store, "Mine", old, Map.of("inputs", "old"));
      var command = new DeploymentRunner(store, engine, runner, runner, store::hasLivingBranch);
      submit(store, "old", "a");
      command.runOnce(Mode.AUTO, Progress.IGNORED);
      String onOlderJava = live.identity().replaceFirst(" java\\d+", " java11");
      engine.run(
          new JobCode(
              onOlderJava,
              live.graph(),
              live.className(),
              live.jars(),
              PlanFingerprint.NONE,
              Map.of()),
          Mode.AUTO);
      Jobs.deploy(store, "Mine", next, Map.of("inputs", "old"));
      submit(store, "old", Files.createDirectories(folder.resolve("poison/go")).getParent());

      Throwable failure = catchThrowable(() -> command.runOnce(Mode.AUTO, Progress.IGNORED));

      assertThat(Engine.idleAt(store.head()).records()).isEqualTo(2);
      assertThat(store.head().job()).isEqualTo(live.identity());
      assertThat(failure).hasMessageContaining("IllegalStateException");
    }
  }

  private void submit(Store store, String input, Object id) throws IOException {
    Path batch = Files.writeString(folder.resolve("a.jsonl"), "{\"id\": \"" + id + "\"}");
    Submission fresh = Submission.fresh();
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.submit(new Submission(fresh.id(), Optional.of(input), fresh.kind()), List.of(batch));
    }
  }
}
