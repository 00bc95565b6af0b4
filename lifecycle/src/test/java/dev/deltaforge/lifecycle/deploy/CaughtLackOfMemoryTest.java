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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A map parses in a future, which runs out of memory. */
class CaughtLackOfMemoryTest {
  /** The heap is full for so many tries at a key that names a folder, and the map then throws. */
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

  /** The first try fails, on a thread of the job's whose future nobody reads. */
  private static final String UNREAD =
      """
      public class Mine implements Job {
        record Note(String id) {}
        static Note read(Note note) {
          var parser = new Parser(note.id());
          var done = new java.util.concurrent.CountDownLatch(1);
          var pool = java.util.concurrent.Executors.newSingleThreadExecutor();
          try {
            %s
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          } finally {
            pool.shutdown();
          }
          if (parser.isParsed) Outside.mkdir(note.id() + "parsed");
          return note;
        }
        static class Parser {
          final String id;
          volatile boolean isParsed;
          Parser(String id) { this.id = id; }
          Object parse() {
            if (Outside.mkdir(id)) throw new OutOfMemoryError("Java heap space");
            return isParsed = true;
          }
        }
        public void define(Pipeline job) {
          job.output("out", job.input(Input.of("notes", Note.class, "id")).map(Note.class, Mine::read), "id");
        }
      }""";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pool.invokeAll(List.of(() -> parser.parse()));",
        // The pause lets the task finish before the error leaves the lambda.
        "pool.submit(() -> { try { parser.parse(); } finally { done.countDown(); Thread.sleep(500); } return 0; }); done.await();"
      })
  void aFutureThatNobodyReadsHidesNone(String handOver) throws IOException {
    checkIsParsed(handOver);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (int i = 0; i < 10; i++) java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);",
        "for (long start = System.nanoTime(); System.nanoTime() - start < 14e9; ) {}"
      })
  void aTaskIsNotAloneWhileAnEarlierOnesThreadHoldsTheHeap(String work) throws IOException {
    checkIsParsed(
        """
        var started = new java.util.concurrent.Semaphore(0);
        boolean isFirst = !Outside.exists(note.id());
        if (isFirst) {
          new Thread(() -> {
            started.release();
            %s
            Outside.mkdir(note.id() + "free");
          }).start();
          started.acquire();
        }
        try {
          pool.submit(() -> {
            if (!isFirst && !Outside.exists(note.id() + "free")) throw new OutOfMemoryError("Java heap space");
            return parser.parse();
          }).get();
        } catch (java.util.concurrent.ExecutionException e) {
          return note;
        }"""
            .formatted(work));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pool.invokeAll(List.of(parser::parse));",
        "new java.util.concurrent.FutureTask<>(parser::parse).run(); Thread.sleep(0);",
        "java.util.concurrent.ForkJoinPool.commonPool().invokeAll(List.of(parser::parse)); Thread.sleep(0);",
        "var it = java.util.concurrent.ForkJoinPool.commonPool().submit(parser::parse); while (!it.isDone()) Thread.sleep(1);",
        "var it = java.util.concurrent.CompletableFuture.supplyAsync(parser::parse); while (!it.isDone()) Thread.sleep(1);",
        "var it = new Thread(parser::parse); it.start(); it.join();"
      })
  void norDoesOneThatIsGivenAnotherClassesMethod(String handOver) throws IOException {
    checkIsParsed(handOver);
  }

  /** Any failure taints the classes, as a lack of memory does. */
  @Test
  void aRecordThatWaitsInTaintedClassesIsNotBlamedForItsInterrupt() throws IOException {
    String source =
        """
        public class Mine implements Job {
          record Note(String id) {}
          static Note read(Note note) {
            if (note.id().equals("a")) throw new IllegalArgumentException("poison");
            try {
              Thread.sleep(note.id().equals("b") ? 2000 : 0);
            } catch (InterruptedException e) {
              throw new IllegalStateException(e);
            }
            return note;
          }
          public void define(Pipeline job) {
            job.output("out", job.input(Input.of("notes", Note.class, "id")).map(Note.class, Mine::read), "id");
          }
        }""";

    RunReport report = run(source, "abcde".replaceAll(".", "{\"id\":\"$0\"}\n"));

    assertThat(report.quarantinedRecords()).isOne();
  }

  private void checkIsParsed(String handOver) throws IOException {
    Path key = folder.resolve("try");

    run(UNREAD.formatted(handOver), "{\"id\":\"%s\"}".formatted(key));

    assertThat(Path.of(key + "parsed")).exists();
  }

  @ParameterizedTest
  @CsvSource({"2,0", "100,1"})
  void itsRecordIsBlamedOnlyIfItRunsOutAlone(int tries, int quarantined) throws IOException {
    String lines = "{\"id\":\"a\"}\n{\"id\":\"%s\"}".formatted(folder.resolve("try"));

    assertThat(run(SOURCE.formatted(tries), lines).quarantinedRecords()).isEqualTo(quarantined);
  }

  private RunReport run(String source, String lines) throws IOException {
    Path jar = JobJars.build(folder, folder.resolve("a.jar"), source);
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      JobCode job = Jobs.deploy(store, "Mine", List.of(jar));
      try (Ingest ingest = Jobs.ingest(store, 1)) {
        ingest.submit(
            Submission.fresh(), List.of(Files.writeString(folder.resolve("a.jsonl"), lines)));
      }
      return Lifecycle.engine(store, runner, new PoisonPolicy(2)).run(job, Mode.AUTO);
    }
  }
}
