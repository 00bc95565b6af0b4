package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A job from a jar, whose costly map answers at random and writes each answer to a file. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CostlyMapIT {
  private static final String JOB = "com.example.Judged";

  @TempDir Path folder;
  private Path store;
  private Path log;
  private HttpServer service;
  private List<String> first;

  @BeforeEach
  void build() throws IOException {
    store = folder.resolve("store");
    log = Files.createFile(folder.resolve("calls"));
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext("/", this::answer);
    service.start();
    Cli.run("init", store, "--pipeline", JOB, "--jar", jar("one", "small")).succeeded();
    submit("old");
    json("run", store);
    first = verdictsIn(store);
    assertThat(takeCalls()).containsExactlyInAnyOrderElementsOf(first).hasSize(100);
  }

  @AfterEach
  void stop() {
    service.stop(0);
  }

  /** The service is down while its log is missing, and never replies while "hang" exists. */
  private void answer(HttpExchange call) throws IOException {
    boolean isUp = Files.exists(log);
    if (isUp) {
      Files.write(log, call.getRequestBody().readAllBytes(), StandardOpenOption.APPEND);
    }
    if (!Files.exists(folder.resolve("hang"))) {
      call.sendResponseHeaders(isUp ? 200 : 500, -1);
      call.close();
    }
  }

  @Test
  void onlyADeploymentThatChangesTheMapCallsItAgain() throws IOException {
    deploy("two", "small");
    assertThat(json("get", store, "verdicts", 0).findValuesAsText("edition"))
        .containsExactly("two");
    assertThat(takeCalls()).isEmpty();
    assertThat(verdictsIn(store)).isEqualTo(first);

    deploy("two", "large");
    assertThat(takeCalls()).containsExactlyInAnyOrderElementsOf(verdictsIn(store)).hasSize(100);

    deploy("three", "small");
    assertThat(takeCalls()).isEmpty();
    assertThat(verdictsIn(store)).isEqualTo(first);
  }

  @Test
  void aCopyWithOtherPartitionsHasTheSavedAnswers() throws IOException {
    Path copy = folder.resolve("copy");
    json("backup", store, copy, "--partitions=100");
    json("run", copy, "--mode=full");

    assertThat(takeCalls()).isEmpty();
    assertThat(verdictsIn(copy)).containsExactlyInAnyOrderElementsOf(first);
  }

  @Test
  void aSalvageKeepsTheAnswersSinceTheBackup() throws IOException {
    Path backup = folder.resolve("backup");
    Path restored = folder.resolve("restored");
    Path out = folder.resolve("out");
    json("backup", store, backup);
    submit("new");
    json("run", store);
    List<String> paid = takeCalls();
    submit("lost");
    Folders.damage(store.resolve("uploads"));

    for (var step :
        json("restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", out)
            .at("/resend/steps")
            .findValues("command")) {
      List<String> words = new ArrayList<>();
      step.forEach(it -> words.add(it.asText()));
      Cli.run(words.toArray()).succeeded();
    }

    assertThat(takeCalls()).isEmpty();
    assertThat(verdictsIn(restored)).containsExactlyInAnyOrderElementsOf(paid);
    json("verify", restored);
  }

  @Test
  void aRunThatIsKilledOrCancelledInACallRepeatsOnlyItsOwnCalls() throws Exception {
    submit("new");
    Path hang = Files.createFile(folder.resolve("hang"));
    startUntilItCalls().destroyForcibly().waitFor();
    takeCalls();
    Process cancelled = startUntilItCalls();
    Cli.run("cancel", store).succeeded();
    Cli.finish(cancelled).failed(1, "cancelled");
    takeCalls();
    Files.delete(hang);

    json("run", store);

    assertThat(takeCalls()).containsExactlyInAnyOrderElementsOf(verdictsIn(store)).hasSize(100);
  }

  @Test
  void aBackupRollsBackBackfillsAndVerifiesWhileTheServiceIsDown() throws IOException {
    submit("new");
    json("run", store);
    Path backup = folder.resolve("backup");
    Cli.run("backup", store, backup).succeeded();
    Files.delete(log);

    json("rollback", backup, "--to", 1);
    json("run", backup, "--mode", "full");

    assertThat(verdictsIn(backup)).isEqualTo(first);
    assertThat(json("verify", backup).get("ok").asBoolean()).isTrue();
  }

  @Test
  void aServerReportsAnOutageAndQuarantinesNothing() throws Exception {
    Process server =
        Cli.start("serve", store, "--port=0", "--every=off", "--on-poison=quarantine", "--json");
    try {
      String url = Cli.parse(server.inputReader().readLine()).get("url").asText();
      Files.delete(log);
      submit("new");

      HttpRequest run =
          HttpRequest.newBuilder(URI.create(url + "/v1/runs"))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      HttpResponse<String> refusal =
          HttpClient.newHttpClient().send(run, HttpResponse.BodyHandlers.ofString());
      assertThat(refusal.statusCode()).isEqualTo(503);
      assertThat(refusal.body()).contains("costly map 'judge'", "response code: 500");
      assertThat(json("status", url).get("accepted").asLong()).isEqualTo(2);

      Files.createFile(log);
      json("run", url);
      assertThat(takeCalls()).containsExactlyInAnyOrderElementsOf(verdictsIn(url)).hasSize(100);
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private Process startUntilItCalls() throws Exception {
    Process run = Cli.start("run", store);
    while (Files.size(log) == 0) {
      assertThat(run.isAlive()).isTrue();
      Thread.sleep(20);
    }
    return run;
  }

  private void deploy(String edition, String model) throws IOException {
    Cli.run("deploy", store, "--pipeline", JOB, "--jar", jar(edition, model)).succeeded();
    json("run", store);
  }

  private Path jar(String edition, String model) throws IOException {
    Path jar = folder.resolve(edition + model + ".jar");
    Jars.judged(jar, edition, model);
    return jar;
  }

  private void submit(String prefix) throws IOException {
    String url = "http://127.0.0.1:" + service.getAddress().getPort();
    List<String> lines =
        IntStream.range(0, 100)
            .mapToObj(
                id -> "{\"id\":%d,\"log\":\"%s\",\"text\":\"%s%d\"}".formatted(id, url, prefix, id))
            .toList();
    json("submit", store, Files.write(folder.resolve("batch.jsonl"), lines));
  }

  private List<String> takeCalls() throws IOException {
    List<String> calls = Files.readAllLines(log);
    Files.write(log, new byte[0]);
    return calls;
  }

  private List<String> verdictsIn(Object target) throws IOException {
    Path out = Files.createTempDirectory(folder, "export");
    Cli.run("export", target, "--out", out).succeeded();
    List<String> verdicts = new ArrayList<>();
    for (Path file : Folders.files(out.resolve("verdicts"))) {
      if (file.toString().endsWith(".jsonl")) {
        for (String line : Files.readAllLines(file)) {
          JsonNode row = Cli.parse(line);
          assertThat(row.get("verdict").asText()).startsWith(row.get("text").asText() + " ");
          verdicts.add(row.get("verdict").asText());
        }
      }
    }
    return verdicts.stream().sorted().toList();
  }
}
