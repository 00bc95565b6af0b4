package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.client.Service;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "changes",
    header = "List the rows that went and came between two versions.",
    description = {
      "Prints a line for each: {\"op\": \"-\" or \"+\", \"row\": {...}}.",
      "Under a key, those that went are first. The list is whole only if the exit code is 0."
    })
public final class ChangesCommand extends TargetCommand {
  @Parameters(index = "1", paramLabel = "TABLE", description = "The name of an output table.")
  String table;

  @Parameters(
      index = "2..*",
      paramLabel = "KEY",
      description = "Only the rows under these leading fields of the key.")
  List<String> key = new ArrayList<>();

  @Option(names = "--from", paramLabel = "N", description = "Default: the version before M.")
  Long from;

  @Option(
      names = "--from-id",
      paramLabel = "ID",
      description =
          "Fail unless version N has this id. Away from a terminal, --from needs it or --to.")
  String fromId;

  @Option(
      names = "--to",
      paramLabel = "M",
      description = "Default: the newest version. `candidate` is the job of `deploy --hold`.")
  String target;

  @Option(
      names = "--upserts",
      description = "Print one line for each key instead: an upsert with its row, or a delete.")
  boolean upserts;

  @Option(
      names = "--fields",
      split = ",",
      paramLabel = "F",
      description = "As --upserts, with only the key and these fields.")
  List<String> fields = new ArrayList<>();

  @Override
  protected int call(Service service) throws IOException {
    if ("candidate".equals(target)) {
      require(
          from == null && fromId == null && !upserts && fields.isEmpty(),
          "--to candidate compares with the live job's rows of the same input, and takes only a KEY.");
      service.candidateChanges(table, key, out().bytes());
      return DONE;
    }
    require(
        target == null || target.matches("-?[0-9]{1,18}"), "--to takes a version, or candidate.");
    Long to = target == null ? null : Long.valueOf(target);
    boolean follows = from != null && to == null;
    require(
        !follows || from == 0 || fromId != null || out().isTerminal(),
        """
        Add --to for a single look at the changes. To follow them, add --from-id with the id that \
        this command reported last, or that `status --json` shows: a rebuilt or restored store \
        can have another version with the same number.""");
    long end = orNewest(to, service);
    long start = from != null ? from : service.version(end).path("previous").asLong();
    String startId =
        fromId != null || start == 0 ? fromId : service.version(start).path("id").asText();
    String endId;
    if (upserts || !fields.isEmpty()) {
      require(key.isEmpty(), "A KEY does not go with --upserts or --fields.");
      endId = service.upserts(table, fields, start, startId, end, out().bytes());
    } else {
      endId = service.changes(table, key, start, startId, end, out().bytes());
    }
    if (follows) {
      err().println("Go on with --from %d --from-id %s".formatted(end, endId));
    }
    return DONE;
  }
}
