package dev.deltaforge.cli.command.connect;

import dev.deltaforge.protocol.ConnectorSpec;
import picocli.CommandLine.Command;

@Command(
    name = "sink",
    header = "Keep tables in another system, such as PostgreSQL or OpenSearch.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AddSinkCommand.class,
      ListConnectorsCommand.class,
      RemoveConnectorCommand.class,
      SyncSinkCommand.class
    })
public final class SinkCommand extends ConnectorGroup {
  @Override
  ConnectorSpec.Kind kind() {
    return ConnectorSpec.Kind.SINK;
  }
}
