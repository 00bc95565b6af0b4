package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Secret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "new",
    header = "Describe a cluster of many machines, and generate its secret.",
    description = "HOSTS are names separated by commas, with ranges: a,b,worker[1-250]")
final class NewCommand extends FolderCommand {
  @Option(
      names = "--control",
      paramLabel = "HOSTS",
      required = true,
      description = "Three or more machines for the servers and the control daemons.")
  String control;

  @Option(
      names = "--workers",
      paramLabel = "HOSTS",
      required = true,
      description = "Four or more machines that each run a DataNode and a Spark worker.")
  String workers;

  @Option(names = "--first-port", paramLabel = "P", description = "Of 36 in a row. Default: 9000.")
  Integer firstPort;

  @Option(
      names = "--zone",
      paramLabel = "NAME=HOSTS",
      description = "Machines that can fail together. Needed for over 20 workers.")
  Map<String, String> zones;

  @Mixin DescriptionOptions options;

  @Override
  public Integer call() throws IOException {
    Description hosts =
        Description.ofHosts(firstPort, Map.of("control", control, "worker", workers))
            .with(Description.ofZones(zones));
    Description description = Descriptions.withFixedNameNodes(hosts.with(options.description()));
    Path file = Descriptions.create(folder, description);
    Path secret = Secret.beside(file);
    return report(
        Map.of("description", file.toString(), "secret", secret.toString()),
        () ->
            """
            Copy %s and %s to every machine, and there run:
              deltaforge node cluster.toml --dir /var/lib/deltaforge"""
                .formatted(file, secret));
  }
}
