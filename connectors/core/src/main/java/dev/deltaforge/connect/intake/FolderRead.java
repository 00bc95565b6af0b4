package dev.deltaforge.connect.intake;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.FolderQueue.Entry;
import dev.deltaforge.connect.intake.FolderQueue.Kind;
import dev.deltaforge.connect.intake.WatchedFolder.Readiness;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** One read of a folder. No file is taken before one that was finished earlier. */
final class FolderRead {
  private static final int FILES_IN_A_BATCH = 1000;
  private static final long BYTES_IN_A_BATCH = 16L << 30;
  private static final int MOST_OUTDATED_LISTINGS = 5;

  private final Intake intake;
  private final WatchedFolder folder;
  private final FolderMarks marks;
  private final FolderBatch batch;
  private WaitingFiles waiting;
  private List<Entry> lastListed = List.of();

  FolderRead(Intake intake, WatchedFolder folder, RepeatPolicy repeats) {
    this.intake = intake;
    this.folder = folder;
    marks = new FolderMarks(intake, folder);
    batch = new FolderBatch(intake, folder, marks, repeats);
    waiting = new WaitingFiles(folder);
  }

  void run() throws IOException {
    folder.checkIsThere();
    String identity = folder.identity();
    Map<String, String> left = intake.rewind().map(Intake.Rewind::left).orElse(intake.position());
    if (intake.markHistory(FolderMarks.ALL_NAMES).isEmpty()) {
      marks.set(FolderMarks.ALL_NAMES, "yes");
      if (!left.isEmpty() && !marks.areLost()) {
        makeIgnoredFilesLate();
      }
    }
    if (intake.rewind().isPresent()) {
      marks.set(FolderMarks.FOLDER, identity);
      boolean isStepOfSalvage = intake.followsSalvage() && !intake.reloads();
      if (new FolderRewind(intake, folder, marks).run() && isStepOfSalvage) {
        // Its next steps may send batches that are older than any new file.
        return;
      }
    }
    Optional<String> saved = intake.mark(FolderMarks.FOLDER);
    if (saved.isEmpty()) {
      marks.set(FolderMarks.FOLDER, identity);
    }
    Optional<String> other = saved.filter(it -> !it.equals(identity));
    other.ifPresent(this::checkIsMounted);
    try {
      takeAll();
    } finally {
      intake.waiting(waiting.lines());
    }
    // The marks describe another folder once none of its files contradicts them.
    if (other.isPresent()
        && lastListed.stream()
            .allMatch(it -> it.kind() != Kind.CHANGED || marks.isSettled(it.file()))) {
      marks.set(FolderMarks.FOLDER, identity);
      marks.save();
    }
  }

  /**
   * Format 7 passed over names such as {@code _archive}. Format 6, which marked no folder, also
   * passed over those such as {@code event=mail.open}.
   */
  private void makeIgnoredFilesLate() {
    boolean isOfFormat6 = intake.markHistory(FolderMarks.FOLDER).isEmpty();
    FolderQueue.whole(folder, marks).stream()
        .filter(it -> it.kind() == Kind.NEW && !it.isPlaceSaved())
        .map(Entry::path)
        .filter(
            it -> ("/" + it).contains("/_") || (isOfFormat6 && WatchedFolder.hasUnfinishedName(it)))
        .forEach(marks::makeLate);
  }

  /** A server that lacks a mount sees another folder under the path, which is empty. */
  private void checkIsMounted(String other) {
    if (folder.hasPathOf(other) && folder.storage().list("").isEmpty()) {
      require(
          intake.choice() == Resume.SKIP,
          "%s is empty, and is not the folder that the source has read. Check that this machine has its mount. If the folder was made anew, its first file or `source sync --skip --confirm changed` resumes the source."
              .formatted(folder.nameOf("")));
    }
  }

  /**
   * A listing may miss a file that lands meanwhile, and yet see a newer one. A second listing has
   * all that was finished before any file of the first, so it is whole up to the first one's end.
   */
  private void takeAll() throws IOException {
    Entry after = null;
    for (int outdated = 0; outdated < MOST_OUTDATED_LISTINGS; ) {
      List<Entry> first = list(after).entries();
      if (first.isEmpty()) {
        return;
      }
      Place end = first.get(first.size() - 1).place();
      FolderQueue second = list(after);
      List<Entry> due =
          withWholeTies(second).stream().takeWhile(it -> it.place().compareTo(end) <= 0).toList();
      Readiness stop = takeOrKeepPlaces(due, second.entries());
      if (stop == Readiness.CHANGING || due.isEmpty()) {
        outdated++;
      } else if (stop == Readiness.FINISHED && second.isFull()) {
        after = due.get(due.size() - 1);
      } else {
        return;
      }
    }
  }

