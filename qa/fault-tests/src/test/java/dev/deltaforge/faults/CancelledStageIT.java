package dev.deltaforge.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The distribution's own logging is under test, so the server is a process of its own. */
class CancelledStageIT {
  private static final int CORES = 4;

  /**
   * Runs go to Spark, where each task waits some seconds for a speculative attempt, which never
   * comes on one host.
   */
  private static final Map<String, String> STALLING =
      Map.of(
          "DELTAFORGE_JAVA_OPTS",
          "-Dspark.deltaforge.faults.stall=1 -Dspark.deltaforge.preferredWorkers.runBytes=1");

  @TempDir Path folder;
  private final Cli cli = Packaged.CLI;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void aCancelledStageLogsOneLineAndNoneForItsTasks() throws IOException {
    Path store = folder.resolve("store");
    Path log = folder.resolve("server.log");
    cli.json("generate", "--pages", 8000, "--loads", "tick", "--out", folder);
    cli.json("init", store, "--pipeline", "webindex");
    cli.json("submit", store, folder.resolve("000-build"));
    int port = FreePorts.claim();
    String url = "http://127.0.0.1:" + port;
    String spark = "--spark=local[" + CORES + "]";
    processes.add(
        cli.with(STALLING).start(log, "serve", store, "--port", port, "--every=off", spark));
    Clock.await("the server", () -> new Http(null).get(url, "/v1/activity", Http.PATIENT).isOk());
    runOnAllCores(url);
    int linesBefore = Files.readAllLines(log).size();

    cli.json("cancel", url);
    // Once another run has all the cores, Spark has heard of the end of every cancelled task.
    Clock.await("the end of the run", () -> !processes.get(1).isAlive());
    runOnAllCores(url);

    assertThat(Files.readAllLines(log).stream().skip(linesBefore))
        .filteredOn(line -> line.matches("(?i).*\\b(stage|task)s?\\b.*"))
        .singleElement()
        .asString()
        .endsWith("is cancelled, with its unfinished tasks.");
  }

  private void runOnAllCores(String url) {
    processes.add(cli.start(folder.resolve("client.log"), "run", url));
    Clock.await(
        "a task on every core",
        () -> {
          Http.Answer activity = new Http(null).get(url, "/v1/activity", Http.PATIENT);
          return activity.json().at("/running/tasks/running").asInt() >= CORES;
        });
  }
}
