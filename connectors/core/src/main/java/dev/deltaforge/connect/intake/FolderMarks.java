package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.metadata.SourceMarks.Mark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** The marks of a folder's files, during one read. A key that starts with a slash is no path. */
final class FolderMarks {
  /** Followed by a path, it has the place of a file that is still to be taken. */
  private static final String WAITS = "/waits ";

  /** Stands for the place of a file that was away when its turn came. */
  private static final String LATE = "late";

  /** Followed by a place and a path, it has the mark of a taken file whose name has been reused. */
  private static final String FORMER = "/former ";

  /** Has the place of the last file that gave records. */
  static final String LAST = "/last";

  /** Has the {@linkplain WatchedFolder#identity folder} whose files the marks describe. */
  static final String FOLDER = "/folder";

  /** Has the step that began the last reload. */
  static final String RELOAD = "/reload";

  /** While a replay or reload is under way, has the number of files that it has yet to take. */
  static final String OWED = "/owed";

  /** A mark with its key, which is not its path if another file has had that name since. */
  record Marked(String key, String path, FileMark mark) {
    boolean hasItsName() {
      return key.equals(path);
    }
  }

  private final Intake intake;
  private final WatchedFolder folder;

  /** These count already, and are saved with the next batch. */
  private final Map<String, String> unsaved = new HashMap<>();

  FolderMarks(Intake intake, WatchedFolder folder) {
    this.intake = intake;
    this.folder = folder;
  }

  /** Returns whether the source is done with a file as it is now. */
  boolean isSettled(Found file) {
    return get(file.path())
        .filter(it -> (it + " ").startsWith(folder.stampOf(file) + " "))
        .isPresent();
  }

  Optional<FileMark> of(String path) {
    return get(path).map(text -> parse(path, text, intake.markHistory(path)));
  }

  /** Returns a file's mark from before the replay or reload that is about to begin, if any is. */
  Optional<FileMark> left(String key) {
    List<Mark> history = intake.markHistory(key);
    Optional<FileMark> mark = newest(history).map(it -> parse(key, it.value(), history));
    if (mark.isPresent() || history.isEmpty()) {
      return mark;
    }
    long droppedAt = history.get(history.size() - 1).step();
    Optional<FileMark> dropped = everOf(key).stream().findFirst().filter(FileMark::gaveRecords);
    return isReload(droppedAt)
        ? dropped.map(it -> it.as(Fate.GONE))
        : dropped.filter(it -> isUnfinishedSince(droppedAt));
  }

  long owed() {
    return get(OWED).map(Long::parseLong).orElse(0L);
  }

  /** Returns the mark that says how many files are yet to be taken again, if that is news. */
  Map<String, String> owing(long files) {
    return Math.max(0, files) == owed()
        ? Map.of()
        : Map.of(OWED, files > 0 ? Long.toString(files) : "");
  }

  /** Returns whether the source was reading another folder before this replay or reload. */
  boolean leftAnotherFolder(String identity) {
    return newest(intake.markHistory(FOLDER))
        .filter(it -> !it.value().equals(identity))
        .isPresent();
  }

  /** Returns whether a reload has begun since a file was first taken at this place. */
  boolean isReloaded(Place place) {
    return get(RELOAD).filter(it -> place.step() < Long.parseLong(it)).isPresent();
  }

  /** Tells the input's other sources how far they may go before this one's replay goes on. */
  void noteNextTurn(long turn) {
    if (owed() > 0 && !get(Turns.NEXT).equals(Optional.of(Long.toString(turn)))) {
      unsaved.put(Turns.NEXT, Long.toString(turn));
    }
  }

  void noteReload() {
    unsaved.put(RELOAD, Long.toString(intake.nextStep()));
  }

  /** Returns all the marks that a path has had, the newest first. */
  List<FileMark> everOf(String path) {
    List<Mark> history = intake.markHistory(path);
    List<FileMark> marks = new ArrayList<>();
    history.stream()
        .filter(it -> !it.value().isEmpty())
        .forEach(it -> marks.add(parse(path, it.value(), history)));
    Collections.reverse(marks);
    return marks;
  }

  /** Visits all that {@link #left} has. */
  void forEachLeft(Consumer<Marked> visitor) {
    intake.forEachMarkKey(
        "",
        key -> {
          String path = key.startsWith(FORMER) ? key.split(" ", 3)[2] : key;
          if (!path.startsWith("/")) {
            left(key).ifPresent(it -> visitor.accept(new Marked(key, path, it)));
          }
        });
  }

