package dev.deltaforge.cli.command.cluster;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Groups the commands that work on a cluster's folder. */
@Command(
    name = "cluster",
    header = "Start, show or stop a whole cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UpCommand.class,
      ClusterStatusCommand.class,
      BalanceCommand.class,
      DownCommand.class,
      EnvCommand.class,
      NewCommand.class
    })
public final class ClusterCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;
}
