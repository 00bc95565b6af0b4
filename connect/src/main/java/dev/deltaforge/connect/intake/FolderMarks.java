package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.store.metadata.SourceMarks.Mark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The marks of a folder's files, during one read. A key that starts with a slash is no path. */
final class FolderMarks {
  /** Followed by a path, it has the place of a file that is still to be taken. */
  private static final String WAITS = "/waits ";

  /** Has the path of the last file that gave records. */
  static final String LAST = "/last";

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

  /** Returns a file's mark from before the replay or reload that is about to begin. */
  Optional<FileMark> left(String path) {
    List<Mark> history = intake.markHistory(path);
    return newest(history).map(it -> parse(path, it.value(), history));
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

  void forEachPath(Consumer<String> visitor) {
    intake.forEachMarkKey(
        "",
        key -> {
          if (!key.startsWith("/")) {
            visitor.accept(key);
          }
        });
  }

  Optional<Place> lastPlace() {
    return get(LAST).flatMap(this::of).map(FileMark::place);
  }

  Optional<Place> reservedFor(String path) {
    return get(WAITS + path).map(Place::parse);
  }

  /** Returns the step that last reserved a place for a path. */
  long reservedAt(String path) {
    return newest(intake.markHistory(WAITS + path)).map(Mark::step).orElse(Place.NEXT);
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

  /** Returns the marks that record a file's fate. */
  Map<String, String> settling(String path, FileMark mark) {
    return reservedFor(path).isEmpty()
        ? Map.of(path, mark.text())
        : Map.of(path, mark.text(), WAITS + path, "");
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
