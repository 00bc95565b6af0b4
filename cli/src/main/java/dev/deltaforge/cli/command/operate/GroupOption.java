package dev.deltaforge.cli.command.operate;

import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Storage;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Who besides its owner may enter a new store or backup. */
final class GroupOption {
  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Let this group read the new folder, and write to its inbox. Default: nobody.")
  Optional<String> group = Optional.empty();

  Storage appliedTo(Storage storage) {
    group.ifPresent(it -> Privacy.shareWith(it, storage));
    return storage;
  }
}