  Optional<Place> lastPlace() {
    return get(LAST).map(Place::parse);
  }

  Optional<Place> reservedFor(String path) {
    return get(WAITS + path).filter(it -> !it.equals(LATE)).map(Place::parse);
  }

  boolean isLate(String path) {
    return get(WAITS + path).filter(LATE::equals).isPresent();
  }

  void makeLate(String path) {
    unsaved.put(WAITS + path, LATE);
  }

  /** Returns the marks that make late the waiting files whose turn has passed. */
  Map<String, String> overtaking(BiPredicate<Place, String> hasPassed) {
    Map<String, String> late = new HashMap<>();
    intake.forEachMarkKey(
        WAITS,
        key -> {
          String path = key.substring(WAITS.length());
          if (reservedFor(path).filter(it -> hasPassed.test(it, path)).isPresent()) {
            late.put(key, LATE);
          }
        });
    return late;
  }

  /** Has a file taken at a place, whatever mark it has. */
  void reopen(String path, Place place) {
    if (of(path).isPresent()) {
      unsaved.putAll(retiring(path, of(path)));
      unsaved.put(path, "");
    }
    reserve(path, place);
  }

  /** Keeps a taken file's mark apart from its name. */
  void retire(String path, FileMark mark) {
    unsaved.putAll(retiring(path, Optional.of(mark)));
  }

  void reserve(String path, Place place) {
    unsaved.put(WAITS + path, place.text());
  }

  /** Has the files that wait now keep their places through a replay or reload. */
  void keepReservations() {
    intake.forEachMarkKey(
        WAITS,
        key -> {
          Optional<String> left = newest(intake.markHistory(key)).map(Mark::value);
          if (!left.equals(intake.mark(key))) {
            unsaved.put(key, left.orElse(""));
          }
        });
  }

  void set(String key, String value) {
    unsaved.put(key, value);
  }

  void setAll(Map<String, String> values) {
    unsaved.putAll(values);
  }

  /** Returns the marks that record a file's fate, and end its wait. */
  Map<String, String> settling(String path, FileMark mark) {
    Map<String, String> all = rewriting(path, mark);
    get(WAITS + path).ifPresent(it -> all.put(WAITS + path, ""));
    return all;
  }

  /** Returns a path's new mark, with the one that keeps what was taken under that name before. */
  Map<String, String> rewriting(String path, FileMark mark) {
    Map<String, String> all =
        new HashMap<>(
            retiring(
                path,
                of(path)
                    .or(() -> left(path).filter(it -> it.fate() == Fate.GONE))
                    .filter(it -> !it.place().equals(mark.place()))));
    all.put(path, mark.text());
    return all;
  }

  /** Has the intake accept a batch, with the marks that are not yet saved. */
  void accept(SourceBatch batch) throws IOException {
    intake.accept(batch.marking(unsaved));
    unsaved.clear();
  }

  /** Saves any marks that no batch has saved. */
  void save() throws IOException {
    if (!unsaved.isEmpty()) {
      accept(SourceBatch.ofFiles(intake.position(), List.of(), checksums -> Map.of()));
    }
  }

  private static Map<String, String> retiring(String path, Optional<FileMark> mark) {
    return mark.filter(FileMark::gaveRecords)
        .map(it -> Map.of(FORMER + it.place().text() + " " + path, it.text()))
        .orElse(Map.of());
  }

  private boolean isUnfinishedSince(long step) {
    List<Mark> history = intake.markHistory(OWED);
    return SourceMarks.valueIn(history, step).isPresent()
        && history.stream().noneMatch(it -> it.step() > step && it.value().isEmpty());
  }

  private boolean isReload(long step) {
    return intake.markHistory(RELOAD).contains(new Mark(step, Long.toString(step)));
  }

  private Optional<String> get(String key) {
    String own = unsaved.get(key);
    return own == null ? intake.mark(key) : Optional.of(own).filter(it -> !it.isEmpty());
  }

  /** A replay saves an old text again, so its first step is the one that counts. */
  private FileMark parse(String path, String text, List<Mark> history) {
    long step =
        history.stream()
            .filter(it -> it.value().equals(text))
            .findFirst()
            .map(Mark::step)
            .orElse(Place.NEXT);
    return FileMark.parse(text, step, stamp -> folder.timeOf(path, stamp));
  }

  private static Optional<Mark> newest(List<Mark> history) {
    return history.stream().reduce((older, newer) -> newer).filter(it -> !it.value().isEmpty());
  }
}
