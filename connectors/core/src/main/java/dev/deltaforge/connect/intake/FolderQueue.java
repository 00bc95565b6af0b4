package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.protocol.BatchFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * One listing of the files that a source has still to deal with, in the order in which they count.
 * A file that waited while the source was stopped has the place that it had then. The others follow
 * their time of modification.
 */
final class FolderQueue {
  private static final int FILES_IN_MEMORY = 100_000;
  private static final Comparator<Entry> IN_TURN =
      (one, other) -> one.compareTurn(other.place(), other.path());

  enum Kind {
    /** It is taken unless it is a repeat. */
    NEW,
    /** It is not as it was when the source took it. */
    CHANGED,
    /** It was gone when its turn came, and later files have been taken. */
    LATE
  }

  /** {@code mark} is the one that a {@code CHANGED} file has. */
  record Entry(Found file, Kind kind, Place place, boolean isPlaceSaved, FileMark mark) {
    String path() {
      return file.path();
    }

    int compareTurn(Place otherPlace, String otherPath) {
      return place.equals(otherPlace)
          ? BatchFiles.BYTE_ORDER.compare(path(), otherPath)
          : place.compareTo(otherPlace);
    }
  }

  private final FolderMarks marks;
  private final NavigableSet<Entry> entries = new TreeSet<>(IN_TURN);
  private final WaitingFiles waiting;

  /**
   * Lists the folder in bounded memory. {@code after} is null, or the end of the previous queue.
   */
  FolderQueue(WatchedFolder folder, FolderMarks marks, Entry after, WaitingFiles waiting) {
    this.marks = marks;
    this.waiting = waiting;
    folder.forEachByPath(
        FILES_IN_MEMORY,
        file -> {
          if (!marks.isSettled(file)) {
            entryOf(file)
                .filter(it -> after == null || IN_TURN.compare(it, after) > 0)
                .ifPresent(entries::add);
            while (entries.size() > FILES_IN_MEMORY && (folder.hasSortedNames() || !isOneTie())) {
              entries.pollLast();
            }
          }
        },
        path -> waiting.add(path, "is named like an unfinished file"));
  }

  /** Returns the entries of all files, however many. */
  static List<Entry> whole(WatchedFolder folder, FolderMarks marks) {
    List<Entry> all = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      Entry after = all.isEmpty() ? null : all.get(all.size() - 1);
      var queue = new FolderQueue(folder, marks, after, new WaitingFiles(folder));
      all.addAll(queue.entries);
      hasMore = queue.isFull();
    }
    return all;
  }

  List<Entry> entries() {
    return List.copyOf(entries);
  }

  /** Returns whether more files may follow the last entry. */
  boolean isFull() {
    return entries.size() >= FILES_IN_MEMORY;
  }

  /** Files of one time must be compared, so a queue that has no others holds any number. */
  private boolean isOneTie() {
    return entries.first().place().isNew()
        && entries.first().place().equals(entries.last().place());
  }

  private Optional<Entry> entryOf(Found file) {
    Optional<Place> reserved = marks.reservedFor(file.path());
    Place place = reserved.orElse(Place.ofNew(file));
    Optional<FileMark> now = marks.of(file.path());
    if (now.isPresent()) {
      return Optional.of(new Entry(file, Kind.CHANGED, place, reserved.isPresent(), now.get()));
    } else if (reserved.isPresent()) {
      return Optional.of(new Entry(file, Kind.NEW, place, true, null));
    }
    if (file.status().bytes() == 0) {
      waiting.add(file.path(), "is empty");
      return Optional.empty();
    }
    boolean isLate = marks.isLate(file.path());
    return Optional.of(new Entry(file, isLate ? Kind.LATE : Kind.NEW, place, isLate, null));
  }
}
