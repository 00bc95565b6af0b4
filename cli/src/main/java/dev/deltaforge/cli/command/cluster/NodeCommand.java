package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.launcher.NodeLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs in the foreground, as a service manager expects. */
@Command(
    name = "node",
    header = "Run this machine's part of a cluster.",
    description = "Restarts daemons that die, and stops them when it is told to end.")
public final class NodeCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "The description from 'cluster new', with cluster.secret beside it.")
  Path description;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Where data is kept that must last.")
  Path folder;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where caches and shuffle files go, if not under --dir.")
  Path scratch;

  @Option(names = "--logs", paramLabel = "DIR", description = "Where logs go, if not under --dir.")
  Path logs;

  @Option(
      names = "--spot",
      description = "Join as a worker that FILE does not list, and that may go at any time.")
  boolean spot;

  @Option(names = "--zone", paramLabel = "NAME", description = "Where that worker is.")
  String zone;

  @Mixin HostOption host;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, Path> elsewhere = new HashMap<>();
    Optional.ofNullable(scratch).ifPresent(path -> elsewhere.put("scratch", path));
    Optional.ofNullable(logs).ifPresent(path -> elsewhere.put("logs", path));
    require(zone == null || spot, "--zone needs --spot. Other machines have theirs under [zones].");
    NodeLauncher node =
        spot
            ? NodeLauncher.spot(folder, host.name(), Optional.ofNullable(zone))
            : new NodeLauncher(folder, host.name());
    node.run(description, elsewhere);
    return DONE;
  }
}
