package dev.deltaforge.faults;

import static dev.deltaforge.faults.Packaged.CLI;
import static dev.deltaforge.faults.campaign.Aim.ACTIVE_NAMENODE;
import static dev.deltaforge.faults.campaign.Aim.LEADING_SERVER;
import static dev.deltaforge.faults.campaign.Aim.WORKER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.campaign.Aim;
import dev.deltaforge.faults.campaign.Campaign;
import dev.deltaforge.faults.campaign.Fault;
import dev.deltaforge.faults.campaign.Runs;
import dev.deltaforge.faults.check.Report;
import dev.deltaforge.faults.history.Event.Acknowledged;
import dev.deltaforge.faults.history.Event.Description;
import dev.deltaforge.faults.history.Event.Sent;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.product.SharedFolder;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Signals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ClusterIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** One test, because a cluster is costly to start: each fault is a round in one history. */
  @Test
  void everyPromiseHoldsThroughKillsFreezesAndARestart() throws IOException {
    Report report;
    try (Cluster cluster = new Cluster(CLI, folder.resolve("cluster"))) {
      cluster.start(Map.of());
      try (Campaign campaign = new Campaign(cluster, 1, folder.resolve("history.jsonl"))) {
        workersOutliveTheLeader(cluster, campaign);
        for (Aim aim : List.of(Aim.INGEST, WORKER, LEADING_SERVER, ACTIVE_NAMENODE)) {
          publishesDespite(campaign, Fault.of("kill", aim, midRun(cluster, Signals::kill)));
          publishesDespite(campaign, Fault.of("freeze", aim, midRun(cluster, Signals::freeze)));
        }
        Fault restart =
            new Fault(
                "kill", Fault.Company.NONE, List.of(), none -> Signals.kill(cluster.daemons()));
        assertThat(campaign.round(List.of(restart), () -> {})).containsExactly(restart);
        report = campaign.finish();
      }
    }
    System.out.print(report);

    assertThat(report.findings().breaches()).isEmpty();
    assertThat(report.versions())
        .as("no fault may hide behind a full run")
        .filteredOn(version -> version.head().version() > 1 && version.run().mode().equals("full"))
        .allSatisfy(version -> assertThat(version.run().reason()).doesNotContain("damaged"));
    assertThat(report.versions()).anyMatch(version -> version.run().mode().equals("incremental"));
    assertSameDigestsOnOneMachine(report);
  }

  private static void workersOutliveTheLeader(Cluster cluster, Campaign campaign) {
    List<Long> workers = pidsOf(cluster, "ingest");

    publishesDespite(campaign, Fault.of("kill", LEADING_SERVER, Signals::kill));

    assertThat(pidsOf(cluster, "ingest")).hasSize(Cluster.WORKERS).isEqualTo(workers);
  }

  private static List<Long> pidsOf(Cluster cluster, String role) {
    return cluster.daemons().stream()
        .filter(it -> it.role().equals(role))
        .map(Daemon::pid)
        .toList();
  }

  /** The fault stays until a later batch is published, so the system must get round it alone. */
  private static void publishesDespite(Campaign campaign, Fault fault) {
    assertThat(campaign.round(List.of(fault), campaign.load()::awaitProgress))
        .containsExactly(fault);
  }

  private static Function<List<Daemon>, Cure> midRun(
      Cluster cluster, Function<List<Daemon>, Cure> strike) {
    return victims -> {
      new Runs(cluster).awaitMidRun();
      return strike.apply(victims);
    };
  }

  /** Gives one local server, for each version, the batches that the cluster's version added. */
  private void assertSameDigestsOnOneMachine(Report report) {
    Map<String, String> linesById = new HashMap<>();
    report.history().all(Sent.class).forEach(batch -> linesById.put(batch.id(), batch.lines()));
    NavigableMap<Long, String> linesByPlace = new TreeMap<>();
    report
        .history()
        .all(Acknowledged.class)
        .forEach(ack -> linesByPlace.put(ack.inputVersion(), linesById.get(ack.id())));
    Http http = new Http(null);
    try (SharedFolder machine = new SharedFolder(CLI, folder, 1)) {
      machine.start(Map.of());
      String server = machine.servers().get(0);
      for (Description version : report.versions()) {
        var added = linesByPlace.headMap(version.head().inputVersion(), true);
        byte[] lines = String.join("", added.values()).getBytes(UTF_8);
        added.clear();
        http.send(
                server,
                "PUT",
                "/v1/inputs/crawl/batches/v" + version.head().version(),
                lines,
                Http.PATIENT)
            .json();
        JsonNode run = http.send(server, "POST", "/v1/runs", new byte[0], Http.PATIENT).json();
        JsonNode tables =
            http.get(server, "/v1/versions/" + run.get("version"), Http.PATIENT)
                .json()
                .get("tables");

        assertThat(tables)
            .hasSize(4)
            .allSatisfy(
                table ->
                    assertThat(table.get("digest").asText())
                        .isEqualTo(version.tables().get(table.get("name").asText()).digest()));
      }
    }
  }
}
