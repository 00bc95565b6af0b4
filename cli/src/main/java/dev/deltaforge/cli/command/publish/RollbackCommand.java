package dev.deltaforge.cli.command.publish;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.BatchText;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.client.Service;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.protocol.Submission;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rollback",
    header = "Accept a batch that makes all inputs what they were in an earlier version.",
    description =
        "Nothing leaves the log: the next run publishes a new version, with the present job. "
            + "The earlier version must still be kept, and is pinned until then.")
public final class RollbackCommand extends TargetCommand {
  @Option(names = "--to", paramLabel = "N", required = true, description = "See `history`.")
  long version;

  @Option(
      names = "--confirm",
      description =
          "Also undo pending batches, which no version holds, or remove more than half of an input.")
  boolean confirmed;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Makes it safe to repeat: the same id and version change nothing.")
  String id;

  @Override
  protected int call(Service service) {
    require(version >= 0, "--to must be the number of a version.");
    Submission batch = id == null ? Submission.fresh() : Submission.fresh().withId(id);
    RolledBack accepted;
    try {
      accepted = service.rollBack(batch.id(), version, confirmed);
    } catch (DeltaForgeException e) {
      if (e.code().blame() == ErrorCode.Blame.CALLER) {
        throw e;
      }
      String advice = "\nThe rollback may have been accepted. Repeat it with --id " + batch.id();
      throw new DeltaForgeException(e.code(), e.getMessage() + advice, e);
    }
    return report(
        accepted, () -> BatchText.of(accepted).stripTrailing() + "\n" + pausedSources(service));
  }

  private static String pausedSources(Service service) {
    try {
      List<ConnectorStatus> sources = service.connectors(ConnectorSpec.Kind.SOURCE);
      return ConnectorText.of(sources.stream().filter(ConnectorStatus::paused).toList(), List.of());
    } catch (DeltaForgeException e) {
      // The rollback has been accepted, so the command must not fail.
      return "The sources could not be listed. `source list` shows which are paused.";
    }
  }
}
