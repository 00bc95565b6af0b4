package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.command.BundleOptions;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.io.Storage;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Names a store, and the bundle of the job to give it. */
final class JobOptions {
  @Parameters(index = "0", paramLabel = "STORE", description = "A folder, hdfs://... or s3://...")
  String store;

  @Mixin BundleOptions bundle;

  /** Connects to the store's storage. */
  Storage storage() {
    Usage.require(
        !TargetCommand.namesServers(store),
        """
          A server never takes code, since whoever can reach it could then run anything. Name the \
          store itself, a folder, hdfs://… or s3://…, in place of %s. Its servers will find the new job there."""
            .formatted(store));
    return Storage.at(store);
  }
}
