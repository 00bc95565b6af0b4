package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.launcher.LocalCluster;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.watch.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    header = "Start a whole cluster on this machine, or what of it is not running.",
    description = "Waits until all is healthy. Options are saved in DIR/cluster.toml.")
final class UpCommand extends FolderCommand {
  @Option(names = "--workers", paramLabel = "N", description = "May grow later. Default: 3.")
  Integer workers;

  @Option(names = "--zones", paramLabel = "Z", description = "Deal a new cluster into zones.")
  Integer zones;

  @Option(names = "--retire", paramLabel = "HOSTS", description = "Drain and stop these workers.")
  String retire;

  @Mixin DescriptionOptions options;

  @Option(names = "--wait", paramLabel = "SECONDS", description = "At most. Default: 600.")
  int waitSeconds = 600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Description changes = options.description();
    if (retire != null) {
      changes = changes.with(Description.ofHosts(null, Map.of(Topology.RETIRED, retire)));
    }
    err().printf("Starting the cluster. Its logs are in %s%n", folder.resolve("logs"));
    ClusterStatus status =
        new LocalCluster(folder)
            .up(
                workers == null ? OptionalInt.empty() : OptionalInt.of(workers),
                zones == null ? OptionalInt.empty() : OptionalInt.of(zones),
                changes,
                Duration.ofSeconds(waitSeconds));
    return report(status, () -> ClusterStatusCommand.text(status));
  }
}
