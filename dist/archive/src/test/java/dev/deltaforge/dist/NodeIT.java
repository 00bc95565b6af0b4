package dev.deltaforge.dist;

import static dev.deltaforge.dist.Product.await;
import static dev.deltaforge.dist.Product.system;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three machines, each played by a loopback address and a folder. They share only the network. */
@Tag("long")
class NodeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Map<Integer, Process> nodes = new HashMap<>();
  private Product product;

  @AfterEach
  void stop() throws Exception {
    for (int machine : nodes.keySet()) {
      nodes.get(machine).destroy();
      nodes.get(machine).waitFor();
      product.run("cluster", "down", home(machine));
    }
  }

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void aWipedJournalNodeIsRestartedOnlyOnceBothPeersCanBeRead() throws Exception {
    product = new Product(folder);
    String hosts = "127.0.0.[1-3]";
    String port = "--first-port=" + ThreadLocalRandom.current().nextInt(3000, 9000);
    String workers = hosts + ",127.0.0.2";
    product.run("cluster", "new", folder, "--control", hosts, "--workers", workers, port).json();
    for (int machine = 1; machine <= 3; machine++) {
      start(machine);
    }
    await(() -> Files.exists(home(1).resolve("logs/server-1.log")) && status(1).healthy());

    nodes.get(3).destroyForcibly().waitFor();
    ClusterStatus third = status(3);
    ClusterStatus first = status(1);
    first.kill("journal-1", "datanode-1");
    system("rm", "-r", first.folder("journal-1"));
    await(() -> log(1).contains("journal-1 is waiting for the disk of journal-3"));
    assertThat(status(1).pids()).containsKey("datanode-1").doesNotContainKey("journal-1");

    start(3);
    await(() -> status(1).healthy());
    assertThat(log(1)).contains("journal-1 has caught up");
    assertThat(status(3).pids()).containsEntry("journal-3", third.pids().get("journal-3"));

    nodes.get(3).destroy();
    nodes.get(3).waitFor();
    assertThat(status(3).json().get("processes")).isEmpty();
  }

  private void start(int machine) throws Exception {
    ProcessBuilder node =
        product.command(
            "node",
            folder.resolve("cluster.toml"),
            "--host=127.0.0." + machine,
            "--dir=" + home(machine),
            "--scratch=" + folder.resolve("scratch" + machine));
    node.redirectErrorStream(true).redirectOutput(folder.resolve("log" + machine).toFile());
    nodes.put(machine, node.start());
  }

  private Path home(int machine) {
    return folder.resolve("machine" + machine);
  }

  private String log(int machine) throws Exception {
    return Files.readString(folder.resolve("log" + machine));
  }

  private ClusterStatus status(int machine) throws Exception {
    return new ClusterStatus(product.run("cluster", "status", home(machine)).json());
  }
}
