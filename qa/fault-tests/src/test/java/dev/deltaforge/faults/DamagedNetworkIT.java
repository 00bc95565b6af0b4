package dev.deltaforge.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.deltaforge.faults.product.Shell;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class DamagedNetworkIT {
  private static final String CAN_DAMAGE =
      "./isolated sh -c 'nft list tables && tc qdisc show && mount -t cgroup -o net_cls none /mnt'";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /**
   * Two of five machines each miss links to two peers, and the damage outlasts the runs. All
   * shuffle data goes between the workers, as in a big run, and every output is replicated across
   * those links. Speculation is off. It would hide a failed fetch here, but cannot where most tasks
   * have one.
   */
  @Test
  void aBuildAndVerifyGiveTheRightTablesAcrossMissingLinksAndNoTaskFails() {
    buildAndVerify("shuffle.replicateAfter=0s");
  }

  @Test
  void soTheyDoOnTheGrid() {
    buildAndVerify("shuffle.gridAbove=2");
  }

  private void buildAndVerify(String... settings) {
    assumeThat(Shell.attempt(Map.of(), "sh", "-c", CAN_DAMAGE).exitCode())
        .as("this needs root, nftables and iproute2")
        .isZero();
    Stream<Object> command =
        Stream.of(
            "./isolated",
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-jar",
            "target/fault-tests.jar",
            "full-runs",
            Packaged.CLI.home(),
            folder,
            "missing_links",
            "--workers=5",
            "--pages=2000",
            "--share=0.4",
            "--period=3600",
            "--set=spark.speculation=false",
            "--set=spark.deltaforge.preferredWorkers.runBytes=1");
    Stream<String> options = Stream.of(settings).map("--set=spark.deltaforge."::concat);
    String report = Shell.run(Stream.concat(command, options).toArray());
    System.out.print(report);

    assertThat(report).contains("\"retried\":0,").contains("verify");
  }
}
