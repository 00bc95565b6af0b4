package dev.deltaforge.connect.deliver;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.ConnectorLocation;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.KeyChanges;
import dev.deltaforge.store.read.Projection;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides what takes a target from its checkpoint to a version.
 *
 * <p>Each key in the target has its row of the held version, or of an unfinished one. So the step
 * writes the changes from each of those versions: a key in none of them is right already. A table
 * for which the store cannot give them all is loaded whole.
 */
final class StepPlanner {
  /** Each costs a pass over its changes, and a place in the checkpoint. */
  private static final int MOST_UNFINISHED = 16;

  /** A step, and the rows to write. */
  record Plan(Step step, List<Feed> feeds, boolean writesFiles) {}

  /** See {@link KeyChanges#read} for {@code wasUnique}. */
  record Feed(SinkTable table, KeyChanges changes, boolean wasUnique) implements Serializable {
    Feed within(int first, int end) {
      return new Feed(table, changes.within(first, end), wasUnique);
    }
  }

  private final Store store;
  private final ConnectorSpec spec;
  private final Sink sink;
  private final String saved;
  private final Checkpoint before;
  private final long number;
  private final Version destination;
  private final List<Feed> feeds = new ArrayList<>();
  private final Set<SinkTable> present = new HashSet<>();

  /**
   * Reads the head after the checkpoint, so that no step leads back to an earlier version.
   *
   * @param passed the step leads beyond this version, unless it is the newest
   */
  StepPlanner(Store store, ConnectorSpec spec, Sink sink, long passed) throws Exception {
    this.store = store;
    this.spec = spec;
    this.sink = sink;
    saved = sink.checkpoint().orElse(null);
    before = saved == null ? Checkpoint.ofEmptyTarget() : Checkpoint.parse(saved);
    number = before.step() + 1;
    long held = before.held().version();
    destination =
        passed < held && owesHeldVersion()
            ? store.version(held)
            : nextVersion(Math.max(passed, held));
  }

  /** Returns the version that the step leads to. */
  Version destination() {
    return destination;
  }

  /** Returns whether a copy of this store, or its original, was the last to write the target. */
  boolean isAnotherStores() {
    if (before.home() == null) {
      return saved != null && store.identity().isOfCopy();
    }
    return !before.home().equals(new ConnectorLocation(store).own())
        && !new ConnectorRegistry(store).runsAt(spec, before.home());
  }

  /** Returns whether a step after this one has begun, and has not committed. */
  boolean isUnderWayAfter(Step step) {
    return before.step() > step.number() && !before.nonce().isEmpty();
  }

  /** Returns whether the step that was under way has since committed, and no other has begun. */
  boolean hasEarlierStepCommitted() throws Exception {
    return !before.nonce().isEmpty()
        && sink.checkpoint()
            .map(Checkpoint::parse)
            .filter(it -> it.step() == before.step() && it.nonce().isEmpty())
            .isPresent();
  }

  /** Returns the tables of a version that a sink wants, or throws if one is missing. */
  static List<Table> tablesOf(ConnectorSpec spec, Version version) {
    spec.fields().keySet().forEach(version::table);
    return spec.tables().isEmpty()
        ? version.tables()
        : spec.tables().stream().distinct().map(version::table).toList();
  }

  static Shape.Struct shapeOf(ConnectorSpec spec, Table table) {
    return Projection.shapeOf(table, spec.fields().getOrDefault(table.name(), List.of()));
  }

  /** Returns nothing if the target has that version already. */
  Optional<Plan> plan(boolean reload) throws Exception {
    var goal = new Checkpoint.Mark(destination.number(), destination.id());
    List<Version> bases = reload ? List.of() : bases();
    List<SinkTable> tables = new ArrayList<>();
    Map<String, Checkpoint.Copy> copies = new TreeMap<>();
    for (Table table : tablesOf(spec, destination)) {
      SinkTable planned = plan(table, bases);
      tables.add(planned);
      copies.put(table.name(), new Checkpoint.Copy(planned.generation(), planned.layout()));
    }
    if (before.held().equals(goal)
        && before.unfinished().isEmpty()
        && before.tables().equals(copies)
        && !isAnotherStores()) {
      return Optional.empty();
    }
    Set<Checkpoint.Mark> unfinished = new LinkedHashSet<>(before.unfinished());
    if (!sink.isAtomic() && unfinished.size() <= MOST_UNFINISHED) {
      unfinished.add(goal);
    }
    String home = new ConnectorLocation(store).own();
    String nonce = UUID.randomUUID().toString();
    // A reload that is interrupted must start over, whoever takes the next step.
    Map<String, Checkpoint.Copy> trusted = reload ? Map.of() : before.tables();
    var step =
        new Step(
            number,
            destination.number(),
            destination.id(),
            keepsHeldVersion() || hasExpiredHeldVersion(),
            tables,
            feeds.stream().map(feed -> feed.table().name()).collect(Collectors.toSet()),
            saved,
            new Checkpoint(number, nonce, before.held(), List.copyOf(unfinished), trusted, home)
                .text(),
            new Checkpoint(number, "", goal, List.of(), copies, home).text());
    return Optional.of(new Plan(step, feeds, sink.writesFiles()));
  }

