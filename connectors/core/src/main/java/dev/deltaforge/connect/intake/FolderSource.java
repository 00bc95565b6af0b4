package dev.deltaforge.connect.intake;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.LocalPaths;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * Takes each finished file under a folder once, the oldest first. Files arrive in any order, so the
 * position is the set of those taken: a mark for each path, which also shows a later change.
 */
record FolderSource(WatchedFolder folder, RepeatPolicy repeats) implements Source {
  static final String PREFIX = "";

  /** Serves paths, and the URLs of storages. */
  record Provider(Store store) implements SourceProvider {
    @Override
    public String prefix() {
      return PREFIX;
    }

    @Override
    public Set<String> options() {
      return Set.of(
          Sources.SKIP_REVISITS,
          Sources.IGNORE_TABLE_LOG,
          RepeatPolicy.OPTION,
          WatchedFolder.RENAMED,
          WatchedFolder.SORTED_NAMES);
    }

    @Override
    public void check(ConnectorSpec spec) {
      require(
          spec.url().matches("(/|hdfs://|s3://[^/])[^\\x00]*"),
          "No kind of source takes this URL. Name a folder by its absolute path, hdfs://…, s3://… or deltaforge:TARGET#TABLE.");
      spec.options()
          .forEach(
              (name, value) -> {
                List<String> allowed =
                    name.equals(RepeatPolicy.OPTION)
                        ? List.of("stop", "take", "skip")
                        : List.of("true", "false");
                require(
                    allowed.contains(value),
                    "The option '%s' is %s.".formatted(name, String.join(" or ", allowed)));
              });
      String watched = asFolder(spec.url());
      String own = asFolder(store.storage().location());
      require(
          !own.startsWith(watched)
              && (!watched.startsWith(own) || watched.startsWith(own + Folders.INBOX + "/")),
          "The source would take the store's own files. Watch a folder beside the store.");
    }

    @Override
    public Source open(ConnectorConfig config) {
      return new FolderSource(
          new WatchedFolder(
              store.storage().beside(config.spec().url()),
              Boolean.parseBoolean(config.spec().options().get(WatchedFolder.RENAMED)),
              Boolean.parseBoolean(config.spec().options().get(WatchedFolder.SORTED_NAMES))),
          RepeatPolicy.of(config.spec()));
    }

    private static String asFolder(String location) {
      return (BatchFiles.isUrl(location) ? location : LocalPaths.real(Path.of(location)).toString())
          .replaceFirst("/*$", "/");
    }
  }

  @Override
  public void read(Intake intake) throws IOException {
    new FolderRead(intake, folder, repeats).run();
  }

  @Override
  public void close() {
    folder.storage().close();
  }
}
