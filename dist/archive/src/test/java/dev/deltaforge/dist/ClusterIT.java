package dev.deltaforge.dist;

import static dev.deltaforge.dist.Product.system;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.dist.Product.Outcome;
import dev.deltaforge.launcher.catchup.LocalDisks;
import dev.deltaforge.launcher.daemon.Program;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.Probe;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The life of one cluster on this machine. It is costly to start, so each test carries on from the
 * one before.
 */
@TestMethodOrder(OrderAnnotation.class)
@Timeout(value = 15, unit = TimeUnit.MINUTES)
@Tag("ordered")
class ClusterIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path folder;

  private static Product product;
  private static Path cluster;
  private static int batches;

  @BeforeAll
  static void unpack() throws Exception {
    product = new Product(folder);
    cluster = folder.resolve("cluster");
  }

  @AfterAll
  static void stop() throws Exception {
    product.run("cluster", "down", cluster);
  }

  @Test
  @Order(1)
  void oneCommandStartsAClusterThatPublishes() throws Exception {
    ClusterStatus up =
        new ClusterStatus(
            product
                .run("cluster", "up", cluster, "--workers=2", "--pipeline=wordcount", "--every=off")
                .json());

    assertThat(up.pids()).hasSize(3 + 3 + 2 + 2 + 5 + 2 + 2 + 3 + 2);
    assertThat(status().pids()).isEqualTo(up.pids());
    submit(up);
    assertAllBatchesArePublished(up);
  }

  @Test
  @Order(2)
  void theLauncherReadsZooKeepersDiskAsZooKeeperDoes() throws Exception {
    ClusterFolder clusterFolder = ClusterFolder.open(cluster);
    Daemon zooKeeper = clusterFolder.topology().of(Role.ZOOKEEPER).get(0);
    long applied = Long.decode(ask(zooKeeper).replaceAll("(?s).*Zxid: (\\w+).*", "$1"));

    long[] progress = new LocalDisks(clusterFolder).inventory(zooKeeper).progress();

    assertThat(progress[1]).isBetween(applied, applied + 1000);
  }

  /** The driver would otherwise run other classes than this cluster's executors. */
  @Test
  @Order(2)
  void envOverridesTheShellsSparkHome() throws Exception {
    assertThat(product.run("cluster", "env", cluster).json().required("SPARK_HOME").asText())
        .isEmpty();
  }

  @Test
  @Order(2)
  void upMendsTheSettingsThatEnvHasNamed() throws Exception {
    String conf = product.run("cluster", "env", cluster).json().get("HADOOP_CONF_DIR").asText();
    Path site = Path.of(conf, "core-site.xml");
    String settings = Files.readString(site);
    Files.writeString(site, "");

    assertThat(new ClusterStatus(up().json()).healthy()).isTrue();

    assertThat(site).hasContent(settings);
  }

  @Test
  @Order(2)
  void statusCountsTheBlocksThatLackAReplica() throws Exception {
    setReplicasOfOneFile(6); // There are five DataNodes.
    // The NameNode renews its counts once a second. The class's time limit fails a count that stays
    // 0.
    while (status().json().get("blocks_short_of_replicas").asInt() == 0) {
      Thread.sleep(200);
    }
    setReplicasOfOneFile(3);
  }

  @Test
  @Order(3)
  void upAgainStartsOnlyWhatDied() throws Exception {
    ClusterStatus before = status();
    String[] victims = {"namenode-1", "datanode-2", "master-1", "worker-1", "server-2"};
    before.kill(victims);
    assertThat(status().healthy()).isFalse();
    assertThat(status().pids()).doesNotContainKeys(victims);

    ClusterStatus after = new ClusterStatus(up().json());

    Map<String, Long> survivors = before.pids();
    List.of(victims).forEach(survivors::remove);
    assertThat(after.pids()).containsKeys(victims).containsAllEntriesOf(survivors);
    submit(after);
    assertAllBatchesArePublished(after);
  }

  @Test
  @Order(4)
  void aColdStartNeedsNoneOfZooKeepersUnsyncedSnapshots() throws Exception {
    ClusterStatus before = status();
    before.kill(before.pids().keySet().toArray(String[]::new));
    for (String name : List.of("zookeeper-1", "zookeeper-2", "zookeeper-3")) {
      try (var snapshots =
          Files.newDirectoryStream(before.folder(name).resolve("data/version-2"), "snapshot.*")) {
        for (Path snapshot : snapshots) {
          Files.write(snapshot, new byte[0]);
        }
      }
    }

    ClusterStatus after = new ClusterStatus(up().json());

    submit(after);
    assertAllBatchesArePublished(after);
  }

  @Test
  @Order(5)
  void aColdStartKeepsABatchThatOnlyOneDiskOfThreeStillKnows() throws Exception {
    ClusterStatus before = status();
    List<String> rolledBack = List.of("journal-2", "zookeeper-2", "namenode-2");
    product.run("cluster", "down", cluster).json();
    for (String name : rolledBack) {
      system("cp", "-a", before.folder(name), folder.resolve(name));
    }
    ClusterStatus running = new ClusterStatus(up().json());
    submit(running);
    running.kill(running.pids().keySet().toArray(String[]::new));
    for (String name : rolledBack) {
      system("rm", "-r", before.folder(name));
      system("mv", folder.resolve(name), before.folder(name));
    }
    system("rm", "-r", before.folder("journal-1"), before.folder("zookeeper-1"));
    system("rm", "-r", before.folder("namenode-1"), before.folder("datanode-1"));

    Outcome up = up();

    assertThat(up.err())
        .doesNotContain("Formatting")
        .contains("journal-1 has caught up", "journal-2 has caught up")
        .contains("zookeeper-1 has caught up", "zookeeper-2 has caught up")
        .contains("namenode-1 has caught up");
    assertAllBatchesArePublished(new ClusterStatus(up.json()));
  }

  @Test
  @Order(6)
  void aZooKeeperThatPromisedALaterEpochGetsAnotherElection() throws Exception {
    ClusterStatus before = status();
    boolean firstLeads = before.process("zookeeper-1").get("state").asText().equals("leader");
    String follower = firstLeads ? "zookeeper-2" : "zookeeper-1";
    before.kill(follower);
    Path promise = before.folder(follower).resolve("data/version-2/acceptedEpoch");
    long later = Long.parseLong(Files.readString(promise).strip()) + 2;
    Files.writeString(promise, Long.toString(later));

    ClusterStatus after = new ClusterStatus(up().json());

    assertThat(Long.parseLong(Files.readString(promise).strip())).isGreaterThanOrEqualTo(later);
    submit(after);
    assertAllBatchesArePublished(after);
  }

  @Test
  @Order(7)
  void aNameNodeStartsThoughItsNewestImageIsEmpty() throws Exception {
    ClusterStatus before = status();
    before.kill("namenode-2");
    Path images = before.folder("namenode-2").resolve("data/current");
    Files.createFile(images.resolve("fsimage_0000000000000000005"));
    Files.copy(
        images.resolve("fsimage_0000000000000000000.md5"),
        images.resolve("fsimage_0000000000000000005.md5"));

    assertAllBatchesArePublished(new ClusterStatus(up().json()));
  }

  @Test
  @Order(8)
  void aColdStartGetsPastTornFiles() throws Exception {
    ClusterStatus before = status();
    before.kill(before.pids().keySet().toArray(String[]::new));
    byte[] zeros = new byte[1 << 20];
    for (int peer = 1; peer <= 3; peer++) {
      Path logs = before.folder("zookeeper-" + peer).resolve("data/version-2");
      endInHalfAnEntry(logs);
      Files.write(logs.resolve("log.ff00000001"), zeros);
      Path journal = before.folder("journal-" + peer).resolve("data/deltaforge/current");
      Files.write(journal.resolve("edits_inprogress_0000000000000099999"), zeros);
    }
    Files.createFile(
        before.folder("namenode-1").resolve("data/current/fsimage_0000000000000000007"));
    Path halfFormatted = before.folder("datanode-1").resolve("data/current");
    system("rm", "-r", halfFormatted);
    Files.createFile(Files.createDirectory(halfFormatted).resolve("VERSION"));

    ClusterStatus after = new ClusterStatus(up().json());

    submit(after);
    assertAllBatchesArePublished(after);
  }

  @Test
  @Order(9)
  void aZooKeeperWithAHoleInItsLogGetsItsLeadersTree() throws Exception {
    ClusterStatus before = status();
    before.kill(before.pids().keySet().toArray(String[]::new));
    // Its newest log is as far along as its peers', but nothing is left of what came before.
    Path data = before.folder("zookeeper-1").resolve("data/version-2");
    system("sh", "-c", "cd $0 && rm -f snapshot.* $(ls -t log.* | tail -n +2)", data);

    ClusterStatus after = new ClusterStatus(up().json());

    List<Daemon> peers = ClusterFolder.open(cluster).topology().of(Role.ZOOKEEPER);
    Set<String> sizes = new HashSet<>();
    for (int look = 0; look < 100 && sizes.size() != 1; look++) {
      sizes.clear();
      for (Daemon peer : peers) {
        sizes.add(ask(peer).replaceAll("(?s).*Node count: (\\d+).*", "$1"));
      }
    }
    assertThat(sizes).hasSize(1);
    submit(after);
    assertAllBatchesArePublished(after);
  }

  @Test
  @Order(10)
  void aRestoreShutsOutTheServersOfTheOldStore() throws Exception {
    ClusterStatus before = status();
    String store = before.json().get("store").asText();
    JsonNode hadoop = product.run("cluster", "env", cluster).json().get("HADOOP_CONF_DIR");
    product.environment.put("HADOOP_CONF_DIR", hadoop.asText());
    Path backup = folder.resolve("before-restore");
    Object[] restore = {"restore", backup, "hdfs://deltaforge/restored", "--catch-up-from", store};
    product.run("backup", store, backup).json();
    product.run(restore).json();
    String line = "{\"id\": \"%d\", \"text\": \"word\"}".formatted(++batches);
    Path late = Files.writeString(folder.resolve("late.jsonl"), line);
    product.run("submit", before.server(), late, "--id", "late").json();
    describeStore("restored");
    before.kill("server-2");

    // The other two servers were missed, and run on.
    System.setProperty("deltaforge.home", product.lib("core").resolve("../..").toString());
    ClusterFolder restored = ClusterFolder.open(cluster);
    Program second = Program.of(restored, restored.topology().of(Role.SERVER).get(1));
    assertThatThrownBy(() -> second.prepare(new LocalDisks(restored)))
        .hasMessageContaining("--catch-up-from");
    product.run(restore).json();
    Program.of(restored, restored.topology().of(Role.SERVER).get(1))
        .prepare(new LocalDisks(restored));

    Path batch =
        Files.writeString(folder.resolve("lost.jsonl"), "{\"id\": \"x\", \"text\": \"x\"}");
    HttpRequest put =
        HttpRequest.newBuilder(URI.create(before.server() + "/v1/inputs/documents/batches/lost"))
            .PUT(BodyPublishers.ofFile(batch))
            .build();
    assertThat(HttpClient.newHttpClient().send(put, BodyHandlers.ofString()).statusCode())
        .isGreaterThanOrEqualTo(500);
    HttpRequest get = HttpRequest.newBuilder(URI.create(before.server() + "/v1/status")).build();
    assertThat(HttpClient.newHttpClient().send(get, BodyHandlers.ofString()).statusCode())
        .isEqualTo(503);
    assertThat(status().json().get("problems").toString())
        .contains("server-1 names the store /store, but the cluster's is /restored");

    before.kill("server-1", "server-3");
    for (String wrong : List.of("store", "mistyped")) {
      describeStore(wrong);
      ClusterFolder stale = ClusterFolder.open(cluster);
      Program server = Program.of(stale, stale.topology().of(Role.SERVER).get(0));
      assertThatThrownBy(() -> server.prepare(new LocalDisks(stale)))
          .hasMessageContainingAll("/restored", "cluster.toml");
    }

    // A later restore takes the old name, and a server starts before the switch.
    Daemon nameNode =
        restored
            .topology()
            .of(Role.NAMENODE)
            .get(status().process("namenode-1").get("state").asText().equals("active") ? 0 : 1);
    Probe.answer(Probe.request(nameNode, "DELETE", "/webhdfs/v1/store?op=DELETE&recursive=true"));
    product.run("backup", "hdfs://deltaforge/restored", store).json();
    Program.of(restored, restored.topology().of(Role.SERVER).get(1))
        .prepare(new LocalDisks(restored));

    // A store that is only renamed stays the current one.
    String rename =
        "/webhdfs/v1/restored?op=RENAME&user.name=deltaforge&destination=/with-a-new-name";
    Probe.answer(Probe.request(nameNode, "PUT", rename));
    // No empty store is made in its place.
    Program first = Program.of(restored, restored.topology().of(Role.SERVER).get(0));
    assertThatThrownBy(() -> first.prepare(new LocalDisks(restored)))
        .hasMessageContaining("/restored, which the cluster has served and which is gone");
    describeStore("with-a-new-name");
    ClusterFolder renamed = ClusterFolder.open(cluster);
    Program.of(renamed, renamed.topology().of(Role.SERVER).get(1)).prepare(new LocalDisks(renamed));

    describeStore("store");
    ClusterStatus after = new ClusterStatus(up().json());
    submit(after);
    assertAllBatchesArePublished(after);
  }

  private static void describeStore(String name) throws IOException {
    Path file = ClusterFolder.descriptionIn(cluster);
    String rest = Files.readString(file).replaceAll("(?m)^store *=.*\\R", "");
    Files.writeString(file, "store = \"" + name + "\"\n" + rest);
  }

  @Test
  @Order(11)
  void downLeavesNoProcessAndLostImagesAreNeverFormattedOver() throws Exception {
    ClusterStatus before = status();
    product.run("cluster", "down", cluster).json();
    assertThat(status().json().get("processes")).isEmpty();
    system("rm", "-r", before.folder("namenode-1"), before.folder("namenode-2"));

    Outcome up = up();

    assertThat(up.exitCode()).isEqualTo(1);
    assertThat(up.err())
        .contains("namenode-1 cannot run", "Nothing was formatted", "namenode-1.log");
  }

  /** Adds to the newest log an entry whose frame reached the disk, and whose body did not. */
  private static void endInHalfAnEntry(Path logs) throws IOException {
    Path newest;
    try (Stream<Path> files = Files.list(logs)) {
      newest =
          files
              .filter(file -> file.getFileName().toString().startsWith("log."))
              .max(
                  Comparator.comparing(
                      file -> Long.valueOf(file.toString().replaceAll(".*\\.", ""), 16)))
              .orElseThrow();
    }
    ByteBuffer log = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(newest), 4 << 20));
    int end = 16;
    while (log.getInt(end + Long.BYTES) > 0) {
      end += Long.BYTES + Integer.BYTES + log.getInt(end + Long.BYTES) + 1;
    }
    log.position(end).putLong(77).putInt(40).put(new byte[40]).put((byte) 'B');
    Files.write(newest, log.array());
  }

  private static void setReplicasOfOneFile(int replicas) throws Exception {
    ClusterStatus now = status();
    boolean first = now.process("namenode-1").get("state").asText().equals("active");
    String url =
        "http://127.0.0.1:%s/webhdfs/v1/store/logs/charter?op=SETREPLICATION&replication=%d"
            .formatted(
                now.process(first ? "namenode-1" : "namenode-2").at("/ports/http"), replicas);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).PUT(BodyPublishers.noBody()).build();
    assertThat(HttpClient.newHttpClient().send(request, BodyHandlers.ofString()).body())
        .contains("true");
  }

  private static String ask(Daemon zooKeeper) throws IOException {
    try (Socket socket = new Socket(zooKeeper.host(), zooKeeper.port("client"))) {
      socket.getOutputStream().write("srvr".getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Outcome up() throws Exception {
    return product.run("cluster", "up", cluster);
  }

  private static ClusterStatus status() throws Exception {
    return new ClusterStatus(product.run("cluster", "status", cluster).json());
  }

  private static void submit(ClusterStatus status) throws Exception {
    Path batch = folder.resolve("batch.jsonl");
    Files.writeString(batch, "{\"id\": \"%d\", \"text\": \"word\"}\n".formatted(++batches));
    product.run("submit", status.server(), batch).json();
  }

  private static void assertAllBatchesArePublished(ClusterStatus status) throws Exception {
    JsonNode run = product.run("run", status.server()).json();
    assertThat(run.get("input_version").asInt()).isEqualTo(batches);
    assertThat(
            product.run("get", status.server(), "words", "word").json().findValuesAsText("count"))
        .containsExactly(String.valueOf(batches));
  }
}
