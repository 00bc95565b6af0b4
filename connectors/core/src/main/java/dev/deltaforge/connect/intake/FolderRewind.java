package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.Contents.Content;
import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.FolderMarks.Marked;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Prepares a folder's replay or reload. Each content that was taken comes back at its place, from
 * its file, a correction of that file or a copy, or else is named as missing. What an operator left
 * out stays out.
 */
final class FolderRewind {
  private static final int FILES_AT_ONCE = 10_000;
  private static final int MOST_NAMED = 20;

  private final Intake intake;
  private final Intake.Rewind rewind;
  private final WatchedFolder folder;
  private final FolderMarks marks;
  private final Contents contents;
  private final Repeats repeats;

  /** In another folder, other bytes under an old name are no correction. */
  private final boolean isAnotherFolder;

  /** Files are taken in the order of their places, so the input lacks those after this one. */
  private final Place reached;

  /** The places of the copies that stand in, by their paths. */
  private final Map<String, Place> standIns = new HashMap<>();

  /** The files of another folder that have only the name of a taken file. */
  private final List<Found> namesakes = new ArrayList<>();

  private final List<String> named = new ArrayList<>();
  private long missing;
  private long retakes;

  /** The earliest place of a file that comes back. */
  private Place first = new Place(Place.NEXT, 0);

  /** For a reload, the skipped files whose marks do not say so. */
  private Set<String> skippedInFormat6 = Set.of();

  /** Is null until one is needed. */
  private Copies copies;

  FolderRewind(
      Intake intake, WatchedFolder folder, FolderMarks marks, Repeats repeats, String identity) {
    this.intake = intake;
    this.rewind = intake.rewind().orElseThrow();
    this.folder = folder;
    this.marks = marks;
    this.contents = new Contents(intake, folder);
    this.repeats = repeats;
    isAnotherFolder = marks.leftAnotherFolder(identity);
    reached = marks.lastPlace().orElse(new Place(rewind.step(), Long.MAX_VALUE));
  }

  /** Throws if files are missing, unless the operator has accepted that. */
  void prepare(Turns turns, FolderUpgrade upgrade) {
    marks.keepReservations();
    if (intake.reloads()) {
      marks.noteReload();
      skippedInFormat6 = upgrade.skippedPaths(marks);
    }
    List<Marked> undone = new ArrayList<>();
    marks.forEachLeft(
        it -> {
          if (!marks.of(it.key()).equals(Optional.of(it.mark()))) {
            undone.add(it);
          }
          if (undone.size() == FILES_AT_ONCE) {
            planEach(undone);
          }
        });
    planEach(undone);
    for (Found file : namesakes) {
      marks.reopen(file.path(), Place.ofNew(file));
      if (retakes > 0 || !intake.reloads()) {
        marks.makeLate(file.path());
      }
    }
    standIns.forEach(marks::reopen);
    marks.setAll(marks.owing(retakes));
    if (retakes > 0 && marks.lastPlace().isEmpty()) {
      // The replay may wait for its turn before it has taken a file.
      marks.set(FolderMarks.LAST, reached.text());
    }
    List<String> faults = new ArrayList<>();
    long turn = turns.turnOf(first, intake::markHistory);
    if (intake.reloads()) {
      turns.disorderAtOnce(turn).ifPresent(faults::add);
    } else if (!marks.isReloaded(first)) {
      turns.disorderInTurns(turn).ifPresent(faults::add);
    }
    if (missing > 0) {
      faults.add(
          "These files under %s are gone: %s%s"
              .formatted(
                  folder.nameOf(""),
                  String.join(", ", named),
                  missing > named.size() ? ", and %d more".formatted(missing - named.size()) : ""));
    }
    if (!faults.isEmpty()) {
      intake.missing(String.join(". ", faults));
    }
  }

  private void planEach(List<Marked> undone) {
    List<Optional<Found>> files =
        folder
            .storage()
            .each(undone, it -> it.hasItsName() ? folder.find(it.path()) : Optional.empty());
    for (int i = 0; i < undone.size(); i++) {
      plan(undone.get(i), files.get(i));
    }
    undone.clear();
  }

  private void plan(Marked left, Optional<Found> file) {
    FileMark mark = left.mark();
    if (!mark.gaveRecords()) {
      if (isAnotherFolder && file.isPresent() && !isIntact(file, mark)) {
        namesakes.add(file.get());
      } else if (mark.fate() == Fate.OUT || file.isPresent()) {
        settle(left, mark.fate());
      }
    } else if (staysSkipped(mark)) {
      settle(left, Fate.SKIPPED);
    } else if (skippedInFormat6.contains(left.key())) {
      checkWasNotChanged(left);
      settle(left, Fate.SKIPPED);
    } else if (mark.fate() == Fate.UNKNOWN && file.filter(this::repeatsASkipped).isPresent()) {
      if (repeats == Repeats.STOP) {
        miss(left.path() + " as new data (it has the content of a skipped file)");
      }
      settle(left, Fate.COPY);
    } else if (!isInTheInput(mark)) {
      bringBack(left, file);
    } else if (file.isPresent()
        && marks.of(left.path()).isEmpty()
        && !contents.withBytes(mark.checksum()).isEmpty()) {
      // It stood in for a file whose own mark is back.
      settle(left, Fate.COPY);
    }
  }

