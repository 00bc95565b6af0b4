package dev.deltaforge.cli.command;

import java.util.Optional;
import picocli.CommandLine.Option;

/** A command that runs tasks: on this machine's cores, or on a cluster. */
public abstract class WorkCommand extends TargetCommand {
  @Option(
      names = "--spark",
      paramLabel = "URL",
      order = 90,
      description =
          "Do the work on this Spark cluster. If the store has servers, name those instead.")
  String spark;

  @Override
  final Optional<String> sparkUrl() {
    return Optional.ofNullable(spark);
  }
}
