package dev.deltaforge.cli.command.read;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.RunReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "history", header = "List the kept versions, with their batches and cost.")
public final class HistoryCommand extends TargetCommand {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show the newest N. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Option(
      names = "--steps",
      description = "Show the rows and time of each step in the run that made one version.")
  boolean steps;

  @Option(names = "--version", paramLabel = "N", description = "With --steps. Default: the newest.")
  Long version;

  @Override
  protected int call(Service service) {
    require(limit >= 1, "--limit must be at least 1.");
    require(steps || version == null, "--version goes with --steps.");
    if (steps) {
      JsonNode made = service.version(orNewest(version, service));
      require(made.path("run").has("stages"), "No run has made that version.");
      return report(
          made,
          () ->
              "Version %s, by step:\n%s"
                  .formatted(
                      made.path("version"),
                      RunText.steps(WIRE.read(made.path("run"), RunReport.class))));
    }
    JsonNode history = service.history(limit);
    return report(history, () -> RunText.history(history.path("versions")));
  }
}
