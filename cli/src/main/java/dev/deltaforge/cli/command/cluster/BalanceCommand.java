package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.launcher.Balancing;
import dev.deltaforge.launcher.description.ClusterFolder;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "balance",
    header = "Give new or emptied workers their share of the data.",
    description = "The cluster works meanwhile. It is safe to interrupt, and to repeat.")
final class BalanceCommand extends FolderCommand {
  @Override
  public Integer call() throws IOException, InterruptedException {
    Balancing balancing = new Balancing(ClusterFolder.open(folder));
    err().printf("Moving blocks. The log is %s%n", balancing.log());
    balancing.run();
    return report(Map.of("balanced", true), () -> "The workers have equal shares of the data.");
  }
}
