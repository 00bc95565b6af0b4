package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.SourceMarks.Mark;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Works out what a folder's marks of format 6 do not say. */
record FolderUpgrade(Store store, String source, Intake intake, WatchedFolder folder) {
  private static final int FILES_AT_ONCE = 10_000;

  /**
   * Format 6 passed over folders such as {@code event=mail.open}. Their files have missed their
   * turn, unless the input can have nothing newer. Call this before the folder is first marked.
   */
  void makeIgnoredFilesLate(FolderMarks marks) {
    boolean hasTakenFiles = !intake.position().isEmpty() || marks.owed() > 0;
    if (!hasTakenFiles || !intake.markHistory(FolderMarks.FOLDER).isEmpty()) {
      return;
    }
    List<Found> ignored = new ArrayList<>();
    folder.forEachByPath(
        FILES_AT_ONCE,
        file -> {
          if (WatchedFolder.hasUnfinishedName(file.path()) && file.status().bytes() > 0) {
            ignored.add(file);
          }
        },
        unfinished -> {});
    if (ignored.isEmpty()) {
      return;
    }
    if (intake.isOnlyWriter()) {
      Instant lastBatch = store.sources().of(source).orElseThrow().at();
      ignored.removeIf(
          it -> Instant.EPOCH.plusNanos(it.status().modifiedNanos()).isAfter(lastBatch));
    }
    ignored.forEach(it -> marks.makeLate(it.path()));
  }

  /** Returns the files that kept their marks of format 6 when a rollback undid their records. */
  Set<String> skippedPaths(FolderMarks marks) {
    Set<String> skipped = new HashSet<>();
    if (intake.markAfter(1, FolderMarks.FOLDER).isPresent()) {
      return skipped;
    }
    var fates = new BatchFates(store, source);
    if (fates.isAnyUndone()) {
      marks.forEachLeft(
          it -> {
            if (it.mark().fate() == Fate.UNKNOWN
                && wasSkipped(intake.markHistory(it.key()), fates)) {
              skipped.add(it.key());
            }
          });
    }
    return skipped;
  }

  /** A replay or reload drops a file's mark, and saves it again when it takes the file. */
  private static boolean wasSkipped(List<Mark> history, BatchFates fates) {
    List<Mark> stamps = history.stream().filter(it -> FileMark.isBare(it.value())).toList();
    if (stamps.isEmpty() || history.get(history.size() - 1).value().isEmpty()) {
      return false;
    }
    String last = stamps.get(stamps.size() - 1).value();
    List<Long> steps =
        stamps.stream().filter(it -> it.value().equals(last)).map(Mark::step).toList();
    return steps.stream().anyMatch(fates::isUndone) && steps.stream().noneMatch(fates::isKept);
  }
}
