package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.client.Service;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(name = "remove", header = "Stop one. Its position and the other system's data stay.")
final class RemoveConnectorCommand extends TargetCommand {
  @ParentCommand ConnectorGroup group;

  @Parameters(index = "1", paramLabel = "NAME", description = "Its name.")
  String name;

  @Override
  protected int call(Service service) {
    boolean removed = service.removeConnector(group.kind(), name);
    return report(
        Map.of("removed", removed),
        () ->
            (removed ? "Removed the %s '%s'." : "There is no %s '%s'.")
                .formatted(group.kind(), name));
  }
}
