package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.server.schedule.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    header = "Add a sink, which the store's servers then keep at the newest version.",
    description =
        "Its password is DELTAFORGE_SINK_<NAME>_PASSWORD in the servers' environment, if ..._PASSWORD_FOR has its URL.")
final class AddSinkCommand extends TargetCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "A name for the sink.")
  String name;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL",
      description =
          "jdbc:postgresql://HOST/DATABASE?user=USER, opensearch:https://USER@HOST:PORT, or iceberg: and a folder or a REST catalog.")
  String url;

  @Option(names = "--table", paramLabel = "T", description = "A table to send. Default: all.")
  List<String> tables = new ArrayList<>();

  @Option(
      names = "--fields",
      paramLabel = "T=F,F",
      description = "Send only the key and these fields of a table.")
  List<String> fields = new ArrayList<>();

  @Option(
      names = "--option",
      paramLabel = "K=V",
      description = "A setting of the sink, such as prefix=web_ or writers=8.")
  Map<String, String> options = new HashMap<>();

  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Keep its changes while it lags by at most so many versions. Default: ${DEFAULT-VALUE}.")
  long keep = ConsumerLimit.DEFAULT.versions();

  @Option(
      names = "--keep-for",
      paramLabel = "TIME",
      description = "And by at most this time. Default: 1d.")
  String keepFor = ConsumerLimit.DEFAULT.seconds() + "s";

  @Override
  protected int call(Service service) {
    Optional<Duration> age = Durations.parse(keepFor);
    require(age.isPresent(), "--keep-for takes a length of time, such as 30m, 12h or 7d.");
    var sink =
        new ConnectorSpec(ConnectorSpec.Kind.SINK, name, url, tables, fieldsByTable(), options);
    return report(
        service.addConnector(sink, new ConsumerLimit(keep, age.get().toSeconds())),
        () ->
            "Added the sink '%s'. Servers keep it up to date, and `deltaforge sink sync` does so once."
                .formatted(name));
  }

  private Map<String, List<String>> fieldsByTable() {
    Map<String, List<String>> byTable = new HashMap<>();
    for (String choice : fields) {
      String[] parts = choice.split("=", 2);
      require(parts.length == 2, "Write --fields as TABLE=FIELD,FIELD.");
      byTable
          .computeIfAbsent(parts[0], table -> new ArrayList<>())
          .addAll(List.of(parts[1].split(",", -1)));
    }
    return byTable;
  }
}
