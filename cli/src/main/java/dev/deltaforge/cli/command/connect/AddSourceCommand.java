package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.client.Service;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.DebeziumSettings;
import dev.deltaforge.protocol.LocalPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    header = "Add a source, whose new records the store's servers then take.",
    description =
        "Its password or token is DELTAFORGE_SOURCE_<NAME>_PASSWORD in the servers' environment, if ..._PASSWORD_FOR has its URL.")
final class AddSourceCommand extends TargetCommand {
  private static final String TABLE = "deltaforge:";

  @Parameters(index = "1", paramLabel = "NAME", description = "A name for the source.")
  String name;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "URL",
      description =
          "A folder, hdfs://…, s3://…, kafka://HOST:PORT/TOPIC, iceberg:LOCATION#NAMESPACE.TABLE, delta:PATH or deltaforge:TARGET#TABLE.")
  String url;

  @Option(
      names = "--input",
      paramLabel = "NAME",
      description = "The input to fill. Default: the job's only one.")
  String input;

  @Option(
      names = "--option",
      paramLabel = "K=V",
      description = "A setting of the source, such as skip_revisits=true.")
  Map<String, String> options = new HashMap<>();

  @Override
  protected int call(Service service) {
    String from =
        url.startsWith(TABLE) ? TABLE + absolute(url.substring(TABLE.length())) : absolute(url);
    if (url.startsWith("kafka:")) {
      options.computeIfPresent(DebeziumSettings.OPTION, (option, file) -> settingsIn(file));
    }
    var source =
        new ConnectorSpec(
            ConnectorSpec.Kind.SOURCE,
            name,
            from,
            Stream.ofNullable(input).toList(),
            Map.of(),
            options);
    ConnectorStatus added = service.addConnector(source, null);
    return report(
        added,
        () ->
            "Added the source '%s'%s. Servers keep it going, and `deltaforge source sync` catches it up once."
                .formatted(
                    name,
                    added.source() == null ? "" : ", which goes on from the position that it has"));
  }

  /** The servers may not have the file, and must not save its passwords. */
  private static String settingsIn(String file) {
    if (file.equals(DebeziumSettings.FORMER_WORD)) {
      // The source's refusal says what to do.
      return file;
    }
    try {
      return DebeziumSettings.optionFor(
          file.startsWith("{") ? file : Files.readString(Path.of(file)));
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Cannot read the file %s, which must have the connector's JSON.".formatted(file),
          e);
    }
  }

  /** The servers have another current folder. */
  private static String absolute(String location) {
    return location.matches("(?s)|#.*|[\\w+.-]+:.*")
        ? location
        : LocalPaths.absolute(Path.of(location)).toString();
  }
}
