package dev.deltaforge.launcher.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status of a cluster whose NameNode and three DataNodes are stand-ins that only answer. */
class ReplicasTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int BLOCKS = 70;

  private final List<HttpServer> servers = new ArrayList<>();
  private final Map<String, Object> nameNode = new ConcurrentHashMap<>();
  private final Map<String, Object> lastDataNode = new ConcurrentHashMap<>(reported(2));
  private ClusterFolder cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    Map<String, Object> live = new HashMap<>();
    for (Map<String, Object> dataNode : List.of(reported(2), reported(2), lastDataNode)) {
      int port = serve(dataNode);
      live.put("127.0.9.2:" + live.size(), Map.of("infoAddr", "10.0.0.1:" + port));
    }
    nameNode.putAll(Map.of("FSState", "Operational", "State", "active", "BlocksTotal", BLOCKS));
    nameNode.putAll(Map.of("LiveNodes", JSON.writeValueAsString(live), "NumLiveDataNodes", 3));
    Map<String, String> hosts = Map.of("control", "127.0.9.[1-3]", "worker", "worker[1-4]");
    Topology from1000 = new Topology(Description.ofHosts(1000, hosts));
    int firstPort = 1000 + serve(nameNode) - from1000.of(Role.NAMENODE).get(0).port("http");
    Descriptions.create(folder, Description.ofHosts(firstPort, hosts));
    cluster = ClusterFolder.open(folder);

    ClusterStatus sound = ClusterStatus.of(cluster);
    assertThat(sound.liveDatanodes()).isEqualTo(3);
    assertThat(sound.blocksShortOfReplicas()).isZero();
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aDataNodeWhoseNameAnotherHasTakenDoesNotCount() throws InterruptedException {
    nameNode.put("NumLiveDataNodes", 4);
    assertInDoubt(3);
  }

  @Test
  void aDataNodeThatHasJustGoneDoesNotCount() throws InterruptedException {
    servers.remove(2).stop(0);
    assertInDoubt(2);
  }

  @Test
  void aDataNodeThatHasNotReportedItsDiskDoesNotCount() throws InterruptedException {
    lastDataNode.putAll(reported(1));
    assertInDoubt(2);
  }

  @Test
  void aDataNodeThatOnlyTheStandbyKnowsDoesNotCount() throws InterruptedException {
    lastDataNode.putAll(reported(1, "'ActorState': 'CONNECTING', 'NamenodeHaState': 'Unknown'"));
    assertInDoubt(2);
  }

  @Test
  void aDeadDataNodeIsADoubtUntilItsReplicasAreGivenUp() throws InterruptedException {
    nameNode.put("NumStaleDataNodes", 1);
    assertInDoubt(3);
  }

  @Test
  void lostFilesAreNamedUnlessTheyCanBeRecomputed() throws Exception {
    nameNode.put(
        "CorruptFiles",
        JSON.writeValueAsString(
            List.of(
                "blk_1\t/store/input/a",
                "blk_2\t/store/state/b",
                "blk_3\t/old/input/c",
                "blk_4\t/store/uploads/pending")));
    assertThat(ClusterStatus.of(cluster).problems())
        .anyMatch(it -> it.contains("such as /store/input/a, /store/uploads/pending. Bring back"));
  }

  @Test
  void aNameNodeThatDoesNotKnowTheDescribedZonesIsAProblem() throws Exception {
    var zones =
        Map.of(
            "a", "127.0.9.1,127.0.9.[4-5]", "b", "127.0.9.2,127.0.9.6", "c", "127.0.9.3,127.0.9.7");
    var workers = Description.ofHosts(null, Map.of("worker", "127.0.9.[4-7]"));
    Description grown = cluster.description().with(workers).with(Description.ofZones(zones));
    cluster = new ClusterFolder(cluster.folder(), grown, new Topology(grown), cluster.secret());
    String first = cluster.topology().of(Role.DATANODE).get(0).address("data");

    for (String location : List.of("/default-rack", "/b", "/a")) {
      var known = Map.of("infoAddr", "10.0.0.1:1", "location", location);
      nameNode.put("LiveNodes", JSON.writeValueAsString(Map.of(first, known)));

      assertThat(ClusterStatus.of(cluster).problems())
          .filteredOn(it -> it.contains("does not know that 127.0.9.4 lies in the zone a"))
          .hasSize(location.equals("/a") ? 0 : 1);
    }
  }

  private void assertInDoubt(int liveDataNodes) throws InterruptedException {
    ClusterStatus status = ClusterStatus.of(cluster);
    assertThat(status.blocksShortOfReplicas()).isEqualTo(BLOCKS);
    assertThat(status.liveDatanodes()).isEqualTo(liveDataNodes);
    assertThat(status.problems()).anyMatch(problem -> problem.contains("may be gone"));
  }

  private static Map<String, Object> reported(int times) {
    return reported(times, "'ActorState': 'RUNNING', 'NamenodeHaState': 'active'");
  }

  private static Map<String, Object> reported(int times, String ofActive) {
    String links = "[{'ActorState': 'RUNNING', 'NamenodeHaState': 'standby'}, {" + ofActive + "}]";
    return Map.of("BPServiceActorInfo", links.replace('\'', '"'), "BlockReportsNumOps", times);
  }

  private int serve(Map<String, Object> attributes) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.9.2", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String json = JSON.writeValueAsString(Map.of("beans", List.of(attributes)));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(json.getBytes(UTF_8));
          }
        });
    server.start();
    servers.add(server);
    return server.getAddress().getPort();
  }
}
