package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.cli.command.Subcommand;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** A command that works on a cluster's folder. */
abstract class FolderCommand extends Subcommand {
  @Parameters(paramLabel = "DIR", description = "The cluster's folder.")
  Path folder;
}
