package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.command.RecordBudgetOption;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.lifecycle.BackupCheck;
import dev.deltaforge.lifecycle.RepartitionedCopy;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    header = "Copy a store, even while it is in use.",
    description = {
      "The copy has every kept version, and every batch that was accepted before it began.",
      "It is read back against its checksums, and damage fails the command.",
      "It is a store itself, which can be read as it is. See also `restore`."
    })
public final class BackupCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "STORE", description = "A folder, hdfs://… or s3://…")
  String source;

  @Parameters(index = "1", paramLabel = "COPY", description = "An empty folder, hdfs://… or s3://…")
  String copy;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "Give the copy N partitions. That takes a full run, and keeps no older version.")
  Integer partitions;

  @Mixin RecordBudgetOption recordBudget;
  @Mixin GroupOption group;

  record Copied(long version, long inputVersion, String copy) {}

  @Override
  public Integer call() {
    try (Store store = Store.openToCopy(Storage.at(source));
        Storage target = Storage.at(copy)) {
      var change =
          new RepartitionedCopy(
              partitions == null ? store.partitions() : partitions,
              Runtime.getRuntime().availableProcessors(),
              recordBudget.budget());
      Version head = store.copyTo(group.appliedTo(target), BackupCheck::run, change);
      return report(
          new Copied(head.number(), head.inputVersion(), target.location()),
          () ->
              "Copied the store at version %d. To check the copy: deltaforge verify %s"
                  .formatted(head.number(), copy));
    }
  }
}
