package dev.deltaforge.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.client.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes deployments for a person. */
public final class DeploymentText {
  private static final String HOW_TO_CLEAR =
      "Fix the job and deploy it. To stay with the live job, deploy that again, which clears this.";

  private DeploymentText() {}

  /** Says why {@code cancel --deployment} had nothing to end. */
  public static String nothingToCancel(Status status) {
    JsonNode deployment = status.deployment();
    return deployment != null && deployment.path("state").asText().equals("failed")
        ? "No deployment is being built: deployment %s has failed already.\n%s"
            .formatted(deployment.path("number"), HOW_TO_CLEAR)
        : "No deployment is being built.";
  }

  /** Returns whole lines about a deployment that is not live, or nothing. */
  public static String of(Status status) {
    JsonNode deployment = status.deployment();
    if (deployment == null
        || deployment.isNull()
        || status.holds().stream().anyMatch(it -> it.deployment() != null)) {
      return "";
    }
    boolean building = !deployment.path("state").asText().equals("failed");
    return "Deployment %s (%s) %s.\n%s%s"
        .formatted(
            deployment.path("number"),
            deployment.path("pipeline").asText(),
            building
                ? "is not live yet. A server builds it, or else the next run"
                : "failed, and the job before it stays live",
            failure(deployment),
            building ? "" : HOW_TO_CLEAR + "\n");
  }

  /** Returns a line about the newest deployment, if it is live and has replaced another. */
  public static String live(JsonNode deployments) {
    JsonNode newest = deployments.path(0);
    return deployments.size() > 1 && newest.path("state").asText().equals("live")
        ? "Deployment %s (%s) is live.\n"
            .formatted(newest.path("number"), newest.path("pipeline").asText())
        : "";
  }

  /** Returns a table of them, and why the newest failed. {@code versions} is the history. */
  public static String list(JsonNode deployments, JsonNode versions) {
    TextTable table =
        new TextTable(
            ">number",
            "deployed",
            "state",
            "pipeline",
            "recent versions",
            "compared with the row below");
    Map<JsonNode, List<Long>> madeBy = new HashMap<>();
    for (JsonNode version : versions) {
      makerOf(version, deployments)
          .ifPresent(
              maker ->
                  madeBy
                      .computeIfAbsent(maker, first -> new ArrayList<>())
                      .add(version.path("version").asLong()));
    }
    for (JsonNode deployment : deployments) {
      Instant deployed = Instant.parse(deployment.path("deployed").asText());
      table.add(
          deployment.path("number").asText(),
          Words.ago(deployed, Instant.now()),
          deployment.path("state").asText(),
          deployment.path("pipeline").asText(),
          range(madeBy.getOrDefault(deployment, List.of())),
          deployment.path("change").asText());
    }
    return table + bundle(deployments.path(0)) + failure(deployments.path(0));
  }

  private static String bundle(JsonNode deployment) {
    if (!deployment.has("bundle")) {
      return "";
    }
    TextTable table = new TextTable("", "");
    for (Map.Entry<String, JsonNode> part : deployment.path("bundle").properties()) {
      JsonNode value = part.getValue();
      String names =
          value.isArray()
              ? value
                  .valueStream()
                  .map(it -> it.path("name").asText(it.asText()))
                  .collect(Collectors.joining(", "))
              : value.asText();
      if (!names.isEmpty()) {
        table.add(part.getKey().replace('_', ' '), names);
      }
    }
    return "\nDeployment %s has:\n%s".formatted(deployment.path("number"), table);
  }

  /** A job may be deployed twice, so a version counts for the last such deployment before it. */
  private static Optional<JsonNode> makerOf(JsonNode version, JsonNode deployments) {
    Instant published = Instant.parse(version.path("published").asText());
    return deployments
        .valueStream()
        .filter(it -> Set.of("live", "retired").contains(it.path("state").asText()))
        .filter(it -> !it.has("job") || it.path("job").equals(version.path("job")))
        .filter(it -> !Instant.parse(it.path("deployed").asText()).isAfter(published))
        .findFirst();
  }

  private static String range(List<Long> newestFirst) {
    return switch (newestFirst.size()) {
      case 0 -> "none";
      case 1 -> newestFirst.get(0).toString();
      default -> newestFirst.get(newestFirst.size() - 1) + " to " + newestFirst.get(0);
    };
  }

  private static String failure(JsonNode deployment) {
    return Words.indented(deployment.at("/failure/message").asText());
  }
}
