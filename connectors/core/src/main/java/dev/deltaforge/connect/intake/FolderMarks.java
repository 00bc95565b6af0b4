package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.metadata.SourceMarks.Mark;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** Says that no earlier release has left files that this one would take out of their turn. */
  static final String ALL_NAMES = "/all-names";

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

  /** Returns whether no file has ever been marked. */
  boolean areLost() {
    var isAnyMarked = new AtomicBoolean();
    forEachLeft(it -> isAnyMarked.set(true));
    return !isAnyMarked.get();
  }

  /** Visits the last mark of each file, from before the replay or reload that is under way. */
  void forEachLeft(Consumer<Marked> visitor) {
    intake.forEachMarkKey(
        "",
        key -> {
          String path = key.startsWith(FORMER) ? key.split(" ", 3)[2] : key;
          if (!path.startsWith("/")) {
            List<Mark> history = intake.markHistory(key);
            history.stream()
                .map(Mark::value)
                .filter(FileMark::isOne)
                .reduce((older, newer) -> newer)
                .ifPresent(it -> visitor.accept(new Marked(key, path, parse(path, it, history))));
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

  void reserve(String path, Place place) {
    unsaved.put(WAITS + path, place.text());
  }

  /** Carries the known contents, and the places of waiting files, through a replay or reload. */
  void keepContentsAndPlaces() {
    for (String prefix : List.of(ContentIndex.KEY, WAITS)) {
      intake.forEachMarkKey(
          prefix,
          key -> {
            Optional<String> left = SourceMarks.valueIn(intake.markHistory(key), Long.MAX_VALUE);
            if (!left.equals(intake.mark(key))) {
              unsaved.put(key, left.orElse(""));
            }
          });
    }
  }

  void set(String key, String value) {
    unsaved.put(key, value);
  }

  /**
   * Returns the marks that record a file's fate and end its wait, with the one that keeps what was
   * taken under that name before.
   */
  Map<String, String> settling(String path, FileMark mark) {
    Map<String, String> all = new HashMap<>();
    of(path)
        .filter(it -> it.gaveRecords() && !it.place().equals(mark.place()))
        .ifPresent(it -> all.put(FORMER + it.place().text() + " " + path, it.text()));
    all.put(path, mark.text());
    get(WAITS + path).ifPresent(it -> all.put(WAITS + path, ""));
    return all;
  }

  /** Has the intake accept a batch, with the marks that are not yet saved. */
  void accept(SourceBatch batch) throws IOException {
    intake.accept(batch.marking(unsaved));
    unsaved.clear();
  }

  /** Saves any marks that no batch has saved, and accepts nothing. */
  void save() {
    if (!unsaved.isEmpty()) {
      intake.note(intake.position(), unsaved);
      unsaved.clear();
    }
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
}
