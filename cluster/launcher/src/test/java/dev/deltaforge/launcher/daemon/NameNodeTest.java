package dev.deltaforge.launcher.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.catchup.LocalDisks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a NameNode is restarted. Both NameNodes are stand-ins that only answer. */
class NameNodeTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<HttpServer> servers = new ArrayList<>();
  private final Map<String, Object> own = new ConcurrentHashMap<>();
  private final Map<String, Object> peer = new ConcurrentHashMap<>();
  private ClusterFolder cluster;
  private Daemon daemon;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    own.putAll(Map.of("FSState", "Operational", "State", "active"));
    peer.putAll(Map.of("FSState", "Operational", "State", "standby"));
    lastHeard(peer, 0, 0, 0);
    int port = serve("127.0.9.2", 0, own);

    Map<String, String> hosts = Map.of("control", "127.0.9.[1-3]", "worker", "127.0.9.[4-7]");
    Topology from1000 = new Topology(Description.ofHosts(1000, hosts));
    int firstPort = 1000 + port - from1000.of(Role.NAMENODE).get(0).port("http");
    Descriptions.create(folder, Description.ofHosts(firstPort, hosts));
    cluster = ClusterFolder.open(folder);
    daemon = cluster.topology().of(Role.NAMENODE).get(0);
    Daemon other = cluster.topology().peersOf(daemon).get(0);
    serve(other.host(), other.port("http"), peer);
    Files.createFile(Files.createDirectories(cluster.conf(daemon)).resolve("nameless-journals"));
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anActiveOneThatHearsNoDataNodeRestartsIfItsPeerHearsOne() throws IOException {
    lastHeard(own, 10, 11, 12);
    lastHeard(peer, 0, 11, 12);

    assertThat(reasonToRestart()).get().asString().contains("hears no DataNode");
  }

  @Test
  void soDoesOneThatHasGivenThemAllUp() throws IOException {
    lastHeard(own);
    own.put("NumDeadDataNodes", 3);

    assertThat(reasonToRestart()).get().asString().contains("hears no DataNode");
  }

  @Test
  void itStaysIfItsPeerIsAsDeaf() throws IOException {
    lastHeard(own, 10, 11, 12);
    lastHeard(peer, 10, 11, 12);

    assertThat(reasonToRestart()).isEmpty();
  }

  @Test
  void itStaysWhileOneDataNodeIsHeardOrOnlyLate() throws IOException {
    lastHeard(own, 0, 11, 12);
    assertThat(reasonToRestart()).isEmpty();

    lastHeard(own, 9, 11, 12);
    assertThat(reasonToRestart()).isEmpty();
  }

  @Test
  void aStandbyStaysAndSoDoesOneThatNoDataNodeHasJoinedYet() throws IOException {
    lastHeard(own);
    assertThat(reasonToRestart()).isEmpty();

    lastHeard(own, 10, 11, 12);
    own.put("State", "standby");
    assertThat(reasonToRestart()).isEmpty();
  }

  private Optional<String> reasonToRestart() throws IOException {
    return new NameNode(cluster, daemon).reasonToRestart(new LocalDisks(cluster));
  }

  /** Gives a NameNode live DataNodes. All are stale that it has not heard this second. */
  private static void lastHeard(Map<String, Object> nameNode, Integer... secondsAgo)
      throws IOException {
    var live = JSON.createObjectNode();
    for (int seconds : secondsAgo) {
      live.putObject("datanode-" + live.size()).put("lastContact", seconds);
    }
    nameNode.put("LiveNodes", JSON.writeValueAsString(live));
    nameNode.put("NumLiveDataNodes", secondsAgo.length);
    nameNode.put("NumStaleDataNodes", Stream.of(secondsAgo).filter(it -> it > 0).count());
  }

  private int serve(String host, int port, Map<String, Object> attributes) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(host, port), 0);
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
