package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.ConnectorStatus;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParentCommand;

@Command(name = "list", header = "List each one's progress and last failure.")
final class ListConnectorsCommand extends TargetCommand {
  @ParentCommand ConnectorGroup group;

  @Override
  protected int call(Service service) {
    List<ConnectorStatus> all = service.connectors(group.kind());
    return report(
        Map.of(group.kind() + "s", all),
        () ->
            all.isEmpty()
                ? "There are no %ss.".formatted(group.kind())
                : ConnectorText.of(all, List.of()));
  }
}
