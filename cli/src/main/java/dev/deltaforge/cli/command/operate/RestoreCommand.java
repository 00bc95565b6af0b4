package dev.deltaforge.cli.command.operate;

import static java.util.Comparator.comparing;

import dev.deltaforge.cli.command.RecordBudgetOption;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.Source.SourceFormat;
import dev.deltaforge.lifecycle.restore.Restore;
import dev.deltaforge.lifecycle.restore.Takeover;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      names = "--batches",
      paramLabel = "DIR",
      description =
          "Has the batches that OLD has lost, each as a file or folder that is named after its id, such as ID.jsonl.")
  String batches;

  @Option(
      names = "--skip",
      paramLabel = "ID",
      description = "Leave out this batch. May be repeated.")
  List<String> skipped = new ArrayList<>();

  @Option(
      names = "--skip-lost-ids",
      description = "Leave out the published batches of which OLD has lost even the ids.")
  boolean skipsLostIds;

  @Mixin RecordBudgetOption recordBudget;

  /** The result, where {@code catchUp} is {@code copy}, {@code replay} or {@code none}. */
  record Restored(
      String store,
      String catchUp,
      long version,
      long inputVersion,
      long accepted,
      long laterBatches) {}

  @Override
  public Integer call() {
    require(
        noCatchUp == (oldLocation == null),
        "Name the old store with --catch-up-from. If nothing of it is left or wanted, use --no-catch-up instead.");
    require(
        !noCatchUp || (batches == null && skipped.isEmpty() && !takesOver && !skipsLostIds),
        "--batches, --skip, --skip-lost-ids and --take-over need --catch-up-from.");
    try (Store backup = Store.open(Storage.at(backupLocation))) {
      Restore restore = new Restore(backup, location);
      String method = "none";
      if (noCatchUp) {
        restore.withoutCatchUp();
      } else {
        try (Store opened = openOld()) {
          Store old = skipsLostIds ? opened.doingWithoutLostIds(backup) : opened;
          var options =
              new Restore.Options(filesById(), Set.copyOf(skipped), recordBudget.budget());
          var takeover = new Takeover(restore, old, options);
          if (!takeover.finishIfHandedOver()) {
            Restore.Method used = takesOver ? takeover.run() : restore.catchUpFrom(old, options);
            method = used.name().toLowerCase(Locale.ROOT);
          }
        }
      }
      return report(backup, method);
    }
  }

  private int report(Store backup, String method) {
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
              later),
          () ->
              "Restored %s at version %d. Batches since the backup: %,d%s. Pending: %,d."
                  .formatted(
                      location,
                      head.number(),
                      later,
                      positionsAmong(store, backup),
                      accepted - head.inputVersion()));
    }
  }

  private static String positionsAmong(Store store, Store backup) {
    long moves =
        store
            .receiptsAfter(backup.accepted())
            .filter(it -> it.content().equals(SourceMove.ALONE))
            .count();
    return moves == 0 ? "" : " (%,d with only a source's position)".formatted(moves);
  }

  private Store openOld() {
    try {
      Store old = Store.open(Storage.at(oldLocation));
      old.accepted();
      old.deployment();
      return old;
    } catch (DeltaForgeException e) {
      String reason = e.code() == ErrorCode.NOT_FOUND ? "There is no store there." : e.getMessage();
      throw new DeltaForgeException(
          e.code(),
          """
          Cannot read the logs of %s, so nothing was restored. %s
          If those logs are lost, nothing knows what followed the backup: restore with --no-catch-up."""
              .formatted(oldLocation, reason),
          e);
    }
  }

  /** A name belongs to the id that it equals, with or without the extensions of a batch's file. */
  private Function<String, Optional<String>> filesById() {
    Map<String, String> files = new HashMap<>();
    if (batches != null) {
      try (Storage folder = Storage.at(batches)) {
        List<String> names = folder.list("");
        require(!names.isEmpty(), "There are no batches in " + batches + ".");
        // A text file beside a batch's own is more likely a note.
        for (String name :
            names.stream()
                .sorted(comparing((String it) -> it.endsWith(".txt")).thenComparing(String::length))
                .toList()) {
          Stream.iterate(
                  SourceFormat.stemOf(name),
                  Optional::isPresent,
                  it -> it.flatMap(SourceFormat::stemOf))
              .forEach(id -> files.putIfAbsent(id.orElseThrow(), name));
        }
        names.forEach(name -> files.put(name, name));
      }
    }
    return id ->
        Optional.ofNullable(files.get(id.replace("/", "%2F"))).map(name -> batches + "/" + name);
  }
}
