package dev.deltaforge.launcher.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.watch.ClusterStatus.Entry;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStatusTest {
  @Test
  void onlyThisMachinesDaemonsHaveAFolderAndALog(@TempDir Path folder) throws Exception {
    // Workers elsewhere make it a cluster of many machines, and are never asked.
    Map<String, String> hosts = Map.of("control", "127.0.9.[1-3]", "worker", "worker[1-4]");
    Descriptions.create(folder, Description.ofHosts(1000, hosts));
    ClusterFolder cluster = ClusterFolder.open(folder);
    Path log = cluster.log(cluster.topology().of(Role.JOURNAL).get(0));
    Files.createDirectories(log.getParent());
    Files.createFile(log);

    assertThat(ClusterStatus.of(cluster).others())
        .hasSizeGreaterThan(1)
        .filteredOn(entry -> entry.log() != null || entry.folder() != null)
        .extracting(Entry::log)
        .containsExactly(log.toString());
  }

  @Test
  void aRetirementThatTheNodesRefuseIsNamed(@TempDir Path folder) throws Exception {
    Map<String, String> hosts = Map.of("control", "127.0.9.[1-3]", "worker", "127.0.9.[4-7]");
    Description four = Description.ofHosts(1000, hosts);
    DescriptionFile.write(
        Descriptions.create(folder, four),
        four.with(Description.ofHosts(null, Map.of("retired", "127.0.9.7"))));

    assertThat(ClusterStatus.of(ClusterFolder.open(folder)).problems())
        .anyMatch(it -> it.matches("every `node` refuses .* only 3 workers .*"));
  }

  @Test
  void otherMachinesIngestProcessesAreCounted(@TempDir Path folder) throws Exception {
    HttpServer leader = HttpServer.create(new InetSocketAddress("127.0.9.1", 0), 0);
    leader.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"leader\": true}".getBytes(UTF_8));
          }
        });
    leader.start();
    try {
      // The workers' names make it a cluster of many machines.
      var hosts =
          Map.of("control", "127.0.9.[1-3]", "worker", "worker[1-4]", "ingest", "127.0.9.[4-5]");
      int from1000 =
          new Topology(Description.ofHosts(1000, hosts)).of(Role.SERVER).get(0).port("http");
      Descriptions.create(
          folder, Description.ofHosts(1000 + leader.getAddress().getPort() - from1000, hosts));

      assertThat(ClusterStatus.of(ClusterFolder.open(folder)).problems())
          .contains("0 of 2 ingest processes are live");
    } finally {
      leader.stop(0);
    }
  }
}