  /**
   * Returns whether a target that keeps versions lacks a table of the held one, as after a commit
   * from outside. It then gets that version again, or the table would never have it.
   */
  private boolean owesHeldVersion() throws Exception {
    long lag = store.head().number() - before.held().version();
    if (lag == 0 || lag >= sink.versionsKept() || !keepsHeldVersion()) {
      return false;
    }
    for (Table table : store.version(before.held().version()).tables()) {
      List<String> fields = spec.fields().getOrDefault(table.name(), List.of());
      Optional<SinkTable> copy =
          table.shape().names().containsAll(fields) ? copyOf(table) : Optional.empty();
      if (copy.isPresent() && !has(copy.get())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the table as the checkpoint names it, if that has its layout. */
  private Optional<SinkTable> copyOf(Table table) {
    Checkpoint.Copy copy = before.tables().get(table.name());
    return Optional.ofNullable(copy)
        .map(
            it ->
                new SinkTable(
                    table.name(), shapeOf(spec, table), table.keyFields(), it.generation()))
        .filter(it -> it.layout().equals(copy.layout()));
  }

  private boolean has(SinkTable table) throws Exception {
    if (!present.contains(table) && sink.has(table)) {
      present.add(table);
    }
    return present.contains(table);
  }

  private Version nextVersion(long passed) {
    Version head = store.head();
    long choices = Math.min(sink.versionsKept(), head.number() - passed);
    if (choices <= 1 || before.held().version() == 0 || !keepsHeldVersion()) {
      return head;
    }
    return store
        .kept()
        .newestFirst()
        .limit(sink.versionsKept())
        .takeWhile(it -> it.number() > passed)
        .reduce(head, (later, earlier) -> earlier);
  }

  private boolean keepsHeldVersion() {
    return store.kept().has(before.held().version(), before.held().id());
  }

  /** A restored or copied store has another home, so this very store published that version. */
  private boolean hasExpiredHeldVersion() {
    return new ConnectorLocation(store).own().equals(before.home())
        && before.held().version() < store.kept().oldest();
  }

  private SinkTable plan(Table table, List<Version> bases) throws Exception {
    Shape.Struct shape = shapeOf(spec, table);
    SinkTable kept = copyOf(table).orElse(null);
    if (kept != null
        && !bases.isEmpty()
        && bases.stream().allMatch(base -> hasLayoutOf(base, table))
        && has(kept)) {
      for (Version base : bases) {
        if (!base.table(table.name()).digest().equals(table.digest())) {
          KeyChanges changes =
              KeyChanges.of(store, table, shape, base.number(), destination.number());
          feeds.add(new Feed(kept, changes, base.number() == before.held().version()));
        }
      }
      return kept;
    }
    var loaded = new SinkTable(table.name(), shape, table.keyFields(), number);
    feeds.add(new Feed(loaded, KeyChanges.of(store, table, shape, 0, destination.number()), true));
    return loaded;
  }

  /**
   * Returns the versions whose rows the target may have, or none if the store lacks any of them.
   */
  private List<Version> bases() {
    List<Checkpoint.Mark> marks =
        Stream.concat(Stream.of(before.held()), before.unfinished().stream()).distinct().toList();
    boolean areKept =
        before.unfinished().size() <= MOST_UNFINISHED
            && marks.stream().allMatch(mark -> store.kept().has(mark.version(), mark.id()));
    return areKept ? marks.stream().map(mark -> store.version(mark.version())).toList() : List.of();
  }

  private static boolean hasLayoutOf(Version version, Table table) {
    return version.tables().stream()
        .anyMatch(
            it ->
                it.name().equals(table.name())
                    && it.shape().equals(table.shape())
                    && it.keyFields() == table.keyFields());
  }
}
