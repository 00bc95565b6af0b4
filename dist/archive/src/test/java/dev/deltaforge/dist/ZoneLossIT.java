package dev.deltaforge.dist;

import static dev.deltaforge.dist.ClusterStatus.get;
import static dev.deltaforge.dist.ClusterStatus.lose;
import static dev.deltaforge.dist.Product.await;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A crawl goes from a watched folder through a cluster of three zones, which loses one. */
@Tag("long")
class ZoneLossIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Product product;
  private Path cluster;

  @AfterEach
  void stop() throws Exception {
    if (product != null) {
      product.run("cluster", "down", cluster);
    }
  }

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void theTablesEqualARerunAfterTheActiveNameNodesZoneIsLostWithItsDisks() throws Exception {
    Product.assumeInstalled("wget");
    product = new Product(folder);
    cluster = folder.resolve("cluster");
    ClusterStatus up =
        new ClusterStatus(
            product
                .run(
                    "cluster",
                    "up",
                    cluster,
                    "--workers=6",
                    "--zones=3",
                    "--every=now",
                    "--partitions=12")
                .json());
    String servers = up.servers();
    try (CrawledSite site = new CrawledSite(folder)) {
      product.run("source", "add", servers, "crawler", "--from", site.archives).text();
      site.crawl();
      await(() -> product.run("status", servers).json().get("version").asInt() > 0);
      JsonNode nameNode = status().active("namenode");
      assertThat(get(nameNode, "/fsck?ugi=root&path=/store&files=1&blocks=1&racks=1").lines())
          .filteredOn(line -> line.contains("Live_repl=3"))
          .isNotEmpty()
          .allSatisfy(block -> assertThat(block).contains("/zone-1/", "/zone-2/", "/zone-3/"));

      List<JsonNode> zone = status().inZone(nameNode.get("zone").asText());
      for (int i = 0; i < 20; i++) {
        site.crawl();
        Thread.sleep(1000);
        if (i == 8) {
          lose(zone);
        }
      }
      product.run("source", "sync", servers, "crawler").text();
      product.run("run", servers).text();
      site.assertTablesEqualARerun(product, servers);

      assertThat(product.run("cluster", "up", cluster).json().get("healthy").asBoolean()).isTrue();
      assertThat(product.run("verify", servers).exitCode()).isZero();
    }
    assertThat(product.run("history", servers).json().findValuesAsText("mode"))
        .containsOnlyOnce("full");

    // Beyond what zones promise: all replicas of all kept input go.
    JsonNode variables = product.run("cluster", "env", cluster).json();
    product.environment.put("HADOOP_CONF_DIR", variables.get("HADOOP_CONF_DIR").asText());
    String store = variables.get("DELTAFORGE_STORE").asText();
    product.run("backup", store, folder.resolve("backup")).text();
    loseBlocksOf("/store/input");
    product.run("cluster", "up", cluster, "--wait=30");
    await(() -> status().json().get("problems").toString().contains("HDFS has lost files"));
    JsonNode server = status().all("server").get(0);
    await(() -> get(server, "/metrics").matches("(?s).*\ndeltaforge_storage_lost_blocks [1-9].*"));

    JsonNode repair = product.run("repair", store, "--from", folder.resolve("backup")).json();
    assertThat(repair.get("fetched")).isNotEmpty();
    await(() -> status().healthy());
    product.run("verify", servers).text();
  }

  /** The DataNodes are killed, and their disks come back without these blocks. */
  private void loseBlocksOf(String path) throws Exception {
    String fsck = get(status().active("namenode"), "/fsck?ugi=root&files=1&blocks=1&path=" + path);
    Set<String> blocks =
        Pattern.compile("blk_\\d+")
            .matcher(fsck)
            .results()
            .map(MatchResult::group)
            .collect(toSet());
    for (JsonNode dataNode : status().all("datanode")) {
      Product.kill(dataNode.get("pid").asLong());
      try (Stream<Path> files = Files.walk(Path.of(dataNode.get("folder").asText()))) {
        for (Path file : files.toList()) {
          if (blocks.contains(file.getFileName().toString().replaceFirst("_\\d+\\.meta", ""))) {
            Files.delete(file);
          }
        }
      }
    }
  }

  private ClusterStatus status() throws Exception {
    return new ClusterStatus(product.run("cluster", "status", cluster).json());
  }
}
