package dev.deltaforge.launcher.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.catchup.LocalDisks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.process.Processes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DaemonSupervisorTest {
  private static final String HOME = "deltaforge.home";
  private static final String START = "The stand-in has started.";

  @TempDir Path folder;

  @Test
  void anIngestProcessThatRecordsKeepEndingIsStartedAgainWithoutAVerdict() throws Exception {
    assertThat(failureByTheFourthStart("listed")).isEmpty();
  }

  @Test
  void anIngestProcessThatKeepsEndingBeforeItIsListedCannotRun() throws Exception {
    assertThat(failureByTheFourthStart("unlisted").orElseThrow())
        .hasMessageContaining("ingest-1 cannot run. It ended 3 times soon after its start.");
  }

  private Optional<DeltaForgeException> failureByTheFourthStart(String state) throws Exception {
    // The first main class in a command counts, so this one takes the place of the product's.
    Path home = folder.resolve("home");
    Files.createDirectories(home.resolve("lib/hdfs"));
    Files.writeString(
        Files.createDirectories(home.resolve("lib/spark")).resolve("jvm.options"),
        "-cp \"%s\" %s %s"
            .formatted(System.getProperty("java.class.path"), StandIn.class.getName(), state));
    String homeBefore = System.setProperty(HOME, home.toString());
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.8.1", 0), 0);
    server.start();
    try {
      ClusterFolder cluster = clusterWithServerAt(server.getAddress().getPort());
      Daemon ingest = cluster.topology().of(Role.INGEST).get(0);
      var supervisor = new DaemonSupervisor(cluster, ingest, new LocalDisks(cluster));
      try {
        while (supervisor.failure().isEmpty() && starts(cluster.log(ingest)) < 4) {
          Thread.sleep(50);
        }
        return supervisor.failure();
      } finally {
        supervisor.stop();
        Processes.of(cluster).find(ingest).ifPresent(ProcessHandle::destroyForcibly);
      }
    } finally {
      server.stop(0);
      System.getProperties().compute(HOME, (name, ours) -> homeBefore);
    }
  }

  private ClusterFolder clusterWithServerAt(int port) throws IOException {
    var hosts = Map.of("control", "127.0.8.[1-3]", "worker", "127.0.8.[4-7]");
    int from1000 =
        new Topology(Description.ofHosts(1000, hosts)).of(Role.SERVER).get(0).port("http");
    Descriptions.create(
        folder.resolve("cluster"), Description.ofHosts(1000 + port - from1000, hosts));
    return ClusterFolder.open(folder.resolve("cluster"));
  }

  private static long starts(Path log) throws IOException {
    return Files.exists(log) ? Files.readAllLines(log).stream().filter(START::equals).count() : 0;
  }

  /** Ends as a record would end an ingest process, once it has answered a probe or had none. */
  static final class StandIn {
    private StandIn() {}

    public static void main(String[] given) throws Exception {
      System.out.println(START);
      List<String> words = List.of(given);
      int port = Integer.parseInt(words.get(words.indexOf("--port") + 1));
      String host = words.get(words.indexOf("--host") + 1);
      byte[] health = "{\"listed\": %s}".formatted(given[0].equals("listed")).getBytes(UTF_8);
      var answered = new CountDownLatch(1);
      HttpServer server = HttpServer.create(new InetSocketAddress(host, port), 0);
      server.createContext(
          "/healthz",
          exchange -> {
            try (exchange) {
              exchange.sendResponseHeaders(200, health.length);
              exchange.getResponseBody().write(health);
            }
            answered.countDown();
          });
      server.start();
      var unused = answered.await(20, TimeUnit.SECONDS);
      Runtime.getRuntime().halt(1);
    }
  }
}
