package dev.deltaforge.cli.command.publish;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.client.Service;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Hold;
import java.util.List;
import java.util.stream.Collectors;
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
          "The hold that `status` or `run` has shown. Without it, the holds are only shown.")
  String id;

  @Override
  protected int call(Service service) {
    if (id == null) {
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, choices(service.status().holds()));
    }
    Hold approved = service.approve(id);
    return report(approved, () -> RunText.of(approved));
  }

  /** Only the operator knows which hold they have seen. */
  private static String choices(List<Hold> holds) {
    return holds.isEmpty()
        ? "No check holds anything, so nothing was approved."
        : holds.stream()
            .map(Hold::text)
            .collect(
                Collectors.joining("\n", "Nothing was approved: name the hold with --hold.\n", ""));
  }
}