  /** Format 6 marked a copy, such as an archived file, just like a file that it took. */
  private boolean repeatsASkipped(Found file) {
    if (skippedInFormat6.isEmpty() || repeats == Repeats.TAKE) {
      return false;
    }
    List<Content> firsts = contents.everWithBytes(folder.checksumOf(file));
    return !firsts.isEmpty()
        && firsts.stream().map(Content::path).allMatch(skippedInFormat6::contains);
  }

  private void checkWasNotChanged(Marked taken) {
    String path = taken.path();
    FileMark mark = taken.mark();
    if (mark.fate() == Fate.UNKNOWN
        && marks.everOf(path).stream()
            .anyMatch(it -> it.fate() == Fate.UNKNOWN && !it.place().equals(mark.place()))) {
      miss(path + " as it was before a change that may have been skipped");
    }
  }

  private void bringBack(Marked taken, Optional<Found> file) {
    String path = taken.path();
    FileMark mark = taken.mark();
    checkWasNotChanged(taken);
    boolean isIntact = isIntact(file, mark);
    Optional<String> copy = isIntact ? Optional.empty() : copies().claimFor(taken);
    if (isIntact || (file.isPresent() && !isAnotherFolder)) {
      copy.ifPresent(
          it ->
              miss(
                  "%s as %s has it (if it is no correction of that, but new data, rename it)"
                      .formatted(path, it)));
      retake(mark);
      // Any other file finds its place in its marks' history, which takes no memory.
      if (marks.of(path).isPresent() || marks.reservedFor(path).isPresent() || marks.isLate(path)) {
        marks.reopen(path, mark.place());
      }
      return;
    }
    file.ifPresent(namesakes::add);
    if (copy.isEmpty()) {
      goWithout(taken, file);
      return;
    }
    // Format 6 did not tell a copy from a taken file, so such a copy has been counted as one.
    if (skippedInFormat6.contains(copy.get())
        || marks.left(copy.get()).filter(it -> it.fate() == Fate.UNKNOWN).isEmpty()) {
      retake(mark);
    }
    standIns.put(copy.get(), mark.place());
    settle(taken, Fate.COPY);
  }

  private void retake(FileMark mark) {
    retakes++;
    first = mark.place().compareTo(first) < 0 ? mark.place() : first;
  }

  private void goWithout(Marked taken, Optional<Found> namesake) {
    FileMark mark = taken.mark();
    boolean wasAccepted = mark.fate() == Fate.GONE && intake.reloads();
    if (!wasAccepted && !mark.wasEmpty()) {
      miss(
          taken.path()
              + (taken.hasItsName() && namesake.isEmpty() ? "" : " as it was when it was taken"));
    }
    if (intake.reloads() && namesake.isPresent()) {
      marks.retire(taken.path(), mark.as(Fate.GONE));
    } else if (!intake.reloads() && mark.fate() == Fate.GONE && marks.of(taken.key()).isEmpty()) {
      marks.set(taken.key(), "");
    }
  }

  private void settle(Marked left, Fate fate) {
    marks.setAll(marks.rewriting(left.key(), left.mark().as(fate)));
    if (fate != Fate.COPY) {
      marks.setAll(contents.noting(new Content(left.path(), left.mark().checksum())));
    }
  }

  /** A rollback to before a skip undoes the skip too. */
  private boolean staysSkipped(FileMark mark) {
    long step = mark.place().step();
    return (mark.fate() == Fate.SKIPPED && (intake.reloads() || step <= rewind.step()))
        || rewind.skipped().stream().anyMatch(it -> it.has(step));
  }

  private boolean isInTheInput(FileMark mark) {
    return mark.fate() == Fate.GONE
        ? mark.place().step() <= rewind.step()
        : mark.place().compareTo(reached) <= 0;
  }

  private boolean isIntact(Optional<Found> file, FileMark mark) {
    return file.filter(it -> hasStampOf(it, mark) || contents.isUnchanged(it, mark)).isPresent();
  }

  private boolean hasStampOf(Found file, FileMark mark) {
    return folder.stampOf(file).equals(mark.stamp());
  }

  private void miss(String name) {
    if (missing++ < MOST_NAMED) {
      named.add(name);
    }
  }

  private Copies copies() {
    if (copies == null) {
      copies = new Copies(contents);
      folder.forEachByPath(FILES_AT_ONCE, this::offerAsCopy, unfinished -> {});
    }
    return copies;
  }

  private void offerAsCopy(Found file) {
    Optional<FileMark> own = marks.left(file.path());
    boolean isSpare =
        own.map(it -> !it.gaveRecords() || it.fate() == Fate.UNKNOWN || staysSkipped(it))
            .orElse(repeats != Repeats.TAKE);
    if (!isSpare) {
      return;
    }
    String checksum =
        own.filter(it -> it.fate() != Fate.UNKNOWN && hasStampOf(file, it))
            .map(FileMark::checksum)
            .orElseGet(() -> folder.checksumOf(file));
    if (own.filter(it -> it.fate() == Fate.COPY).isPresent()
        && !isAnotherFolder
        && contents.everWithBytes(checksum).isEmpty()) {
      copies.addCorrected(new Content(file.path(), own.get().checksum()));
    } else {
      copies.add(new Content(file.path(), checksum));
    }
  }
}
