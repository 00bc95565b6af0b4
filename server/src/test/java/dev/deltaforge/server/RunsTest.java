package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.submit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.server.schedule.Schedule;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class RunsTest extends ServerCase {
  @Test
  void runsReportWhatTheyDid() {
    Client client = Rig.client(rig.start());
    submit(client, "1", "a");
    assertThat(client.run("auto").get("mode").asText()).isEqualTo("full");
    submit(client, "2", "a b");

    assertThat(client.explain().next().pendingBatches()).isEqualTo(1);
    assertThat(client.run("incremental").get("changed_records").asLong()).isEqualTo(1);
    assertThat(client.run("auto").get("mode").asText()).isEqualTo("none");
    assertThat(client.verify(2, Progress.IGNORED).ok()).isTrue();
    assertThat(words(client)).isEqualTo(Map.of("a", 2L, "b", 1L));
  }

  @Test
  void runAskedForDuringAnotherIncludesWhatCameSince() {
    Client client = Rig.client(rig.start());
    submit(client, "1", "a");
    CompletableFuture<Void> release = rig.holdMapsOf(new Thread(() -> client.run("auto"))::start);
    submit(client, "2", "b");

    CompletableFuture<JsonNode> second = CompletableFuture.supplyAsync(() -> client.run("auto"));
    release.complete(null);

    assertThat(second.join().get("input_version").asLong()).isEqualTo(2);
  }

  @Test
  void callerWhoWaitedForARunIsToldOfIt() throws Exception {
    var election = new SingleServerElection();
    Client client = Rig.client(rig.start(election));
    submit(client, "1", "a");
    CompletableFuture<Void> release = rig.holdMapsOf(new Thread(() -> client.run("auto"))::start);

    var answer = new FutureTask<>(() -> election.ask(new LeaderRequest.Run(Mode.AUTO)));
    Thread caller = new Thread(answer);
    caller.start();
    await(() -> caller.getState() == Thread.State.WAITING);
    release.complete(null);

    assertThat(answer.get().get("mode").asText()).isEqualTo("full");
    assertThat(client.run("auto").get("mode").asText()).isEqualTo("none");
  }

  @Test
  void batchAcceptedElsewhereIsPublishedOnArrival() {
    Client elsewhere = Rig.client(rig.start());
    rig.schedule = Schedule.NOW;
    rig.start();

    submit(elsewhere, "1", "a");

    assertThat(elsewhere.awaitAfter(0).inputVersion()).isEqualTo(1);
  }

  /** A leader that slept through each would take 20 minutes. The log moves to a new folder too. */
  @Test
  void idleLeaderHearsOfEveryBatchAcceptedElsewhere() {
    Client elsewhere = Rig.client(rig.start());
    rig.schedule = Schedule.NOW;
    rig.start();

    for (int batch = 1; batch <= 40; batch++) {
      submit(elsewhere, "1", "word" + batch);

      assertThat(elsewhere.awaitAfter(batch - 1).inputVersion()).isEqualTo(batch);
    }
  }

  @Test
  void failedRunIsStillShownAfterARestart() throws Exception {
    rig.onMap =
        text -> {
          throw new IllegalStateException("poisoned");
        };
    try (Server first = rig.start()) {
      Client client = Rig.client(first);
      submit(client, "1", "a");
      assertRefused(ErrorCode.USER_CODE, () -> client.run("auto"));
      await(() -> Rig.raw(first, "GET /v1/failed-runs").body().contains("poisoned"));
    }

    Client client = Rig.client(rig.start());

    await(() -> client.status().lastFailure() != null);
    assertThat(client.status().lastFailure().get("message").asText()).contains("poisoned");
  }

  @Test
  void failedRunIsShownAndTriedAgain() throws Exception {
    rig.schedule = Schedule.parse("50ms");
    Client client = Rig.client(rig.start());
    rig.onMap =
        text -> {
          throw new IllegalStateException("poisoned");
        };
    submit(client, "1", "a");

    assertRefused(ErrorCode.USER_CODE, () -> client.run("auto")).hasMessageContaining("poisoned");
    assertThat(client.status().lastFailure().get("message").asText()).contains("poisoned");
    rig.onMap = text -> {};

    assertThat(client.awaitAfter(0).inputVersion()).isEqualTo(1);
    await(() -> client.status().lastFailure() == null);
  }

  @Test
  void whoeverWaitsForARunIsToldThatTheServerStops() throws Exception {
    var earlier = Thread.getAllStackTraces().keySet();
    Server server = rig.start();
    submit(Rig.client(server), "1", "a");

    Rig.Raw answer = answerToARunCutShortAt(server);

    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.body()).contains("stopping");
    // The run outlasts its server, and would write into the folder while that is being deleted.
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("leader") && !earlier.contains(thread)) {
        thread.join();
      }
    }
  }

  @Test
  void aStoppingServerLetsASilentRequestFinish() throws Exception {
    Server server = rig.start();
    URI url = URI.create(server.url());
    byte[] body = Rig.document("1", "a");
    String head =
        "PUT /v1/inputs/documents/batches/slow HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n"
            + "Expect: 100-continue\r\n\r\n";
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      socket
          .getOutputStream()
          .write(head.formatted(url.getAuthority(), body.length).getBytes(UTF_8));
      assertThat(answer.readLine()).contains("100 Continue");
      assertThat(answer.readLine()).isEmpty();

      CompletableFuture<Void> stopped = CompletableFuture.runAsync(server::close);
      // Longer than a stopping server keeps an unused connection.
      Thread.sleep(700);
      socket.getOutputStream().write(body);

      assertThat(answer.readLine()).contains("200 OK");
      stopped.join();
    }
  }

  @Test
  void damageThatAReaderMeetsIsRepairedOnce() throws Exception {
    var election = new SingleServerElection();
    Server server = rig.start(election);
    Client client = Rig.client(server);
    submit(client, "1", "a b a");
    client.run("auto");
    String file = rig.damageWords();

    assertThat(Rig.raw(server, "GET /v1/tables/words/rows").status()).isEqualTo(500);

    assertThat(client.awaitAfter(1).inputVersion()).isEqualTo(1);
    assertThat(words(client)).isEqualTo(Map.of("a", 2L, "b", 1L));
    assertThat(Rig.raw(server, "GET /v1/versions/2").body()).contains("damaged", file);
    assertThat(election.ask(new LeaderRequest.Repair(file, false)).get("mode").asText())
        .isEqualTo("none");
  }

  @Test
  void oldVersionsGoByThemselves() throws Exception {
    rig.keep = 1;
    Server server = rig.start();
    Client client = Rig.client(server);
    for (String id : List.of("1", "2")) {
      submit(client, id, "a");
      client.run("auto");
    }

    await(() -> Rig.raw(server, "GET /v1/versions/1").status() == 410);
    assertThat(words(client)).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void verificationKeepsItsVersionFromCleanUpUntilItEnds() {
    Client client = Rig.client(rig.start());
    Client other = Rig.client(rig.start());
    submit(client, "1", "a");
    client.run("auto");
    var overtaken = new AtomicBoolean();
    rig.onMap =
        text -> {
          if (!overtaken.getAndSet(true)) {
            other.run("full");
            other.clean(1, Optional.empty());
          }
        };

    assertThat(client.verify(1, Progress.IGNORED).damage()).isEmpty();
    assertThat(overtaken).isTrue();
    assertThat(other.clean(1, Optional.empty()).oldestKept()).isEqualTo(2);
  }

  @Test
  void clusterExportsOnlyUnderTheRoot() {
    String root = folder.resolve("exports").toString();
    rig.exportRoot = Optional.of(root);
    Client client = Rig.client(rig.start());
    submit(client, "1", "a b");
    client.run("auto");

    for (String outside : List.of(root, root + "2/x", root + "/../store", root + "/a/../..")) {
      assertRefused(ErrorCode.BAD_USAGE, () -> client.export(1, List.of(), Format.JSONL, outside));
    }
    client.export(1, List.of(), Format.JSONL, root + "/today");

    assertThat(Path.of(root, "today", "words")).isDirectoryContaining("glob:**.jsonl");
    List<String> inputs = client.inputs();
    assertRefused(ErrorCode.BAD_USAGE, () -> client.exportInputs(1, inputs, root + "/../store"));
    client.exportInputs(1, inputs, root + "/kept");
    assertThat(Path.of(root, "kept", inputs.get(0))).isDirectoryContaining("glob:**.jsonl");
  }

  @Test
  void metricsCountBatchesAndHaveWhatTheAlertsUse() throws IOException {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    submit(client, "2", "a");
    client.run("auto");
    client.saveConsumer("mirror", 1, client.status().versionId(), ConsumerLimit.DEFAULT);
    client.addConnector(ConnectorSpec.sink("search", new MemorySink.Target().url), null);
    submit(client, "3", "a");

    String metrics = Rig.raw(server, "GET /metrics").body();

    assertThat(metrics.lines())
        .allMatch(line -> line.matches("(# \\w+ )?deltaforge_.*"))
        .contains("deltaforge_freshness_seconds_count 2", "deltaforge_pending_batches 1.0");
    String alerts = Files.readString(Path.of("../docs/operations/alerts.yml"));
    assertThat(Pattern.compile("deltaforge_\\w+").matcher(alerts).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name.group() + "[ {]"));
  }
}
