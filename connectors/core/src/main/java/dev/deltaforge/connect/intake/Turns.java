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
import java.util.stream.Stream;

/**
 * Keeps the order between the sources of one input, during one read: no record is taken on top of
 * another source's newer one, unless the operator agrees. That holds in an ordered input too, where
 * the last of equal values wins, and so does a delete without a value.
 *
 * <p>A record's <em>turn</em> is the number of the batch that first brought it. New records wait
 * while another source has any to bring back, and a folder's replay waits for other folders'
 * earlier turns. Any other replay, and every reload, brings all its records at once.
 *
 * <p>The others are looked at once. They only move on from there, but for a rollback, which ends
 * this read too.
 */
final class Turns {
  /** While a replay waits, has the turn of its next file. */
  static final String NEXT = "/next";

  /** The turn of a batch from before turns were marked, which is before all that were. */
  static final long UNKNOWN = 0;

  /** The turn of a record that has never been taken. */
  static final long NEW = Long.MAX_VALUE;

  private static final long NONE = -1;

  /**
   * How far a source has come.
   *
   * @param isUndone whether a rollback has undone batches, and the operator has yet to answer
   * @param hasTurns whether it can bring them back one turn at a time
   * @param last the turn of the last record that the input has
   * @param next no record that it has yet to take has an earlier turn
   */
  private record Progress(String name, boolean isUndone, boolean hasTurns, long last, long next) {
    static Progress atRest(String name, long last) {
      return new Progress(name, false, true, last, NEW);
    }
  }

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
            .map(it -> numberOf(it.value()))
            .orElse(UNKNOWN);
  }

  /** Returns a source that has records to bring back. */
  Optional<String> aheadOfNew() {
    return ahead(NEW);
  }

  /** Returns a source for which a record of this turn must wait. */
  Optional<String> ahead(long turn) {
    return othersThat(it -> it.next < turn && (it.hasTurns || turn == NEW)).stream().findFirst();
  }

  /** Returns the other sources that are in the middle of a replay or reload. */
  List<String> underWay() {
    return othersThat(it -> it.next != NEW && !it.isUndone);
  }

  /** Returns why a folder's replay from this turn on could undo newer records. */
  Optional<String> disorderInTurns(long first) {
    return disorder(first, it -> first == UNKNOWN || !it.hasTurns);
  }

  /** Returns why to take all records from this turn on, at once, could undo newer records. */
  Optional<String> disorderAtOnce(long first) {
    return disorder(first, it -> true);
  }

  /** Returns the turn of the first record that a source lacks at a step, if it is no folder. */
  long nextAfter(long step, SourceMarks marks) {
    long from = TurnMarks.wholeUpTo(step, marks);
    return !isMarked(TurnMarks.BEGUN, from, marks)
        ? UNKNOWN
        : marks.history(FolderMarks.LAST).stream()
            .filter(it -> !it.value().isEmpty())
            .map(it -> Place.parse(it.value()))
            .filter(it -> it.step() > from)
            .findFirst()
            .map(it -> turnOf(it, marks::history))
            .orElse(NEW);
  }

  private Optional<String> disorder(long first, Predicate<Progress> cannotAlternate) {
    if (first == NEW) {
      return Optional.empty();
    }
    return Stream.concat(
            othersThat(it -> it.next != NEW && cannotAlternate.test(it)).stream()
                .map(
                    "It cannot put its records in their first order with those of the source '%s'"
                        ::formatted),
            othersThat(it -> it.last >= first).stream()
                .map("The source '%s' has already taken newer files or messages"::formatted))
        .findFirst()
        .map(it -> it + ", which matters if the two share keys");
  }

  private List<String> othersThat(Predicate<Progress> holds) {
    if (others == null) {
      others =
          store.sources().sharing(name, input.name()).stream()
              .map(this::progressOf)
              .map(it -> isRemoved(it.name) ? Progress.atRest(it.name, it.last) : it)
              .toList();
    }
    return others.stream().filter(holds).map(Progress::name).toList();
  }

  private boolean isRemoved(String source) {
    String key = Registry.keyOf(ConnectorSpec.Kind.SOURCE, source);
    return !store.consumers().registry().connectors().containsKey(key);
  }

  private Progress progressOf(String source) {
    SourcePosition at = store.sources().of(source).orElseThrow();
    return Damage.unlessDamaged(() -> progressOf(source, at))
        .orElseGet(() -> Progress.atRest(source, numberOf(at.batch())));
  }

  private long numberOf(String batch) {
    return store.receiptOf(batch).map(Receipt::number).orElse(UNKNOWN);
  }

  /** Returns whether a key has had a value since the step after this one, or longer. */
  private static boolean isMarked(String key, long step, SourceMarks marks) {
    return marks.history(key).stream().anyMatch(it -> it.step() <= step + 1);
  }

  /** A reload drops the marks, but the input keeps the records that it does not bring back. */
  private static Optional<Place> newestIn(SourceMarks marks, long step) {
    List<Mark> reloads = marks.history(FolderMarks.RELOAD);
    return Stream.iterate(
            step,
            it -> it > 0,
            it -> SourceMarks.valueIn(reloads, it).map(Long::parseLong).orElse(0L) - 1)
        .flatMap(it -> lastIn(marks, it).stream())
        .max(Place::compareTo);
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
    boolean isUnknown = SourcePoint.UNKNOWN.equals(at.paused());
    long step = (at.paused() == null || isUnknown ? at.point() : at.paused()).step();
    boolean isFolder = at.prefix().equals(FolderSource.PREFIX);
    try (var marks = new SourceMarks(store.storage(), at.marks(), step)) {
      // Format 6 marked neither the folder nor the batches.
      String begun = isFolder ? FolderMarks.FOLDER : TurnMarks.BEGUN;
      long last =
          newestIn(marks, step)
              .map(it -> turnOf(it, marks::history))
              .orElse(step == 0 || isMarked(begun, 0, marks) ? NONE : UNKNOWN);
      boolean isUnderWay = marks.get(isFolder ? FolderMarks.OWED : TurnMarks.REWOUND).isPresent();
      if (isUnknown || at.lost() != null || !(isUnderWay || step < at.point().step())) {
        return Progress.atRest(source, last);
      }
      boolean hasTurns = isFolder && isMarked(begun, step, marks);
      long next = hasTurns ? nextOfFolder(step, marks) : nextAfter(step, marks);
      return new Progress(source, at.paused() != null && next != NEW, hasTurns, last, next);
    }
  }

  private long nextOfFolder(long step, SourceMarks marks) {
    return marks.get(FolderMarks.OWED).isPresent()
        ? marks.get(NEXT).map(Long::parseLong).orElse(UNKNOWN)
        : marks.history(FolderMarks.LAST).stream()
            .filter(it -> it.step() > step)
            .findFirst()
            .map(it -> turnOf(new Place(it.step(), 0), marks::history))
            .orElse(NEW);
  }
}