  /** A full queue may lack files of its last time, so the next one begins with that time. */
  private List<Entry> withWholeTies(FolderQueue queue) {
    List<Entry> all = queue.entries();
    if (!queue.isFull()) {
      return all;
    }
    Place last = all.get(all.size() - 1).place();
    return batch.mayBeTied(last) && !all.get(0).place().equals(last)
        ? all.stream().takeWhile(it -> !it.place().equals(last)).toList()
        : all;
  }

  private FolderQueue list(Entry after) {
    waiting = new WaitingFiles(folder);
    var queue = new FolderQueue(folder, marks, after, waiting);
    lastListed = queue.entries();
    return queue;
  }

  /** An operator who is told of a bad file will edit it, which renews its time. */
  private Readiness takeOrKeepPlaces(List<Entry> due, List<Entry> all) throws IOException {
    try {
      return take(due);
    } catch (DeltaForgeException e) {
      if (e.code().blame() != ErrorCode.Blame.CIRCUMSTANCE) {
        List<Entry> rest = all.stream().filter(it -> !marks.isSettled(it.file())).toList();
        rest.forEach(it -> waiting.add(it.path(), "waits until the source goes on"));
        List<Entry> unplaced = rest.stream().filter(it -> !it.isPlaceSaved()).toList();
        List<Readiness> states = readinessOf(unplaced);
        List<Entry> finished =
            IntStream.range(0, unplaced.size())
                .filter(i -> states.get(i) != Readiness.OPEN)
                .mapToObj(unplaced::get)
                .toList();
        finished.forEach(it -> marks.reserve(it.path(), it.place()));
        if (!finished.isEmpty()) {
          marks.save();
        }
      }
      throw e;
    }
  }

  /** Takes files in turn, and returns the state of the one that it had to stop at, if any. */
  private Readiness take(List<Entry> due) throws IOException {
    for (int from = 0, to; from < due.size(); from = to) {
      to = endOfBatch(due, from);
      List<Readiness> states = readinessOf(due.subList(from, to));
      for (int i = from; i < to; i++) {
        Entry entry = due.get(i);
        Readiness state = states.get(i - from);
        if (isReady(entry, state)) {
          batch.add(entry);
        } else if (state == Readiness.OPEN && !entry.isPlaceSaved()) {
          // It is not finished, so the finished files are ahead of it.
          waiting.add(entry.path(), state.reason);
        } else {
          stopAt(due.subList(i, due.size()), state);
          return state;
        }
      }
      batch.accept();
    }
    return Readiness.FINISHED;
  }

  private boolean isReady(Entry entry, Readiness state) {
    return state == Readiness.FINISHED || (state == Readiness.UNSEEN && isVouchedFor(entry));
  }

  private boolean isVouchedFor(Entry entry) {
    return entry.kind() != Kind.NEW || intake.choice() == Resume.REPLAY;
  }

  private void stopAt(List<Entry> rest, Readiness state) throws IOException {
    String path = rest.get(0).path();
    batch.acceptBefore(rest.get(0));
    if (state == Readiness.UNSEEN) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          "%s %s, so the source has stopped. Have writers use a hidden name and rename each finished file, and add the source again with --option %s=true. If all files there are finished, `source sync --replay --confirm changed` takes them now."
              .formatted(folder.nameOf(path), state.reason, WatchedFolder.RENAMED));
    }
    waiting.add(path, state.reason);
    rest.stream().skip(1).forEach(it -> waiting.add(it.path(), "comes after " + path));
  }

  private List<Readiness> readinessOf(List<Entry> entries) {
    return folder.readinessOf(entries.stream().map(Entry::file).toList());
  }

  /** Files that share a time share a batch, in which they are compared. */
  private int endOfBatch(List<Entry> due, int from) {
    int to = from;
    for (long bytes = 0;
        to < due.size() && to - from < FILES_IN_A_BATCH && bytes < BYTES_IN_A_BATCH;
        to++) {
      bytes += due.get(to).file().status().bytes();
    }
    Place last = due.get(to - 1).place();
    while (batch.mayBeTied(last) && to < due.size() && due.get(to).place().equals(last)) {
      to++;
    }
    return to;
  }
}
