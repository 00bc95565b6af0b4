package dev.deltaforge.dist;

import static dev.deltaforge.dist.ClusterStatus.get;
import static dev.deltaforge.dist.Product.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the runbook's steps on a cluster of three zones, while a crawl goes on. After each event
 * the tables must equal a rerun, and no full run may have been made.
 */
@Tag("long")
class OperationsIT {
  private static final String SMALL = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Map<String, List<String>> zones =
      new TreeMap<>(
          Map.of(
              "a", new ArrayList<>(List.of("127.0.2.1", worker(1), worker(4))),
              "b", new ArrayList<>(List.of("127.0.2.2", worker(2), worker(5))),
              "c", new ArrayList<>(List.of("127.0.2.3", worker(3), worker(6)))));
  private final ExecutorService crawler = Executors.newSingleThreadExecutor();
  private Product product;
  private Machines machines;
  private CrawledSite site;
  private String servers;

  @AfterEach
  void stop() throws Exception {
    crawler.shutdownNow();
    if (machines != null) {
      machines.stopAll();
      site.close();
    }
  }

  @Test
  @Timeout(value = 45, unit = TimeUnit.MINUTES)
  void noOrdinaryEventCostsDataOrAFullRun() throws Throwable {
    Product.assumeInstalled("wget");
    start();
    underLoad("a zone is frozen", () -> freeze(zoneOfTheNameNode(), Duration.ofMinutes(3)));
    underLoad("a zone is lost", this::loseAZone);
    underLoad("workers are added", this::addWorkers);
    underLoad("workers are retired", this::retireWorkers);
    underLoad("a spot worker comes and goes", this::useASpotWorker);
    underLoad("state is frozen", () -> freeze(holdersOfSomeState(), Duration.ofMinutes(2)));
    underLoad("a rolling upgrade", this::upgrade);
    product.run("verify", servers).text();
  }

  private void start() throws Exception {
    product = new Product(folder);
    product.environment.put("DELTAFORGE_JAVA_OPTS", "-Xmx512m " + SMALL);
    site = new CrawledSite(folder);
    machines = new Machines(folder, product);
    List<Object> words = new ArrayList<>(List.of("cluster", "new", machines.conf, "--every=now"));
    words.addAll(List.of("--control=127.0.2.[1-3]", "--workers=127.0.1.[1-6]"));
    words.add("--first-port=" + ThreadLocalRandom.current().nextInt(3000, 9000));
    words.addAll(List.of("--jvm=server=-Xmx1g " + SMALL, "--jvm=namenode=-Xmx400m " + SMALL));
    zones.forEach((zone, hosts) -> words.add("--zone=" + zone + "=" + String.join(",", hosts)));
    product.run(words.toArray()).text();
    machines.start(product, zones.values().stream().flatMap(List::stream).toList());
    machines.awaitHealth();
    servers = machines.status().servers();
    product.run("source", "add", servers, "crawler", "--from", site.archives).text();
    site.crawl();
    await(() -> version() > 0);
  }

  private void freeze(List<String> hosts, Duration time) throws Exception {
    machines.signal("STOP", hosts);
    Thread.sleep(time.toMillis());
    machines.signal("CONT", hosts);
    machines.awaitHealth();
  }

  private void loseAZone() throws Exception {
    List<String> zone = zoneOfTheNameNode();
    long before = version();
    machines.lose(zone);
    await(() -> version() > before + 20);
    assertThat(machines.status().json().get("problems").toString()).doesNotContain("lost files");
    machines.start(product, zone);
    machines.awaitHealth();
    product.run("cluster", "balance", machines.conf).text();
    await(
        () ->
            blocks("/store/input")
                .allMatch(it -> Stream.of("/a/", "/b/", "/c/").allMatch(it::contains)));
  }

  private void addWorkers() throws Exception {
    machines.describe("127.0.1.\\[1-6]", "127.0.1.[1-8]");
    machines.describe(worker(4), worker(4) + "," + worker(7));
    machines.describe(worker(5), worker(5) + "," + worker(8));
    zones.get("a").add(worker(7));
    zones.get("b").add(worker(8));
    machines.start(product, List.of(worker(7), worker(8)));
    machines.awaitHealth();
    product.run("cluster", "balance", machines.conf).text();
    assertThat(bytesOn(worker(7))).isGreaterThan(bytesOn(worker(1)) / 2);
  }

