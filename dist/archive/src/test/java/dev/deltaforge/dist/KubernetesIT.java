package dev.deltaforge.dist;

import static dev.deltaforge.dist.Kubelet.addressOf;
import static dev.deltaforge.dist.Kubelet.nameOf;
import static dev.deltaforge.dist.Product.system;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.s3server.FreePorts;
import dev.deltaforge.s3server.S3Server;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The chart and the image on a real control plane, with a store on S3. The only node has room for
 * two servers and three executors.
 */
@Tag("long")
@Tag("online")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class KubernetesIT {
  private static final String TOKEN = UUID.randomUUID().toString();
  private static final int EXECUTORS = 3;
  private static final String VALUES =
      """
      store: %s
      image: deltaforge:test
      tokensSecret: tokens
      secrets: [bucket]
      servers: {port: %d, every: off}
      spark:
        apiServer: %s
        executorMemory: 1g
        maxExecutors: 3
        conf: {spark.deltaforge.preferredWorkers: 3}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Product product;
  private ControlPlane cluster;
  private Kubelet kubelet;
  private int port;

  @Test
  void servesExactTablesThroughLostPodsAndAFrozenLeader() throws Exception {
    Product.assumeInstalled(ControlPlane.PROGRAMS);
    product = new Product(folder);
    Crawl crawl = Crawl.generate(product, folder.resolve("crawl"));
    Image image = Image.build(folder.resolve("image"));
    try (S3Server s3 = S3Server.start(S3Server.Kind.S3PROXY);
        TeamCluster team = new TeamCluster(folder.resolve("team"))) {
      cluster = new ControlPlane(team, folder.resolve("control"));
      kubelet = new Kubelet(cluster, team, image, folder.resolve("pods"));
      kubelet.start(2 + EXECUTORS);
      try {
        install(s3);
        JsonNode first = awaitOwnerOfAllExecutors(servers());
        JsonNode second =
            servers().stream()
                .filter(it -> !nameOf(it).equals(nameOf(first)))
                .findAny()
                .orElseThrow();
        publish(second, crawl.build());

        eachReplacementTakesOverTheLostShard(first);

        system("kill", "-STOP", kubelet.processOf(first).pid());
        awaitOwnerOfAllExecutors(List.of(second));
        assertThat(publish(second, crawl.changes()).get("mode").asText()).isEqualTo("incremental");
        List<String> workers = workersOf(second);
        system("kill", "-CONT", kubelet.processOf(first).pid());
        kubelet.await(() -> !get(first, "/healthz").get("leader").asBoolean());
        assertThat(product.run("verify", urlOf(first)).json().get("tables"))
            .isEqualTo(crawl.tables());
        awaitOwnerOfAllExecutors(List.of(second));
        assertThat(workersOf(second)).isEqualTo(workers);

        // The first server starts its second application, or its new peer a first.
        cluster.kubectl("delete", "pod", nameOf(second));
        awaitServers();
        awaitOwnerOfAllExecutors(servers());
        assertThat(product.run("verify", urlOf(first)).json().get("tables"))
            .isEqualTo(crawl.tables());
        assertThat(team.log(nameOf(first)) + team.log(nameOf(second)))
            .doesNotContainIgnoringCase("forbidden");

        // This takes the role away first, so only their owner's end removes the executors.
        cluster.attempt("helm", "uninstall", "index").text();
        kubelet.await(() -> cluster.pods("").isEmpty());
      } finally {
        kubelet.stop();
      }
    }
  }

  private void install(S3Server s3) throws Exception {
    String store = s3.newLocation();
    product.environment.putAll(s3.environment());
    product.environment.put("DELTAFORGE_TOKEN", TOKEN);
    product.run("init", store, "--pipeline=webindex", "--partitions=9").json();
    String bucket =
        "{apiVersion: v1, kind: Secret, metadata: {name: bucket}, stringData: %s}"
            .formatted(Product.JSON.writeValueAsString(s3.environment()));
    cluster.kubectl("create", "--filename=" + cluster.write("---\n" + bucket));
    cluster.kubectl(
        "create", "secret", "generic", "tokens", "--from-literal=DELTAFORGE_ADMIN_TOKEN=" + TOKEN);
    port = FreePorts.claim();
    String values = "--values=" + cluster.write(VALUES.formatted(store, port, cluster.url));
    String chart = folder.resolve("deltaforge/chart").toString();
    Path objects =
        cluster.write(cluster.attempt("helm", "template", "index", chart, values).text());
    cluster.kubectl(
        "apply",
        "--dry-run=server",
        "--validate=strict",
        "--warnings-as-errors",
        "--filename=" + objects);
    cluster.attempt("helm", "install", "index", chart, values).text();
    awaitServers();
  }

  /** By Spark's own limit, the seventh loss would end the server. */
  private void eachReplacementTakesOverTheLostShard(JsonNode leader) throws Exception {
    kubelet.await(() -> workersOf(leader).size() == EXECUTORS);
    for (int loss = 0; loss < 9; loss++) {
      List<String> expected = workersOf(leader);
      int shard = loss % EXECUTORS;
      String lost = expected.get(shard);
      JsonNode pod =
          executors().stream()
              .filter(it -> lost.startsWith(addressOf(it) + ":"))
              .findAny()
              .orElseThrow();

      kubelet.processOf(pod).destroyForcibly();
      kubelet.await(
          () -> workersOf(leader).stream().filter(it -> !it.equals(lost)).count() == EXECUTORS);

      List<String> workers = workersOf(leader);
      expected.set(shard, workers.get(shard));
      assertThat(workers).isEqualTo(expected);
    }
  }

  private JsonNode publish(JsonNode server, Path batch) throws Exception {
    return new TeamServer(product, kubelet.processOf(server), urlOf(server)).publish(batch);
  }

  private void awaitServers() throws Exception {
    kubelet.await(
        () -> cluster.get("deployment", "index").at("/status/readyReplicas").asInt() == 2);
  }

  /** Waits until the cluster's only executors are running, and belong to one of these servers. */
  private JsonNode awaitOwnerOfAllExecutors(List<JsonNode> candidates) throws Exception {
    List<JsonNode> owner = new ArrayList<>();
    kubelet.await(
        () -> {
          List<JsonNode> pods = executors();
          return pods.size() == EXECUTORS
              && owner.addAll(
                  candidates.stream()
                      .filter(server -> pods.stream().allMatch(pod -> runsFor(server, pod)))
                      .toList());
        });
    return owner.get(0);
  }

  private static boolean runsFor(JsonNode server, JsonNode pod) {
    return pod.at("/status/phase").asText().equals("Running")
        && pod.at("/metadata/ownerReferences/0/name").asText().equals(nameOf(server));
  }

  private List<JsonNode> servers() throws Exception {
    return cluster.pods("app.kubernetes.io/component=server");
  }

  private List<JsonNode> executors() throws Exception {
    return cluster.pods("app.kubernetes.io/component=executor");
  }

  /** Returns their names, in the order of their shards. */
  private List<String> workersOf(JsonNode server) throws IOException {
    List<String> names = new ArrayList<>();
    get(server, "/v1/workers").get("preferred_workers").forEach(it -> names.add(it.asText()));
    return names;
  }

  private JsonNode get(JsonNode server, String path) throws IOException {
    var connection = URI.create(urlOf(server) + path).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + TOKEN);
    try (var body = connection.getInputStream()) {
      return Product.JSON.readTree(body);
    }
  }

  private String urlOf(JsonNode server) {
    return "http://" + addressOf(server) + ":" + port;
  }
}
