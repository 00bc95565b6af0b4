package dev.deltaforge.connect.intake;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.intake.ContentIndex.Content;
import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.FolderMarks.Marked;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.intake.WatchedFolder.Readiness;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.SyncRequest.Consent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A folder's replay or reload, which is one batch of the files that were taken, in their first
 * order. A file must have its old name and bytes, unless the operator has named it as corrected.
 * What the operator left out stays out.
 */
final class FolderRewind {
  private static final int MOST_NAMED = 20;

  /** A file to take again, whose bytes need not be those of its mark if it is corrected. */
  private record Retake(Marked taken, Found file, boolean isCorrected) {}

  private final Intake intake;
  private final Intake.Rewind rewind;
  private final WatchedFolder folder;
  private final FolderMarks marks;
  private final ContentIndex contents;
  private final List<Marked> undone = new ArrayList<>();
  private final List<Retake> retakes = new ArrayList<>();
  private final List<String> missing = new ArrayList<>();

  FolderRewind(Intake intake, WatchedFolder folder, FolderMarks marks) {
    this.intake = intake;
    this.rewind = intake.rewind().orElseThrow();
    this.folder = folder;
    this.marks = marks;
    this.contents = new ContentIndex(intake, folder);
  }

  /** Returns whether the marks named any file to take again. */
  boolean run() throws IOException {
    marks.keepContentsAndPlaces();
    marks.forEachLeft(this::sort);
    boolean hasTakenFiles = !rewind.left().getOrDefault(FolderBatch.FILES, "0").equals("0");
    if (hasTakenFiles && undone.isEmpty() && marks.areLost()) {
      planAllFiles();
    }
    plan();
    if (!missing.isEmpty()) {
      intake.missing(
          "A file must have its old name and bytes: put it back, or name it with --corrected if it is a correction. These files under %s are gone: %s%s"
              .formatted(
                  folder.nameOf(""),
                  String.join(", ", missing.stream().limit(MOST_NAMED).toList()),
                  missing.size() > MOST_NAMED
                      ? ", and %d more".formatted(missing.size() - MOST_NAMED)
                      : ""));
    }
    if (retakes.stream().anyMatch(it -> it.taken.mark().fate() == Fate.UNKNOWN)) {
      intake.confirm(
          Consent.OVERWRITE,
          "Its marks are lost, or from release 0.3.0, so it would also take the copies and changes that it had skipped. Move those out of the folder first");
    }
    retakes.sort(
        Comparator.comparing((Retake it) -> it.taken.mark().place())
            .thenComparing(it -> it.file.path(), BatchFiles.BYTE_ORDER));
    List<Found> files = retakes.stream().map(Retake::file).toList();
    marks.accept(
        SourceBatch.ofFiles(
            FolderBatch.positionAfter(intake, files.size()),
            folder.toRead(files.stream().filter(it -> it.status().bytes() > 0).toList()),
            checksums -> {
              folder.checkUnchanged(files);
              return marksFor(checksums);
            }));
    intake.endRewind();
    return !undone.isEmpty();
  }

  /** Finds the contents that the input lacks, and keeps the newest word on all other files. */
  private void sort(Marked left) {
    FileMark mark = left.mark();
    long step = mark.place().step();
    Optional<FileMark> then = marks.of(left.key());
    if (mark.gaveRecords() && step > rewind.step()) {
      // A rollback to before a skip undoes the skip too.
      if (intake.reloads()
          && (mark.fate() == Fate.SKIPPED
              || rewind.skipped().stream().anyMatch(it -> it.has(step)))) {
        marks.set(left.key(), mark.as(Fate.SKIPPED).text());
      } else {
        undone.add(left);
      }
    } else if (then.filter(it -> it.equals(mark) || it.wasReplacedBy(mark)).isEmpty()) {
      marks.set(left.key(), mark.text());
    }
  }

  /** Without marks, the files' times are all that is left of their order. */
  private void planAllFiles() {
    for (FolderQueue.Entry entry : FolderQueue.whole(folder, marks)) {
      var place = new Place(intake.nextStep(), entry.place().rank());
      var mark =
          new FileMark(folder.stampOf(entry.file()), Fate.UNKNOWN, place, FileMark.NO_CHECKSUM);
      undone.add(new Marked(entry.path(), entry.path(), mark));
    }
  }

  private void plan() {
    Set<String> corrected = new TreeSet<>();
    rewind.corrected().forEach(it -> corrected.add(folder.pathOf(it)));
    List<Optional<Found>> files = folder.storage().each(undone, it -> folder.find(it.path()));
    for (int i = 0; i < undone.size(); i++) {
      Marked taken = undone.get(i);
      FileMark mark = taken.mark();
      Optional<Found> file = files.get(i);
      if (file.isPresent() && taken.hasItsName() && corrected.remove(taken.path())) {
        retakes.add(new Retake(taken, file.get(), true));
      } else if (mark.wasEmpty()) {
        marks.set(taken.key(), mark.text());
      } else if (file.filter(it -> isIntact(it, mark)).isPresent()) {
        retakes.add(new Retake(taken, file.get(), false));
      } else {
        missing.add(taken.path() + (file.isEmpty() ? "" : " as it was when it was taken"));
        // A reload leaves its records in the input.
        marks.set(taken.key(), (intake.reloads() ? mark : mark.leftOut()).text());
      }
    }
    require(
        corrected.isEmpty(),
        "--corrected names %s, but the source has no such file to take again. Nothing has changed."
            .formatted(String.join(", ", corrected)));
    checkFinished(
        retakes.stream()
            .filter(it -> it.isCorrected || it.taken.mark().fate() == Fate.UNKNOWN)
            .map(Retake::file)
            .toList());
  }

  private boolean isIntact(Found file, FileMark mark) {
    return folder.stampOf(file).equals(mark.stamp()) || contents.isUnchanged(file, mark);
  }

  private void checkFinished(List<Found> files) {
    List<Readiness> states = folder.readinessOf(files);
    for (int i = 0; i < files.size(); i++) {
      if (states.get(i) != Readiness.FINISHED && states.get(i) != Readiness.UNSEEN) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "%s %s, so nothing has changed. Try again."
                .formatted(folder.nameOf(files.get(i).path()), states.get(i).reason));
      }
    }
  }

  private Map<String, String> marksFor(Map<String, String> checksums) {
    Map<String, String> all = new HashMap<>();
    for (Retake retake : retakes) {
      FileMark old = retake.taken.mark();
      String path = retake.file.path();
      var content =
          new Content(path, checksums.getOrDefault(folder.nameOf(path), FileMark.NO_CHECKSUM));
      if (!retake.isCorrected
          && !old.checksum().equals(FileMark.NO_CHECKSUM)
          && !old.checksum().equals(content.ofBytes())) {
        throw new DeltaForgeException(
            ErrorCode.BAD_INPUT,
            "%s has its old size and time, but other bytes, so nothing has changed. Put the old file back, move this one away, or name it with --corrected."
                .formatted(folder.nameOf(path)));
      }
      var mark =
          new FileMark(folder.stampOf(retake.file), Fate.TAKEN, old.place(), content.ofBytes());
      all.putAll(marks.settling(retake.taken.key(), mark));
      contents.noting(content).forEach(all::putIfAbsent);
      all.put(FolderMarks.LAST, old.place().text());
    }
    return all;
  }
}
