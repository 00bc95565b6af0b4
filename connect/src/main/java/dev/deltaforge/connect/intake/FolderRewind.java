package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.Contents.Content;
import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Prepares a folder's replay or reload. Each file that it must take again has to be there, or else
 * a copy, as in an archive within the folder. A file that an operator skipped stays out.
 */
final class FolderRewind {
  private static final int FILES_AT_ONCE = 10_000;
  private static final int MOST_NAMED = 20;

  private final Intake intake;
  private final Intake.Rewind rewind;
  private final WatchedFolder folder;
  private final FolderMarks marks;
  private final Contents contents;

  /** The files that are gone, and for which a copy stands in. */
  private final Set<String> replaced = new HashSet<>();

  private final List<String> named = new ArrayList<>();
  private long missing;

  FolderRewind(Intake intake, WatchedFolder folder, FolderMarks marks) {
    this.intake = intake;
    this.rewind = intake.rewind().orElseThrow();
    this.folder = folder;
    this.marks = marks;
    this.contents = new Contents(intake, folder);
  }

  /** Throws if files are missing, unless the operator has accepted that. */
  void prepare() {
    marks.keepReservations();
    checkAll();
    if (missing > 0) {
      folder.forEachByPath(FILES_AT_ONCE, this::offerAsCopy, unfinished -> {});
    }
    if (!replaced.isEmpty()) {
      checkAll();
    }
    if (missing > 0) {
      intake.missing(
          "These files under %s are gone: %s%s"
              .formatted(
                  folder.nameOf(""),
                  String.join(", ", named),
                  missing > named.size() ? ", and %d more".formatted(missing - named.size()) : ""));
    }
  }

  private void checkAll() {
    missing = 0;
    named.clear();
    List<String> paths = new ArrayList<>();
    marks.forEachPath(
        path -> {
          if (undone(path).isPresent()) {
            paths.add(path);
          }
          if (paths.size() == FILES_AT_ONCE) {
            checkEach(paths);
          }
        });
    checkEach(paths);
  }

  private void checkEach(List<String> paths) {
    List<Optional<Found>> files = folder.storage().each(paths, folder::find);
    for (int i = 0; i < paths.size(); i++) {
      check(paths.get(i), files.get(i));
    }
    paths.clear();
  }

  private void check(String path, Optional<Found> file) {
    FileMark mark = undone(path).orElseThrow();
    if (stoodInForAKeptFile(mark)) {
      marks.set(path, new FileMark(mark.stamp(), Fate.COPY, mark.place(), mark.checksum()).text());
    } else if (wasSkipped(mark)) {
      marks.set(path, new FileMark(mark.stamp(), Fate.OUT, mark.place(), mark.checksum()).text());
      if (marks.everOf(path).stream().anyMatch(it -> it.gaveRecords() && !wasSkipped(it))) {
        miss(path + " as it was before its skipped change");
      }
    } else if (file.isEmpty()) {
      if (!replaced.contains(path)) {
        miss(path);
      }
      return;
    } else if (marks.of(path).filter(it -> !contents.isUnchanged(file.get(), it)).isPresent()) {
      // What was undone is a change that the operator had the source take.
      marks.reserve(path, mark.place());
    }
    if (mark.fate() == Fate.EDITED && !intake.reloads()) {
      miss(path + " as it was before its skipped change");
    }
  }

  /** A copy that was taken in a file's place is a mere copy again once that file's mark is back. */
  private boolean stoodInForAKeptFile(FileMark mark) {
    return contents.withBytes(mark.checksum()).stream()
        .flatMap(it -> marks.of(it.path()).stream())
        .anyMatch(it -> it.gaveRecords() && it.place().equals(mark.place()));
  }

  private boolean wasSkipped(FileMark mark) {
    return rewind.skipped().stream().anyMatch(it -> it.has(mark.place().step()));
  }

  private void miss(String name) {
    if (missing++ < MOST_NAMED) {
      named.add(name);
    }
  }

  /** Returns a file's mark if it gave records that the source must now take again. */
  private Optional<FileMark> undone(String path) {
    return marks
        .left(path)
        .filter(FileMark::gaveRecords)
        .filter(it -> !marks.of(path).map(FileMark::place).equals(Optional.of(it.place())));
  }

  private void offerAsCopy(Found file) {
    Optional<FileMark> own = marks.left(file.path()).filter(it -> it.fate() != Fate.UNKNOWN);
    if (marks.of(file.path()).isPresent() || own.filter(it -> it.fate() != Fate.COPY).isPresent()) {
      return;
    }
    // The operator may have corrected the copy, so its mark counts before its bytes.
    var copy =
        new Content(
            file.path(), own.map(FileMark::checksum).orElseGet(() -> folder.checksumOf(file)));
    for (Content original : contents.everWithBytes(copy.ofBytes())) {
      Optional<FileMark> mark =
          undone(original.path())
              .filter(it -> !wasSkipped(it))
              .filter(
                  it ->
                      it.fate() == Fate.UNKNOWN
                          || (it.fate() == Fate.TAKEN && it.checksum().equals(copy.ofBytes())));
      if (mark.isPresent()
          && contents.agree(original, copy)
          && folder.find(original.path()).isEmpty()
          && replaced.add(original.path())) {
        marks.reserve(file.path(), mark.get().place());
        return;
      }
    }
  }
}
