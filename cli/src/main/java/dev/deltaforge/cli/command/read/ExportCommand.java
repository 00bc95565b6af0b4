package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.access.ExportDownload;
import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.text.ReportText;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.Export;
import dev.deltaforge.protocol.Format;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    header = "Write the tables or the inputs of one version as files.",
    description = "Each table or input gets a folder, which replaces that of an earlier export.")
public final class ExportCommand extends WorkCommand {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description =
          "A local folder, or hdfs://... or s3://..., which a cluster writes in parallel.")
  String folder;

  @Option(names = "--table", paramLabel = "T", description = "May be repeated. Default: all.")
  List<String> tables = new ArrayList<>();

  @Option(
      names = "--input",
      paramLabel = "NAME",
      description = "Write this input's records instead, as lines for submit. May be repeated.")
  List<String> inputs = new ArrayList<>();

  @Option(names = "--version", paramLabel = "N", description = "Default: the newest.")
  Long version;

  @Option(names = "--format", paramLabel = "jsonl|parquet", description = "Default: jsonl.")
  Format format = Format.JSONL;

  @Option(
      names = "--confirm",
      description = "With --input, go on although quarantined records are left out.")
  boolean confirmed;

  @Override
  protected int call(Service service) {
    require(
        inputs.isEmpty() || (tables.isEmpty() && format == Format.JSONL),
        "--input writes JSON Lines, and goes with neither --table nor another --format.");
    long number = orNewest(version, service);
    for (String input : inputs) {
      require(
          confirmed || !hasQuarantined(service, number, input),
          """
          The input '%s' has quarantined records, which an export leaves out. Nothing was exported. \
          `quarantined` shows them. Release them first, or add --confirm."""
              .formatted(input));
    }
    for (String input : inputs) {
      if (service.version(number).path("run").path("noise").path("inputs").has(input)) {
        err()
            .printf(
                "Note: these are the kept records of '%s'. A later line that differed only in noise did not replace its record.%n",
                input);
      }
    }
    Export export;
    try (ProgressLine progress = new ProgressLine(err())) {
      progress.show("Exporting version " + number);
      export = export(service, number);
    }
    return report(export, () -> ReportText.of(export, inputs.isEmpty() ? "table" : "input"));
  }

  private static boolean hasQuarantined(Service service, long number, String input) {
    return service instanceof Client servers
        ? servers
            .keptInputs(number)
            .path("inputs")
            .valueStream()
            .anyMatch(
                it -> it.path("name").asText().equals(input) && it.path("quarantined").asLong() > 0)
        : ((CommandService) service).hasQuarantined(number, input);
  }

  private Export export(Service service, long number) {
    // Servers cannot write to a folder of this machine.
    if (service instanceof Client servers && !folder.contains("://")) {
      return inputs.isEmpty()
          ? new ExportDownload(servers, number, format, ExportDownload.Source.TABLES)
              .to(folder, tables)
          : new ExportDownload(servers, number, format, ExportDownload.Source.INPUTS)
              .to(folder, inputs);
    }
    return inputs.isEmpty()
        ? service.export(number, tables, format, folder)
        : service.exportInputs(number, inputs, folder);
  }
}
