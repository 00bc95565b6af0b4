package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.protocol.BatchFiles;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * One listing of the files that a source has still to deal with, in the order in which they count.
 * A file that was taken before a replay or reload, or that waited while the source was stopped, has
 * the place that it had then. The others follow their time of modification.
 */
final class FolderQueue {
  private static final int FILES_IN_MEMORY = 100_000;
  private static final Comparator<Entry> IN_TURN =
      Comparator.comparing(Entry::place).thenComparing(Entry::path, BatchFiles.BYTE_ORDER);

  enum Kind {
    /** It is taken unless it is a repeat. */
    NEW,
    /** It was taken before, and a rollback or a reload has undone that. */
    AGAIN,
    /** It gives no records, and only gets its mark back. */
    PASSED,
    /** It is not as it was when the source took it. */
    CHANGED,
    /** It was gone when its turn came, and later files have been taken. */
    LATE
  }

  /** {@code mark} is the one that a {@code PASSED} file gets, or that a {@code CHANGED} one has. */
  record Entry(Found file, Kind kind, Place place, boolean isPlaceSaved, FileMark mark) {
    String path() {
      return file.path();
    }
  }

  private final WatchedFolder folder;
  private final FolderMarks marks;
  private final Contents contents;
  private final Optional<Place> last;
  private final NavigableSet<Entry> entries = new TreeSet<>(IN_TURN);
  private final WaitingFiles waiting;

  /**
   * Lists the folder in bounded memory. {@code after} is null, or the end of the previous queue.
   */
  FolderQueue(
      WatchedFolder folder,
      FolderMarks marks,
      Contents contents,
      Entry after,
      WaitingFiles waiting) {
    this.folder = folder;
    this.marks = marks;
    this.contents = contents;
    this.waiting = waiting;
    last = marks.lastPlace();
    folder.forEachByPath(
        FILES_IN_MEMORY,
        file -> {
          if (!marks.isSettled(file)) {
            entryOf(file)
                .filter(it -> after == null || IN_TURN.compare(it, after) > 0)
                .ifPresent(entries::add);
            if (entries.size() > FILES_IN_MEMORY) {
              entries.pollLast();
            }
          }
        },
        path -> waiting.add(path, "is named like an unfinished file"));
  }

  List<Entry> entries() {
    return List.copyOf(entries);
  }

  /** Returns whether more files may follow the last entry. */
  boolean isFull() {
    return entries.size() == FILES_IN_MEMORY;
  }

  private Optional<Entry> entryOf(Found file) {
    Optional<Place> reserved = marks.reservedFor(file.path());
    if (reserved.isPresent() && !reserved.get().isNew()) {
      return Optional.of(at(file, Kind.AGAIN, reserved.get()));
    }
    Optional<Place> kept = reserved.filter(it -> !wasOvertaken(file, it));
    Place place = kept.orElse(Place.ofNew(file));
    List<FileMark> ever = marks.everOf(file.path());
    String stamp = folder.stampOf(file);
    Optional<FileMark> same = ever.stream().filter(it -> it.stamp().equals(stamp)).findFirst();
    Optional<FileMark> now = marks.of(file.path());
    if (now.isPresent()) {
      // A replay repeats what the operator chose for this very change.
      return Optional.of(
          same.filter(it -> it.place().equals(now.get().place()))
              .map(it -> passed(file, it))
              .orElse(new Entry(file, Kind.CHANGED, place, kept.isPresent(), now.get())));
    }
    FileMark former = reserved.isPresent() || ever.isEmpty() ? null : ever.get(0);
    if (former != null && former.gaveRecords()) {
      return Optional.of(
          at(file, former.fate() == Fate.UNKNOWN ? Kind.NEW : Kind.AGAIN, former.place()));
    } else if (former != null
        && (former.stamp().equals(stamp) || contents.isUnchanged(file, former))) {
      return Optional.of(passed(file, former.restamped(stamp)));
    } else if (file.status().bytes() == 0 && kept.isEmpty()) {
      waiting.add(file.path(), "is empty");
      return Optional.empty();
    }
    return Optional.of(
        new Entry(
            file, reserved.equals(kept) ? Kind.NEW : Kind.LATE, place, reserved.isPresent(), null));
  }

  private Entry at(Found file, Kind kind, Place place) {
    return last.filter(it -> it.compareTo(place) > 0).isPresent()
        ? new Entry(file, Kind.LATE, Place.ofNew(file), true, null)
        : new Entry(file, kind, place, true, null);
  }

  private static Entry passed(Found file, FileMark mark) {
    return new Entry(file, Kind.PASSED, mark.place(), true, mark);
  }

  private boolean wasOvertaken(Found file, Place reserved) {
    return last.filter(
            it -> it.nanos() > reserved.nanos() && it.step() > marks.reservedAt(file.path()))
        .isPresent();
  }
}
