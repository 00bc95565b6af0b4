package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code linkgraph} on crawls by wget, and holds each version against a Python program and a
 * sink.
 */
@Timeout(value = 40, unit = TimeUnit.MINUTES)
class LinkGraphIT {
  private static final Path ORACLE = Path.of("src/test/resources/linkgraph_oracle.py");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Product product;
  private final Set<String> casesSeen = new HashSet<>();
  private int retriedTasks;

  @BeforeEach
  void unpack() throws Exception {
    Product.assumeInstalled("wget", "python3");
    product = new Product(folder);
  }

  @Test
  void onOneMachine() throws Exception {
    Path store = folder.resolve("store");
    product.run("init", store, "--pipeline=linkgraph").text();

    follow(store, 5);
  }

  @Test
  @Tag("long")
  void onAClusterWithFailingTasks() throws Exception {
    Path cluster = folder.resolve("cluster");
    try {
      var up =
          product.run(
              "cluster",
              "up",
              cluster,
              "--workers=2",
              "--pipeline=linkgraph",
              "--every=off",
              "--set=spark.deltaforge.faults.fail=0.05");

      follow(new ClusterStatus(up.json()).servers(), 50);
    } finally {
      product.run("cluster", "down", cluster);
    }
    assertThat(retriedTasks).isPositive();
  }

  private void follow(Object target, int changes) throws Exception {
    product.run("sink", "add", target, "lake", "--to=iceberg:" + folder.resolve("lake")).text();
    try (RandomWeb web = new RandomWeb(folder, Long.getLong("seed", 1))) {
      for (int change = 0; change <= changes; change++) {
        product.run("submit", target, change == 0 ? web.crawl() : web.change(change)).text();
        JsonNode run = product.run("run", target, "--mode=incremental").json();
        assertThat(run.get("mode").asText()).isEqualTo(change == 0 ? "full" : "incremental");
        retriedTasks += run.at("/tasks/retried").asInt();
        System.out.println("Change " + change + ": " + run);
        compare(target, web.batches, folder.resolve("export-" + change));
        // A sink refuses a table whose key is not unique.
        product.run("sink", "sync", target, "lake").text();
      }
    }
    product.run("verify", target).text();
    assertThat(casesSeen)
        .contains(
            "redirect cycle",
            "long chain",
            "canonical cycle",
            "duplicate",
            "noindex",
            "merged links");
  }

  private void compare(Object target, Path batches, Path export) throws Exception {
    var python = new ProcessBuilder("python3", ORACLE.toString(), batches.toString());
    JsonNode expected = Product.outcomeOf(python, folder).json();
    expected.get("seen").forEach(it -> casesSeen.add(it.asText()));
    product.run("export", target, "--out", export).text();
    for (var table : expected.get("tables").properties()) {
      List<JsonNode> rows = new ArrayList<>();
      try (Stream<Path> files = Files.list(export.resolve(table.getKey()))) {
        for (Path file : files.filter(it -> it.toString().endsWith(".jsonl")).toList()) {
          for (String line : Files.readAllLines(file)) {
            rows.add(Product.JSON.readTree(line));
          }
        }
      }
      assertThat(rows)
          .as("%s in %s", table.getKey(), export)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(table.getValue());
    }
  }
}
