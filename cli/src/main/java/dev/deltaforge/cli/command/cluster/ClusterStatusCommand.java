package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.watch.ClusterStatus;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    header = "Show a cluster's processes, and whether it is healthy.",
    description = "With --json, also each one's ports, folder and log. DIR may be a node's.")
final class ClusterStatusCommand extends FolderCommand {
  private static final String ROW = "%-14s %-12s %8s  %s%n";

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterStatus status = ClusterStatus.of(ClusterFolder.open(folder));
    return report(status, () -> text(status));
  }

  static String text(ClusterStatus status) {
    StringBuilder text = new StringBuilder(ROW.formatted("NAME", "HOST", "PID", "STATE"));
    Stream.concat(status.processes().stream(), status.others().stream())
        .map(
            one ->
                ROW.formatted(
                    one.name(), one.host(), Objects.toString(one.pid(), "-"), one.state()))
        .forEach(text::append);
    text.append(status.healthy() ? "\nHealthy.\n" : "\nNot healthy:\n");
    status.problems().forEach(problem -> text.append("  ").append(problem).append('\n'));
    if (status.blocksShortOfReplicas() > 0) {
      text.append(
          "HDFS may still have to copy %s, so take no other worker away yet.\n"
              .formatted(Words.count(status.blocksShortOfReplicas(), "block")));
    }
    return text + "Servers: " + String.join(",", status.servers());
  }
}
