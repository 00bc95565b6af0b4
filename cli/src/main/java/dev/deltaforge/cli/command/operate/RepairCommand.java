package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.lifecycle.restore.FileRepair;
import dev.deltaforge.lifecycle.restore.LostRecords;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "repair",
    header = "Fetch a store's lost files from a backup, even while it is in use.",
    description = "Names the records that must be sent again. Exits with 1 if a file stays lost.")
public final class RepairCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "STORE", description = "A folder, hdfs://… or s3://…")
  String location;

  @Parameters(
      index = "1..",
      paramLabel = "FILE",
      description = "Files that an error calls damaged. Missing ones are found anyway.")
  List<String> damaged = List.of();

  @Option(names = "--from", paramLabel = "BACKUP", description = "May be repeated.")
  List<String> backups = List.of();

  @Option(names = "--give-up", description = "Delete what stays lost, since its disks are gone.")
  boolean givesUp;

  @Option(names = "--out", paramLabel = "DIR", description = "For lists of keys. Default: here.")
  Path out = Path.of("");

  record Repaired(
      List<String> fetched,
      Set<String> lost,
      List<LostRecords.Keys> resend,
      boolean needsRestore) {}

  @Override
  public Integer call() throws IOException {
    try (Store store = Store.open(Storage.at(location))) {
      FileRepair repair = new FileRepair(store, damaged);
      List<String> fetched = new ArrayList<>();
      for (String from : backups) {
        try (Store backup = Store.openToCopy(Storage.at(from))) {
          fetched.addAll(repair.fetchFrom(backup));
        }
      }
      Set<String> lost = repair.lost();
      if (givesUp) {
        repair.giveUp();
        // A list that is gone no longer hides what else is missing.
        lost = repair.lost();
      }
      LostRecords cost = new LostRecords(store, lost);
      boolean needsRestore = cost.needingRestore().isPresent();
      var done =
          new Repaired(fetched, lost, needsRestore ? List.of() : cost.writeKeys(out), needsRestore);
      var unused = report(done, () -> text(done));
      return lost.isEmpty() ? DONE : FAILED;
    }
  }

  private String text(Repaired done) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Files fetched: %,d. Still lost: %,d.".formatted(done.fetched.size(), done.lost.size()));
    done.lost.stream().limit(20).forEach(file -> lines.add("  " + file));
    if (!done.lost.isEmpty() && !givesUp) {
      lines.add(
          "If their disks will not return and no backup has them, repeat this with --give-up.");
    }
    for (LostRecords.Keys keys : done.resend) {
      lines.add(
          "Send or delete %,d records of '%s', whose keys are in %s. Then run --mode full."
              .formatted(keys.records(), keys.input(), keys.file()));
    }
    if (done.needsRestore) {
      lines.add(
          "The store cannot go on without them. `restore --salvage` lists what to send again.");
    } else if (!done.lost.isEmpty() && done.resend.isEmpty()) {
      lines.add(
          "No current record is lost. `run --mode full` replaces those in state/, and `clean --keep 1` expires the versions that need the others.");
    }
    return String.join("\n", lines);
  }
}
