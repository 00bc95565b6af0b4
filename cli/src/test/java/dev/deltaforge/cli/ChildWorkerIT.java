package dev.deltaforge.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of a lone server's work when its worker process is killed, frozen or replaced. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChildWorkerIT {
  private final HttpClient http = HttpClient.newHttpClient();

  @TempDir Path folder;
  private Process server;
  private String url;

  @AfterEach
  void stopServer() throws InterruptedException {
    server.destroyForcibly().waitFor();
  }

  @Test
  void aRecordThatKillsItsProcessIsQuarantinedWhileReadersGoOn() throws Exception {
    serve("--every=off", "--on-poison=quarantine", "--record-budget=1h");
    Path culprit = folder.resolve("culprit");
    assertThat(put("first", note("old", "read")).statusCode()).isEqualTo(200);
    Cli.run("run", url).succeeded();
    put("second", note("new", "read") + note(culprit, "spin"));

    var run = CompletableFuture.supplyAsync(() -> Cli.json("run", url));
    int kills = 0;
    while (!run.isDone()) {
      if (Files.deleteIfExists(culprit)) {
        server.children().forEach(ProcessHandle::destroyForcibly);
        kills++;
      }
      assertThat(Cli.json("get", url, "seen", "old").toString()).contains("sound");
    }

    assertThat(kills).isEqualTo(6);
    assertThat(run.join().get("records").asLong()).isEqualTo(2);
    assertThat(Cli.json("quarantined", url).findValuesAsText("id"))
        .containsExactly(culprit.toString());
  }

  @Test
  void aLoopEndsWithItsProcess() throws Exception {
    serve("--every=off", "--record-budget=1s");
    put("first", note(folder.resolve("culprit"), "spin"));
    ProcessHandle first = worker();

    Cli.run("run", url).failed(1, "it took more than 1 s of CPU time");

    first.onExit().join();
    put("second", note(folder.resolve("culprit"), "read"));
    assertThat(Cli.json("run", url).get("records").asLong()).isEqualTo(1);
  }

  @Test
  void anUploadToAFrozenWorkerIsAcceptedOnceWhenItIsSentAgain() throws Exception {
    serve("--every=off");
    put("first", note("a", "read"));
    new ProcessBuilder("sh", "-c", "kill -STOP " + worker().pid()).start().waitFor();

    HttpResponse<String> lost = put("second", note("b", "read"));

    assertThat(lost.statusCode()).isEqualTo(503);
    assertThat(lost.body()).contains("stopped answering", "under the same id");
    assertThat(Cli.parse(put("second", note("b", "read")).body()).get("input_version").asLong())
        .isEqualTo(2);
    assertThat(Cli.json("run", url).get("records").asLong()).isEqualTo(2);
  }

  @Test
  void theWorkerEndsWithAServerThatIsKilled() throws Exception {
    serve("--every=off");
    put("first", note("a", "read"));
    ProcessHandle worker = worker();

    server.destroyForcibly();

    // An orphan stays a zombie where nothing reaps it, and then has no command any more.
    while (worker.info().command().isPresent()) {
      Thread.sleep(50);
    }
    assertThat(Cli.json("run", folder.resolve("store")).get("records").asLong()).isEqualTo(1);
  }

  @Test
  void killsUnderLoadLoseNothingAndCountNothingTwice() throws Exception {
    serve("--every=now");
    Random random = new Random(73);
    AtomicInteger accepted = new AtomicInteger();
    Runnable killer =
        () -> {
          for (int kill = 0; kill < 8; kill++) {
            int before = accepted.get();
            while (accepted.get() < before + 5) {
              LockSupport.parkNanos(1_000_000);
            }
            LockSupport.parkNanos(random.nextInt(2000) * 1_000_000L);
            server.children().forEach(ProcessHandle::destroyForcibly);
          }
        };

    for (var kills = CompletableFuture.runAsync(killer); !kills.isDone(); ) {
      int batch = accepted.get();
      String lines =
          IntStream.range(0, 100)
              .mapToObj(n -> note(batch + "-" + n, "read"))
              .collect(Collectors.joining());
      int status = put("batch-" + batch, lines).statusCode();
      assertThat(status).isIn(200, 503);
      accepted.addAndGet(status == 200 ? 1 : 0);
    }
    // The last kill may have left open whether one more batch was accepted.
    long batches = Cli.json("status", url).get("accepted").asLong();

    assertThat(batches).isBetween((long) accepted.get(), accepted.get() + 1L);
    assertThat(Cli.json("run", url).get("records").asLong()).isEqualTo(100 * batches);
    assertThat(Cli.json("verify", url).get("ok").asBoolean()).isTrue();
  }

  private void serve(String... options) throws IOException {
    Path store = folder.resolve("store");
    Path jar = folder.resolve("job.jar");
    Jars.poison(jar);
    Cli.run("init", store, "--pipeline", "com.example.Poison", "--jar", jar).succeeded();
    server =
        Cli.start(
            Stream.concat(Stream.of("serve", store, "--port=0", "--json"), Stream.of(options))
                .toArray());
    url = Cli.parse(server.inputReader(UTF_8).readLine()).get("url").asText();
  }

  private ProcessHandle worker() {
    return server.children().findAny().orElseThrow();
  }

  private HttpResponse<String> put(String id, String lines) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url + "/v1/inputs/notes/batches/" + id))
            .PUT(HttpRequest.BodyPublishers.ofString(lines))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static String note(Object id, String text) {
    return "{\"id\": \"%s\", \"text\": \"%s\"}\n".formatted(id, text);
  }
}
