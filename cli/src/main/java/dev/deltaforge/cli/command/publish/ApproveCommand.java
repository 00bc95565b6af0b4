package dev.deltaforge.cli.command.publish;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.Hold;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "approve",
    header = "Let the next run publish the batches, or the new job, that a failed check holds.",
    description =
        "It covers only the result that was held. Later batches are checked against that.")
public final class ApproveCommand extends TargetCommand {
  @Option(
      names = "--hold",
      paramLabel = "ID",
      description =
          "The hold that `status` or `run` has shown. Needed once the findings have changed.")
  String id;

  @Override
  protected int call(Service service) {
    Hold approved = service.approve(id != null ? id : onlyHold(service).id());
    return report(approved, () -> RunText.of(approved));
  }

  private Hold onlyHold(Service service) {
    List<Hold> holds = service.status().holds();
    require(!holds.isEmpty(), "No check holds anything, so nothing was approved.");
    require(
        holds.size() == 1,
        "Checks hold both a run and a deployment. See `status`, and name one with --hold.");
    Hold newest = holds.get(0);
    require(
        !newest.changed(),
        "Nothing was approved: the findings have changed since the first hold, so name the one that you mean.\n"
            + newest.text());
    return newest;
  }
}
