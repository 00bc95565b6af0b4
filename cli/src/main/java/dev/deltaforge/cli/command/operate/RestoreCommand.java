package dev.deltaforge.cli.command.operate;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.restore.ResendSteps;
import dev.deltaforge.lifecycle.restore.Restore;
import dev.deltaforge.lifecycle.restore.Salvage;
import dev.deltaforge.lifecycle.restore.Takeover;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    header = "Make a new store from a backup, and catch up with the old one.",
    description = {
      "The new store gets every batch and deployment that the old store accepted after the backup.",
      "It is safe to repeat, also after it was killed. Serve the new store only once it has succeeded."
    })
public final class RestoreCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "BACKUP", description = "A folder, hdfs://… or s3://…")
  String backupLocation;

  @Parameters(index = "1", paramLabel = "NEW", description = "An empty folder, hdfs://… or s3://…")
  String location;

  @Option(
      names = "--catch-up-from",
      paramLabel = "OLD",
      description =
          "The store that the backup was made of. It may be damaged, but must have its logs.")
  String oldLocation;

  @Option(
      names = "--take-over",
      description =
          "Seal OLD for good, and catch up once more. Until then NEW takes no batch of its own.")
  boolean takesOver;

  @Option(names = "--no-catch-up", description = "Do without all that followed the backup.")
  boolean noCatchUp;

  @Option(
      names = "--salvage",
      paramLabel = "DIR",
      description =
          "If OLD cannot be copied, restore the backup, list what to send again, and write what is readable of that to this empty folder.")
  Path salvage;

  /**
   * The result.
   *
   * @param catchUp {@code copy}, {@code salvage} or {@code none}
   */
  record Restored(
      String store,
      String catchUp,
      long version,
      long inputVersion,
      long accepted,
      long laterBatches,
      @JsonInclude(JsonInclude.Include.NON_NULL) Salvage.Report resend) {}

  @Override
  public Integer call() throws IOException {
    require(
        noCatchUp == (oldLocation == null),
        "Name the old store with --catch-up-from. If nothing of it is left or wanted, use --no-catch-up instead.");
    require(
        !noCatchUp || (salvage == null && !takesOver),
        "--salvage and --take-over need --catch-up-from.");
    require(
        salvage == null || !salvage.toString().contains(":/"), "--salvage needs a local folder.");
    try (Store backup = Store.openToCopy(Storage.at(backupLocation))) {
      Restore restore = new Restore(backup, location);
      if (noCatchUp) {
        restore.withoutCatchUp();
        return report(backup, "none", null);
      }
      try (Store old = openOld()) {
        var takeover = new Takeover(restore, old);
        if (takeover.finishIfHandedOver()) {
          return reportAgain(backup);
        }
        Optional<Salvage.Report> resend = Optional.empty();
        if (salvage != null) {
          Path folder = salvage.toAbsolutePath();
          resend =
              takesOver ? takeover.runOrSalvage(folder) : restore.catchUpOrSalvage(old, folder);
        } else if (takesOver) {
          takeover.run();
        } else {
          restore.catchUpFrom(old);
        }
        return report(backup, resend.isPresent() ? "salvage" : "copy", resend.orElse(null));
      }
    }
  }

  /** The command that handed over may have been killed before it printed its steps. */
  private int reportAgain(Store backup) throws IOException {
    Optional<Salvage.Report> resend;
    try (Store restored = Store.open(Storage.at(location))) {
      if (!Restore.forgoesCatchUp(restored)) {
        return report(backup, "none", null);
      }
      resend = salvage == null ? Optional.empty() : Salvage.finalReportIn(salvage, restored);
    }
    require(
        resend.isPresent(),
        """
        %s has taken over without catching up. If that was by a salvage, take the steps in its %s, \
        which --salvage prints again if it names that very folder. If that is gone, salvage to another place without --take-over, \
        and then restore that with --no-catch-up."""
            .formatted(location, Salvage.REPORT));
    return report(backup, "salvage", resend.get());
  }

  private int report(Store backup, String method, Salvage.Report resend) {
    try (Store store = Store.open(Storage.at(location))) {
      if (store.succession().followed().isPresent()) {
        warn(
            List.of(
                "%s takes no batch of its own until you repeat this with --take-over, which seals %s."
                    .formatted(location, oldLocation)));
      }
      Version head = store.head();
      long accepted = store.accepted();
      long later = accepted - backup.accepted();
      return report(
          new Restored(
              store.storage().location(),
              method,
              head.number(),
              head.inputVersion(),
              accepted,
              later,
              resend),
          () ->
              "Restored %s at version %d. Batches since the backup: %,d. Pending: %,d.%s"
                  .formatted(
                      location,
                      head.number(),
                      later,
                      accepted - head.inputVersion(),
                      resend == null ? "" : describe(resend)));
    }
  }

  private String describe(Salvage.Report resend) {
    List<String> lines = new ArrayList<>();
    lines.add("\nIt lacks batches or changes. Before you serve it, do this in order:");
    for (ResendSteps.Step step : resend.steps()) {
      lines.add(
          "  "
              + (step.command() == null
                  ? step.task()
                  : step.command().stream()
                      .map(PoisonRecordException::quoted)
                      .collect(Collectors.joining(" ", "deltaforge ", ""))));
    }
    lines.add("This list is in %s.".formatted(salvage.resolve(Salvage.REPORT)));
    return String.join("\n", lines);
  }

  private Store openOld() {
    try {
      Store old = Store.open(Storage.at(oldLocation));
      if (salvage != null) {
        old.history().readPastLostEntries();
      }
      old.accepted();
      old.deployment();
      return old;
    } catch (DeltaForgeException e) {
      String reason = e.code() == ErrorCode.NOT_FOUND ? "There is no store there." : e.getMessage();
      throw new DeltaForgeException(
          e.code(),
          """
          Cannot read the logs of %s, so nothing was restored. %s
          --salvage DIR reads past lost entries of the batch log. \
          If more is lost, nothing knows what followed the backup: restore with --no-catch-up."""
              .formatted(oldLocation, reason),
          e);
    }
  }
}
