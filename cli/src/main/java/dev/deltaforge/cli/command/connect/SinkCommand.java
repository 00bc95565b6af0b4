package dev.deltaforge.cli.command.connect;

import dev.deltaforge.protocol.ConnectorSpec;
import picocli.CommandLine.Command;

@Command(
    name = "sink",
    header = "Keep tables in PostgreSQL, OpenSearch, Iceberg or another system.",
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
