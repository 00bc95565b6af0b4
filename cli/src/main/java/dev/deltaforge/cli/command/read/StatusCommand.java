package dev.deltaforge.cli.command.read;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.cli.text.DeploymentText;
import dev.deltaforge.cli.text.Problems;
import dev.deltaforge.cli.text.ProgressText;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.client.ActiveWork;
import dev.deltaforge.client.Service;
import dev.deltaforge.client.Status;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    header = "Show the newest version, pending batches, work under way and the last failure.")
public final class StatusCommand extends TargetCommand {
  @Option(
      names = "--check",
      description =
          "Exit with 1 if an operator is needed: for a failed run or build, a hold, a connector that is failing or paused, or an expired consumer.")
  boolean checks;

  @Override
  protected int call(Service service) {
    Status status = service.status();
    ActiveWork work = service.activeWork();
    ObjectNode both = (ObjectNode) WIRE.tree(status);
    both.setAll((ObjectNode) WIRE.tree(work));
    List<String> problems = checks ? Problems.in(status) : List.of();
    if (checks) {
      both.set("problems", WIRE.tree(problems));
    }
    report(
        both,
        () ->
            withTarget(RunText.of(status))
                + "\n"
                + deployment(service, status)
                + sample(status.sample())
                + noise(status.noise())
                + ConnectorText.of(status.connectors(), status.consumers())
                + text(work));
    if (!problems.isEmpty()) {
      err().println("An operator is needed: " + String.join("; ", problems) + ".");
    }
    return problems.isEmpty() ? DONE : FAILED;
  }

  private static String sample(JsonNode sample) {
    return sample == null
        ? ""
        : "Each run maps some unchanged records again, to check that they give the same rows. A pass over all takes about %s (%s).\n"
            .formatted(
                Words.count(sample.path("round_runs").asLong(), "run"),
                Words.seconds(sample.path("round_s").asDouble()));
  }

  private static String noise(JsonNode noise) {
    if (noise == null) {
      return "";
    }
    long lines = noise.path("lines").asLong();
    StringBuilder text = new StringBuilder();
    if (lines > 0) {
      text.append(
          "%s of this version differed only in noise.\n".formatted(Words.count(lines, "line")));
    }
    for (var input : noise.path("inputs").properties()) {
      long unfetched = input.getValue().path("unfetched").asLong();
      if (unfetched > 0) {
        text.append(
            "'%s' has about %s not sent since deployment %d changed its function. Those may be of earlier fetches.\n"
                .formatted(
                    input.getKey(),
                    Words.count(unfetched, "record"),
                    input.getValue().path("since").asLong()));
      }
    }
    return text.toString();
  }

  /**
   * The status itself names only a deployment that is not live. A server is not asked for the
   * others, since it must give its status at once even while it cannot reach the store.
   */
  private static String deployment(Service service, Status status) {
    String notLive = DeploymentText.of(status);
    return notLive.isEmpty() && service instanceof CommandService
        ? DeploymentText.live(service.deployments().path("deployments"))
        : notLive;
  }

  private static String text(ActiveWork work) {
    return Stream.of(
            Stream.ofNullable(work.running())
                .map(run -> ProgressText.of("Making version " + run.version(), run)),
            Stream.ofNullable(work.building())
                .map(build -> ProgressText.of("Building the new job", build)),
            work.verifying().stream()
                .map(check -> ProgressText.of("Verifying version " + check.version(), check)))
        .flatMap(texts -> texts)
        .collect(Collectors.joining());
  }
}
