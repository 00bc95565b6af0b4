package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A costly map's call may take any time, but may not stand still for ever. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentCallIT {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id) {}

        static String ask(String id) throws Exception {
          %s;
          return "answer";
        }

        public void define(Pipeline job) {
          var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, Mine::ask).version("1");
          job.output("out", job.input(Input.of("notes", Note.class, "id"))
              .costlyMap(map, Note::id, Note.class, (note, answer) -> new Note(answer)), "id");
        }
      }""";

  @TempDir Path folder;

  @Test
  void aSilentCallFailsItsRunAndTheNextRunAsksAgain() throws IOException {
    try (Store store =
            storeWhoseCall(
                "if (Outside.mkdir(id)) new java.util.concurrent.CompletableFuture<>().join()");
        ThreadRunner runner = runnerOf(store)) {
      Engine engine = Lifecycle.engine(store, runner);

      assertThatThrownBy(() -> engine.run(Jobs.current(store), Mode.AUTO))
          .hasMessageContaining("'ask' has waited")
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
      engine.run(Jobs.current(store), Mode.AUTO);

      assertThat(store.head().table("out").digest().rows()).isEqualTo(1);
    }
  }

  @Test
  void aLongerCallThatKeepsPollingItsServiceIsLeftAlone() throws IOException {
    try (Store store = storeWhoseCall("for (int i = 0; i < 30; i++) Thread.sleep(1000)");
        ThreadRunner runner = runnerOf(store)) {
      Lifecycle.engine(store, runner).run(Jobs.current(store), Mode.AUTO);

      assertThat(store.head().table("out").digest().rows()).isEqualTo(1);
    }
  }

  @Test
  void soIsOneWhoseAnswerTricklesInOnTheThreadsOfItsClient() throws IOException {
    HttpServer service =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            for (int i = 0; i < 30; i++) {
              LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
              exchange.getResponseBody().write('x');
              exchange.getResponseBody().flush();
            }
          }
        });
    service.start();
    String call =
        """
        java.net.http.HttpClient.newHttpClient().send(
            java.net.http.HttpRequest.newBuilder(java.net.URI.create("http://localhost:%d/")).build(),
            java.net.http.HttpResponse.BodyHandlers.ofString())"""
            .formatted(service.getAddress().getPort());
    try (Store store = storeWhoseCall(call);
        ThreadRunner runner = runnerOf(store)) {
      Lifecycle.engine(store, runner).run(Jobs.current(store), Mode.AUTO);

      assertThat(store.head().table("out").digest().rows()).isEqualTo(1);
    } finally {
      service.stop(0);
    }
  }

  private static ThreadRunner runnerOf(Store store) {
    return new ThreadRunner(store.storage(), 1).withRecordBudget(Duration.ofMillis(500));
  }

  private Store storeWhoseCall(String code) throws IOException {
    Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
    Path jar = JobJars.build(folder, folder.resolve("a.jar"), SOURCE.formatted(code));
    Jobs.deploy(store, "Mine", List.of(jar));
    String line = "{\"id\": \"%s\"}".formatted(folder.resolve("called"));
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.submit(
          Submission.fresh(), List.of(Files.writeString(folder.resolve("a.jsonl"), line)));
    }
    return store;
  }
}
