package dev.deltaforge.connect.intake;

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
  private final Repeats repeats;
  private final Turns turns;
  private WaitingFiles waiting;
  private List<Entry> lastListed = List.of();

  FolderRead(Intake intake, WatchedFolder folder, Repeats repeats, Turns turns) {
    this.turns = turns;
    this.intake = intake;
    this.folder = folder;
    this.repeats = repeats;
    marks = new FolderMarks(intake, folder);
    batch = new FolderBatch(intake, folder, marks, repeats);
    waiting = new WaitingFiles(folder);
  }

  void run(FolderUpgrade upgrade) throws IOException {
    folder.checkIsThere();
    String identity = folder.identity();
    if (intake.rewind().isPresent()) {
      new FolderRewind(intake, folder, marks, repeats, identity).prepare(turns, upgrade);
      if (intake.reloads() && marks.owed() > 0) {
        checkReload();
      }
    }
    upgrade.makeIgnoredFilesLate(marks);
    Optional<String> saved =
        intake.mark(FolderMarks.FOLDER).filter(it -> intake.rewind().isEmpty());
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
    } else if (intake.rewind().isPresent()) {
      marks.save();
    }
  }

  /** A reload that stopped after its first batch would leave old values in place of newer ones. */
  private void checkReload() {
    Entry after = null;
    do {
      FolderQueue queue = list(after);
      List<Entry> due = queue.entries().stream().takeWhile(it -> !it.place().isNew()).toList();
      if (after == null && endOfBatch(due, 0) == due.size()) {
        return;
      }
      for (int from = 0, to; from < due.size(); from = to) {
        to = endOfBatch(due, from);
        List<Entry> entries = due.subList(from, to);
        List<Readiness> states = readinessOf(entries);
        for (int i = 0; i < entries.size(); i++) {
          if (!isReady(entries.get(i), states.get(i))) {
            throw notYet(entries.get(i), states.get(i));
          }
        }
        Map<String, String> checksums =
            intake.check(
                folder.toRead(
                    entries.stream()
                        .map(Entry::file)
                        .filter(it -> it.status().bytes() > 0)
                        .toList()));
        entries.forEach(it -> batch.checkIsNoRepeat(it, checksums));
      }
      after = queue.isFull() && due.size() == lastListed.size() ? due.get(due.size() - 1) : null;
    } while (after != null);
  }

  /** A server that lacks a mount sees another folder under the path, which is empty. */
  private void checkIsMounted(String other) {
    if (folder.hasPathOf(other) && folder.storage().list("").isEmpty()) {
      Sources.require(
          intake.choice() == Resume.SKIP_CHANGED,
          "%s is empty, and is not the folder that the source has read. Check that this machine has its mount. If the folder was made anew, its first file or `source sync --skip-changed` resumes the source."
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
        checkNothingIsOwed();
        return;
      }
      Place end = first.get(first.size() - 1).place();
      FolderQueue second = list(after);
      List<Entry> due =
          second.entries().stream().takeWhile(it -> it.place().compareTo(end) <= 0).toList();
      Readiness stop = takeOrKeepPlaces(due, second.entries());
      if (stop == Readiness.CHANGING || due.isEmpty()) {
        outdated++;
      } else if (stop == Readiness.FINISHED && second.isFull()) {
        after = due.get(due.size() - 1);
      } else {
        if (stop == Readiness.FINISHED) {
          checkNothingIsOwed();
        }
        return;
      }
    }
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
      if (e.code().blame() != ErrorCode.Blame.CIRCUMSTANCE && !isRetakeDue(due)) {
        List<Entry> rest = all.stream().filter(it -> !marks.isSettled(it.file())).toList();
        rest.forEach(it -> waiting.add(it.path(), "waits until the source goes on"));
        List<Entry> unplaced = rest.stream().filter(it -> !it.isPlaceSaved()).toList();
        List<Readiness> states = readinessOf(unplaced);
        List<Entry> finished =
            IntStream.range(0, unplaced.size())
                .filter(i -> states.get(i) != Readiness.OPEN && states.get(i) != Readiness.RECENT)
                .mapToObj(unplaced::get)
                .toList();
        finished.forEach(it -> marks.reserve(it.path(), it.place()));
        if (!finished.isEmpty() || intake.rewind().isPresent()) {
          marks.save();
        }
      }
      throw e;
    }
  }

  /** Takes files in turn, and returns the state of the one that it had to stop at, if any. */
  private Readiness take(List<Entry> due) throws IOException {
    for (int from = 0, to; from < due.size(); from = to) {
      if (due.get(from).place().isNew()) {
        checkNothingIsOwed();
      }
      to = endOfTurn(due, from, endOfBatch(due, from));
      if (to == from) {
        giveWay(due.subList(from, due.size()));
        return Readiness.OUT_OF_TURN;
      }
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

  /** Returns the first of these files that must wait for another source, or else the end. */
  private int endOfTurn(List<Entry> due, int from, int to) {
    for (int i = from; i < to && turns.aheadOfNew().isPresent(); i++) {
      Place place = due.get(i).place();
      if ((i == from || place.step() != due.get(i - 1).place().step())
          && !marks.isReloaded(place)
          && turns.ahead(turns.turnOf(place, intake::markHistory)).isPresent()) {
        return i;
      }
    }
    return to;
  }

  private void giveWay(List<Entry> rest) throws IOException {
    long turn = turns.turnOf(rest.get(0).place(), intake::markHistory);
    String reason = Readiness.OUT_OF_TURN.reason.formatted(turns.ahead(turn).orElseThrow());
    rest.forEach(it -> waiting.add(it.path(), reason));
    marks.noteNextTurn(turn);
    marks.save();
  }

  /** A long replay or reload can lose files after it has found them all. */
  private void checkNothingIsOwed() throws IOException {
    if (marks.owed() > 0) {
      Sources.require(
          intake.choice() == Resume.SKIP_CHANGED,
          "%d of the files under %s went away before a replay or reload could take them, so the source has stopped. Put them back under their names, or go on without them by `source sync --skip-changed`."
              .formatted(marks.owed(), folder.nameOf("")));
      marks.setAll(marks.owing(0));
      marks.save();
    }
  }

  private boolean isReady(Entry entry, Readiness state) {
    return state == Readiness.FINISHED || (state == Readiness.UNENDED && isVouchedFor(entry));
  }

  private DeltaForgeException notYet(Entry entry, Readiness state) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "%s %s, so nothing has changed. Try again."
            .formatted(folder.nameOf(entry.path()), state.reason));
  }

  private boolean isVouchedFor(Entry entry) {
    return entry.kind() != Kind.NEW
        || !entry.place().isNew()
        || intake.choice() == Resume.REPLAY_CHANGED;
  }

  private void stopAt(List<Entry> rest, Readiness state) throws IOException {
    String path = rest.get(0).path();
    if (isRetakeDue(rest)) {
      throw notYet(rest.get(0), state);
    }
    batch.accept();
    if (state == Readiness.UNENDED) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          "%s %s, so the source has stopped. If the file is whole, end its last line, or take it with `source sync --replay-changed`. If writers always rename finished files, add the source again with --option %s=true."
              .formatted(folder.nameOf(path), state.reason, WatchedFolder.RENAMED));
    }
    waiting.add(path, state.reason);
    rest.stream().skip(1).forEach(it -> waiting.add(it.path(), "comes after " + path));
  }

  /** Returns whether a replay or reload has yet to begin, and would begin with these files. */
  private boolean isRetakeDue(List<Entry> rest) {
    return intake.rewind().isPresent() && !rest.get(0).place().isNew();
  }

  private List<Readiness> readinessOf(List<Entry> entries) {
    return folder.readinessOf(entries.stream().map(Entry::file).toList());
  }

  /**
   * Files that are taken again have batches of their own, so that no new file can refuse a replay.
   */
  private static int endOfBatch(List<Entry> due, int from) {
    int to = from;
    for (long bytes = 0;
        to < due.size()
            && to - from < FILES_IN_A_BATCH
            && bytes < BYTES_IN_A_BATCH
            && due.get(to).place().isNew() == due.get(from).place().isNew();
        to++) {
      bytes += due.get(to).file().status().bytes();
    }
    return to;
  }
}
