package dev.deltaforge.cli.command.connect;

import dev.deltaforge.protocol.ConnectorSpec;
import picocli.CommandLine.Option;

/** Groups the commands for one kind of connector. */
abstract class ConnectorGroup {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  abstract ConnectorSpec.Kind kind();
}
