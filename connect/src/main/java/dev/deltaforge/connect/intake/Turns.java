package dev.deltaforge.connect.intake;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.metadata.SourceMarks.Mark;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps the order between the sources of one input through a replay, during one read. A file's
 * <em>turn</em> is the number of the batch that first brought it, and a folder takes no file while
 * another has yet to bring back an earlier one.
 *
 * <p>The others are looked at once. They only move on from there, but for a rollback, which ends
 * this read too.
 */
final class Turns {
  /** While a replay waits, has the turn of its next file. */
  static final String NEXT = "/next";

  private static final long UNKNOWN = 0;
  private static final long NEW = Long.MAX_VALUE;

  /**
   * How far a source has come.
   *
   * @param isUndone whether a rollback has undone batches, and the operator has yet to answer
   * @param hasTurns whether the turns of all those batches are known
   * @param last the turn of the last file that the input has
   * @param next no file that it has yet to take has an earlier turn
   */
  private record Progress(String name, boolean isUndone, boolean hasTurns, long last, long next) {}

  private final Store store;
  private final String name;
  private final Input<?> input;

  /** Is null until it is needed. */
  private List<Progress> others;

  Turns(Store store, String name, Input<?> input) {
    this.store = store;
    this.name = name;
    this.input = input;
  }

  /** Returns the key of the mark that has the id of a step's batch of files. */
  static String keyOf(long step) {
    return "/batch " + step;
  }

  /** Returns the turn of a place, given the history of its source's marks. */
  long turnOf(Place place, Function<String, List<Mark>> history) {
    return place.isNew()
        ? NEW
        : history.apply(keyOf(place.step())).stream()
            .findFirst()
            .flatMap(it -> store.receiptOf(it.value()))
            .map(Receipt::number)
            .orElse(UNKNOWN);
  }

  /** Returns whether another source has files to bring back. */
  boolean isShared() {
    return ahead(NEW).isPresent();
  }

  /** Returns a source that has yet to bring back a file from before this turn. */
  Optional<String> ahead(long turn) {
    return othersThat(it -> it.next < turn).stream().findFirst();
  }

  /** Returns a source of which the input has a file from after this turn. */
  Optional<String> past(long turn) {
    return othersThat(it -> turn != UNKNOWN && it.last > turn).stream().findFirst();
  }

  /** Returns the other sources that are in the middle of a replay or reload. */
  List<String> underWay() {
    return othersThat(it -> it.next != NEW && !it.isUndone);
  }

  /** Returns a source whose undone batches cannot be put in order with those of this one. */
  Optional<String> unordered() {
    return progressOf(name)
        .filter(Progress::isUndone)
        .flatMap(
            own ->
                othersThat(it -> it.isUndone && !(it.hasTurns && own.hasTurns)).stream()
                    .findFirst());
  }

  private List<String> othersThat(Predicate<Progress> holds) {
    if (others == null) {
      others =
          input.orderField().isPresent()
              ? List.of()
              : store.sources().sharing(name, input.name()).stream()
                  .flatMap(it -> progressOf(it).stream())
                  .map(
                      it ->
                          isRemoved(it.name)
                              ? new Progress(it.name, false, true, it.last, NEW)
                              : it)
                  .toList();
    }
    return others.stream().filter(holds).map(Progress::name).toList();
  }

  private boolean isRemoved(String source) {
    String key = Registry.keyOf(ConnectorSpec.Kind.SOURCE, source);
    return !store.consumers().registry().connectors().containsKey(key);
  }

  /** A table's replay brings its present rows, and a source without a position has no replay. */
  private Optional<Progress> progressOf(String source) {
    return store
        .sources()
        .of(source)
        .filter(it -> !it.prefix().equals(TableSource.PREFIX))
        .filter(it -> it.lost() == null && !SourcePoint.UNKNOWN.equals(it.paused()))
        .flatMap(it -> Damage.unlessDamaged(() -> progressOf(source, it)));
  }

  /** A skip keeps the marks of the files that it leaves out. */
  private static Optional<Place> lastIn(SourceMarks marks, long step) {
    List<Mark> history = marks.history(FolderMarks.LAST);
    Optional<Place> last = SourceMarks.valueIn(history, step).map(Place::parse);
    for (Intake.Steps skipped : Skip.upTo(step, marks)) {
      if (last.filter(it -> skipped.has(it.step())).isPresent()) {
        last = SourceMarks.valueIn(history, skipped.after()).map(Place::parse);
      }
    }
    return last;
  }

  private Progress progressOf(String source, SourcePosition at) {
    long step = (at.paused() == null ? at.point() : at.paused()).step();
    boolean hasLaterSteps = step < at.point().step();
    if (!at.prefix().equals(FolderSource.PREFIX)) {
      return new Progress(source, hasLaterSteps, false, UNKNOWN, NEW);
    }
    try (var marks = new SourceMarks(store.storage(), at.marks(), step)) {
      long last = lastIn(marks, step).map(it -> turnOf(it, marks::history)).orElse(UNKNOWN);
      // Format 6 marked neither the folder nor the batches.
      if (marks.history(FolderMarks.FOLDER).stream().noneMatch(it -> it.step() <= step + 1)) {
        return new Progress(source, hasLaterSteps, false, last, NEW);
      }
      long next =
          marks.get(FolderMarks.OWED).isPresent()
              ? marks.get(NEXT).map(Long::parseLong).orElse(UNKNOWN)
              : marks.history(FolderMarks.LAST).stream()
                  .filter(it -> it.step() > step)
                  .findFirst()
                  .map(it -> turnOf(new Place(it.step(), 0), marks::history))
                  .orElse(NEW);
      return new Progress(source, at.paused() != null && next != NEW, true, last, next);
    }
  }
}
