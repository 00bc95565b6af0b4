package dev.deltaforge.cli.command.connect;

import dev.deltaforge.protocol.ConnectorSpec;
import picocli.CommandLine.Command;

@Command(
    name = "source",
    header = "Take records from a watched folder, or from another store's table.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AddSourceCommand.class,
      ListConnectorsCommand.class,
      RemoveConnectorCommand.class,
      SyncSourceCommand.class
    })
public final class SourceCommand extends ConnectorGroup {
  @Override
  ConnectorSpec.Kind kind() {
    return ConnectorSpec.Kind.SOURCE;
  }
}
