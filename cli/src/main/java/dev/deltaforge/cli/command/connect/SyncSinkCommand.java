package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Resume;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sync",
    header = "Bring a sink to the newest version, and return.",
    description = "In a copied or restored store, this also lets the servers run the sink again.")
final class SyncSinkCommand extends WorkCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The sink's name.")
  String name;

  @Option(names = "--reload", description = "Load all its tables again, and swap them in.")
  boolean reload;

  @Override
  protected int call(Service service) {
    ConnectorStatus status =
        service.syncConnector(ConnectorSpec.Kind.SINK, name, reload ? Resume.RELOAD : Resume.NONE);
    return report(status, () -> ConnectorText.of(List.of(status), List.of()));
  }
}