  private void retireWorkers() throws Exception {
    List<String> leaving = List.of(worker(1), worker(5));
    machines.describe(
        "(?m)^hosts.worker", "hosts.retired = '" + String.join(",", leaving) + "'\n$0");
    machines.awaitHealth();
    assertThat(blocks("/store/input"))
        .isNotEmpty()
        .allMatch(block -> block.matches(".*Live_repl=[3-9].*"));
    machines.stop(leaving);
    zones.values().forEach(zone -> zone.removeAll(leaving));
    machines.awaitHealth();
  }

  private void useASpotWorker() throws Exception {
    List<String> spot = List.of("127.0.3.1");
    int before = machines.status().json().get("live_workers").asInt();
    machines.start(product, spot, "--spot", "--zone=a");
    await(() -> machines.status().json().get("live_workers").asInt() > before);
    long joined = version();
    await(() -> version() > joined + 10);
    machines.lose(spot);
    machines.awaitHealth();
  }

  private void upgrade() throws Exception {
    Product next = new Product(Files.createDirectory(folder.resolve("next"))).asNextRelease();
    next.environment.putAll(product.environment);
    assertThat(next.run("--version").text()).isNotEqualTo(product.run("--version").text());
    for (List<String> zone : zones.values()) {
      machines.stop(zone);
      machines.start(next, zone);
      machines.awaitHealth();
      long before = version();
      await(() -> version() > before + 5);
    }
  }

  private void underLoad(String name, Executable event) throws Throwable {
    Instant began = Instant.now();
    System.out.println(began + " " + name);
    AtomicBoolean isOver = new AtomicBoolean();
    Future<?> crawling =
        crawler.submit(
            () -> {
              while (!isOver.get()) {
                site.crawl();
                Thread.sleep(1000);
              }
              return null;
            });
    event.execute();
    isOver.set(true);
    crawling.get();
    product.run("source", "sync", servers, "crawler").text();
    product.run("run", servers).text();
    site.assertTablesEqualARerun(product, servers);
    JsonNode history = product.run("history", servers, "--limit=10000").json();
    Files.writeString(folder.resolve("history.json"), history.toString());
    assertThat(history.findValuesAsText("mode")).as(name).containsOnlyOnce("full");
  }

  private List<String> zoneOfTheNameNode() throws Exception {
    return zones.get(machines.activeNameNode().get("zone").asText());
  }

  private List<String> holdersOfSomeState() throws Exception {
    List<String> blocks =
        blocks("/store/state").filter(it -> it.split("/127").length == 4).toList();
    List<Integer> ports =
        Pattern.compile("/127[.\\d]+:(\\d+)")
            .matcher(blocks.get(blocks.size() - 1))
            .results()
            .map(it -> Integer.valueOf(it.group(1)))
            .toList();
    return machines
        .status()
        .json()
        .get("others")
        .valueStream()
        .filter(it -> ports.contains(it.at("/ports/data").asInt()))
        .map(it -> it.get("host").asText())
        .toList();
  }

  private Stream<String> blocks(String path) throws Exception {
    return get(machines.activeNameNode(), "/fsck?ugi=root&files=1&blocks=1&racks=1&path=" + path)
        .lines()
        .filter(line -> line.contains("Live_repl="));
  }

  private long bytesOn(String host) throws Exception {
    JsonNode dataNode =
        machines
            .status()
            .json()
            .get("others")
            .valueStream()
            .filter(
                it ->
                    it.get("role").asText().equals("datanode")
                        && it.get("host").asText().equals(host))
            .findAny()
            .orElseThrow();
    return blocks("/store")
        .filter(block -> block.contains(":" + dataNode.at("/ports/data")))
        .mapToLong(block -> Long.parseLong(block.replaceFirst(".* len=(\\d+).*", "$1")))
        .sum();
  }

  /** Returns 0 while no server answers. */
  private long version() throws Exception {
    Product.Outcome status = product.run("status", servers);
    return status.exitCode() == 0 ? status.json().get("version").asLong() : 0;
  }

  private static String worker(int number) {
    return "127.0.1." + number;
  }
}
