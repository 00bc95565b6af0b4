package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.LocalPaths;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each finished file under a folder once, the oldest first. Files arrive in any order, so the
 * position is the set of those taken: a mark for each path, which also shows a later change.
 */
record FolderSource(WatchedFolder folder, Repeats repeats) implements Source {
  private static final Logger LOG = LoggerFactory.getLogger(FolderSource.class);
  private static final String FILES = "files";
  private static final int FILES_IN_A_BATCH = 1000;
  private static final long BYTES_IN_A_BATCH = 16L << 30;
  private static final int FILES_IN_MEMORY = 100_000;
  private static final Comparator<Found> OLDEST_FIRST =
      Comparator.comparingLong((Found it) -> it.status().modifiedNanos())
          .thenComparing(Found::path, BatchFiles.BYTE_ORDER);

  /** Serves paths, and the URLs of storages. */
  record Provider(Storage store) implements SourceProvider {
    @Override
    public String prefix() {
      return "";
    }

    @Override
    public Set<String> options() {
      return Set.of(Sources.SKIP_REVISITS, Sources.IGNORE_TABLE_LOG, Repeats.OPTION);
    }

    @Override
    public void check(ConnectorSpec spec) {
      Sources.require(
          spec.url().matches("(/|hdfs://|s3://[^/])[^\\x00]*"),
          "No module on the class path serves the source's URL. Name a folder by its absolute path, hdfs://…, s3://… or deltaforge:TARGET#TABLE.");
      spec.options()
          .forEach(
              (name, value) -> {
                List<String> allowed =
                    name.equals(Repeats.OPTION)
                        ? List.of("stop", "take", "skip")
                        : List.of("true", "false");
                Sources.require(
                    allowed.contains(value),
                    "The option '%s' is %s.".formatted(name, String.join(" or ", allowed)));
              });
      String watched = asFolder(spec.url());
      String own = asFolder(store.location());
      Sources.require(
          !own.startsWith(watched)
              && (!watched.startsWith(own) || watched.startsWith(own + Folders.INBOX + "/")),
          "The source would take the store's own files. Watch a folder beside the store.");
    }

    @Override
    public Source open(ConnectorConfig config) {
      return new FolderSource(
          new WatchedFolder(store.beside(config.spec().url())), Repeats.of(config.spec()));
    }

    private static String asFolder(String location) {
      return (BatchFiles.isUrl(location) ? location : LocalPaths.real(Path.of(location)).toString())
          .replaceFirst("/*$", "/");
    }
  }

  @Override
  public void read(Intake intake) throws IOException {
    for (Found after = null; ; ) {
      NavigableSet<Found> fresh = oldestNotTaken(intake, after);
      List<Found> files = new ArrayList<>();
      long bytes = 0;
      for (Found file : fresh) {
        files.add(file);
        bytes += file.status().bytes();
        if (files.size() == FILES_IN_A_BATCH
            || bytes >= BYTES_IN_A_BATCH
            || file.equals(fresh.last())) {
          take(intake, folder.finishedAmong(files));
          files.clear();
          bytes = 0;
        }
      }
      if (fresh.size() < FILES_IN_MEMORY) {
        return;
      }
      after = fresh.last();
    }
  }

  @Override
  public void close() {
    folder.storage().close();
  }

  /**
   * Lists the folder in bounded memory. {@code after} is null, or the last file of the previous
   * list.
   */
  private NavigableSet<Found> oldestNotTaken(Intake intake, Found after) {
    NavigableSet<Found> fresh = new TreeSet<>(OLDEST_FIRST);
    List<Found> listed = new ArrayList<>();
    Runnable sift =
        () -> {
          listed.sort(Comparator.comparing(Found::path));
          for (Found file : listed) {
            if (isWanted(intake, file)
                && (after == null || OLDEST_FIRST.compare(file, after) > 0)) {
              fresh.add(file);
              if (fresh.size() > FILES_IN_MEMORY) {
                fresh.pollLast();
              }
            }
          }
          listed.clear();
        };
    folder.forEach(
        file -> {
          listed.add(file);
          if (listed.size() == FILES_IN_MEMORY) {
            sift.run();
          }
        });
    sift.run();
    return fresh;
  }

  private boolean isWanted(Intake intake, Found file) {
    Optional<String> taken = intake.mark(file.path());
    if (taken.isEmpty()) {
      // An empty file has no records, and may yet be filled.
      return file.status().bytes() > 0;
    }
    // A listing may lag, so only a look at the file itself proves a change.
    Predicate<Found> differs = it -> !folder.markOf(it).equals(taken.get());
    if (!differs.test(file) || folder.find(file.path()).filter(differs).isEmpty()) {
      return false;
    } else if (intake.choice() == Resume.NONE) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          "%s has changed since it was taken, so the source has stopped. `source sync --replay-changed` takes all changed files again, and `source sync --skip-changed` goes on without their changes."
              .formatted(folder.nameOf(file.path())));
    }
    return true;
  }

  private void take(Intake intake, List<Found> files) throws IOException {
    if (files.isEmpty()) {
      return;
    }
    Set<Found> changed =
        files.stream()
            .filter(file -> intake.choice() != Resume.NONE && intake.mark(file.path()).isPresent())
            .collect(Collectors.toSet());
    Set<Found> skipped = new HashSet<>(intake.choice() == Resume.SKIP_CHANGED ? changed : Set.of());
    try {
      intake.accept(batchOf(intake, files, changed, skipped));
    } catch (Repeats.MustSkip repeats) {
      files.stream().filter(file -> repeats.paths().contains(file.path())).forEach(skipped::add);
      intake.accept(batchOf(intake, files, changed, skipped));
    }
    for (Found file : skipped) {
      LOG.warn("{} is skipped, as the operator has asked.", folder.nameOf(file.path()));
    }
  }

  private SourceBatch batchOf(
      Intake intake, List<Found> files, Set<Found> changed, Set<Found> skipped) {
    List<Found> read = files.stream().filter(file -> !skipped.contains(file)).toList();
    long count =
        Long.parseLong(intake.position().getOrDefault(FILES, "0"))
            + read.stream().filter(file -> !changed.contains(file)).count();
    return SourceBatch.ofFiles(
            Map.of(FILES, Long.toString(count)),
            folder.toRead(read),
            checksums -> {
              folder.checkUnchanged(files);
              return repeats.unless(intake.choice()).marksFor(intake, folder, read, checksums);
            })
        .marking(files.stream().collect(Collectors.toMap(Found::path, folder::markOf)));
  }
}
