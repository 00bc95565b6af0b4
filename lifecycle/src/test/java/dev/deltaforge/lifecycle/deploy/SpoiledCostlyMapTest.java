package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer is saved from classes in which a call was interrupted, or has failed its run. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpoiledCostlyMapTest {
  /** The first call makes the folder that its value names, and leaves its classes spoiled. */
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id) {}
        static volatile boolean spoiled;

        static String ask(String id) {
          if (Outside.mkdir(id)) {
            spoiled = true;
            if (id.endsWith("error")) throw new AssertionError();
            if (id.endsWith("retries")) throw new IllegalStateException();
            if (id.endsWith("exception")) throw new IllegalStateException();
            Outside.mkdir(id + "/waits");
            while (!Thread.interrupted()) java.util.concurrent.locks.LockSupport.park();
          }
          if (id.endsWith("retries") && Outside.mkdir(id + "/again")) throw new IllegalStateException();
          return spoiled ? "wrong" : "right";
        }

        public void define(Pipeline job) {
          var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, Mine::ask).version("1").attempts(%d);
          job.output("right", job.input(Input.of("notes", Note.class, "id"))
              .costlyMap(map, Note::id, Note.class, (note, answer) -> new Note(answer))
              .filter(note -> note.id().equals("right")), "id");
        }
      }""";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { return fills(id); } catch (Throwable e) { return \"wrong\"; }",
        "try { return CompletableFuture.supplyAsync(() -> fills(id), Runnable::run).join(); }"
            + " catch (CompletionException e) { return \"wrong\"; }",
        "return CompletableFuture.supplyAsync(() -> fills(id), Runnable::run)"
            + ".exceptionally(e -> \"wrong\").join();",
        "class Odd extends RuntimeException { Throwable of(Throwable it) { return null; }"
            + " public Throwable getCause() { return of(this); } }"
            + " try { throw new Odd(); } catch (RuntimeException e) { return fills(id); }"
      })
  void aFallbackForALackOfMemoryIsNotSaved(String call) throws IOException {
    String source =
        SOURCE
            .formatted(1)
            .replace("Mine::ask", "Mine::tries")
            .replace(
                "static volatile",
                """
                static String fills(String id) {
                  if (Outside.mkdir(id)) throw new OutOfMemoryError("Java heap space");
                  return "right";
                }
                static String tries(String id) { %s }
                static volatile"""
                    .formatted(call.replace("Complet", "java.util.concurrent.Complet")));
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      deployAndSubmit(store, source, folder.resolve("key"));

      Lifecycle.engine(store, runner).run(Jobs.current(store), Mode.AUTO);

      assertThat(folder.resolve("key")).exists();
      assertThat(store.head().table("right").digest().rows()).isEqualTo(1);
    }
  }

  @Test
  void aDefineThatFailsOnlyForTheCallsIsNoVerdictOnTheJob() throws IOException {
    Path broken = folder.resolve("broken");
    String source =
        SOURCE
            .formatted(1)
            .replace(
                "var map",
                "if (Outside.exists(\""
                    + broken
                    + "\")) throw new IllegalStateException(); var map");
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      deployAndSubmit(store, source, folder);
      JobCode job = Jobs.current(store);
      Files.createFile(broken);

      assertThatThrownBy(() -> Lifecycle.engine(store, runner).run(job, Mode.AUTO))
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(DeploymentRunner.endsTheDeployment(e)).isFalse());
    }
  }

  private void deployAndSubmit(Store store, String source, Path key) throws IOException {
    Jobs.deploy(store, "Mine", List.of(JobJars.build(folder, folder.resolve("a.jar"), source)));
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      Path batch = Files.writeString(folder.resolve("a.jsonl"), "{\"id\": \"" + key + "\"}");
      ingest.submit(Submission.fresh(), List.of(batch));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancellation", "error", "exception", "retries"})
  void after(String end) throws IOException {
    Path key = folder.resolve(end);
    String source = SOURCE.formatted(end.equals("retries") ? 2 : 1);
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      deployAndSubmit(store, source, key);
      Cancellations cancellations = new Cancellations();
      Engine engine = Lifecycle.engine(store, cancellations.cancellable(runner));
      Runnable run =
          () -> cancellations.during("run", () -> engine.run(Jobs.current(store), Mode.AUTO));
      var cancelled =
          CompletableFuture.runAsync(
              () -> {
                if (end.equals("cancellation")) {
                  while (!Files.exists(key.resolve("waits"))) {
                    LockSupport.parkNanos(1_000_000);
                  }
                  cancellations.cancelAll();
                }
              });
      assertThatThrownBy(run::run).hasMessageContaining("stay pending");
      cancelled.join();

      run.run();

      assertThat(store.head().table("right").digest().rows()).isEqualTo(1);
    }
  }
}
