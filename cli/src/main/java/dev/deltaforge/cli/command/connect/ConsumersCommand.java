package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.ConsumerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "consumers",
    header = "List the named readers of changes, for which the store keeps versions.")
public final class ConsumersCommand extends TargetCommand {
  @Option(
      names = "--save",
      paramLabel = "NAME=VERSION",
      description = "First record that a consumer has this version.")
  Map<String, Long> save = new HashMap<>();

  @Option(names = "--remove", paramLabel = "NAME", description = "First forget this consumer.")
  List<String> remove = new ArrayList<>();

  @Override
  protected int call(Service service) {
    save.forEach(
        (name, version) ->
            service.saveConsumer(
                name,
                version,
                version == 0 ? null : service.version(version).path("id").asText(),
                null));
    remove.forEach(service::removeConsumer);
    List<ConsumerStatus> all = service.consumers();
    return report(
        Map.of("consumers", all),
        () -> all.isEmpty() ? "There are no consumers." : ConnectorText.of(List.of(), all));
  }
}
