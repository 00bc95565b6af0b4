package dev.deltaforge.cli.command.read;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.DeploymentText;
import dev.deltaforge.client.Service;
import picocli.CommandLine.Command;

@Command(
    name = "deployments",
    header = "List the latest deployments: building, held, live, failed, superseded or retired.")
public final class DeploymentsCommand extends TargetCommand {
  private static final int RECENT_VERSIONS = 100;

  @Override
  protected int call(Service service) {
    JsonNode all = service.deployments();
    return report(
        all,
        () ->
            DeploymentText.list(
                all.path("deployments"), service.history(RECENT_VERSIONS).path("versions")));
  }
}
