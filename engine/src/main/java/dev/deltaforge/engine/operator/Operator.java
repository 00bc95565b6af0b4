package dev.deltaforge.engine.operator;

import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.shuffle.Channel;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * One node of a plan. It states its delta rule, the state that it saves, what the audit must check,
 * and when it can run. The run knows operators only through this interface.
 *
 * <p>An operator holds no state of its own, and tasks share it. The few that have work to do on the
 * driver get a {@link Coordinator}.
 *
 * <p>A new operator needs a {@code Node} in the API, a rule in {@code plan} that routes rows to it,
 * and its plain meaning in the test kit's {@code Rerun}. {@code Zip} is a short example. It must:
 *
 * <ol>
 *   <li>give its {@link #name} and {@link #kind}, from which its signature and {@code explain}
 *       follow. An auxiliary operator of the same step has a longer name, such as "min (hot keys)";
 *   <li>in {@link #run}, retract the results that the last version had and add the new ones, and
 *       fail with {@link OperatorFailures#belowZero} if it is to retract a row that it does not
 *       have;
 *   <li>keep all its state in its {@link #sets}, through {@link OperatorContext#saved} and {@link
 *       OperatorContext#changes}. These are then committed and compacted like any other;
 *   <li>name its {@link #auditedSets}. If that is its own set and it saves rows as they come, it is
 *       also replayed in a backfill. Otherwise see {@link #savesRowsAsReceived} and {@link
 *       #canReplay}.
 * </ol>
 */
public interface Operator {
  /** Returns its name, which no other operator of the plan has. Saved state depends on it. */
  String name();

  Kind kind();

  /** Returns what stage names, run reports and explanations call it, if they show it at all. */
  default Optional<String> label() {
    return Optional.of(name());
  }

  // The delta rule.

  /** Applies one shard's whole change, which is a sorted Z-set. */
  void run(Cursor delta, OperatorContext context);

  /** As {@link Channel#combine}. */
  default Cursor combine(Cursor rows) {
    return rows;
  }

  /** As {@link Channel#listKey}. Not for one that {@link #savesRowsAsReceived}. */
  default Optional<Channel.ListKey> listKey() {
    return Optional.empty();
  }

  /** As {@link Channel#newHashAggregate}. */
  default Optional<Channel.HashAggregate> newHashAggregate(int mostKeys) {
    return Optional.empty();
  }

  // Saved state.

  /**
   * Returns the name of its main saved Z-set. The names of any others start with this and a slash.
   */
  default String set() {
    return setOf(name());
  }

  static String setOf(String operator) {
    return "step/" + operator.replace("%", "%25").replace("/", "%2F");
  }

  /** Returns the sets that it reads or writes. */
  default List<String> sets() {
    return List.of(set());
  }

  /**
   * Returns its sets without those of other operators, so that {@code explain} counts each once.
   */
  default List<String> ownedSets() {
    return sets();
  }

  /** Returns the size of its {@link #ownedSets}, which every report calls "saved". */
  default long savedBytesIn(State state) {
    return ownedSets().stream().mapToLong(state::bytesOf).sum();
  }

  /** Returns what a {@link PrefetchingCursor} may look up ahead of it. This is only a hint. */
  default Optional<Lookups> lookups() {
    return Optional.empty();
  }

  // The audit.

  /**
   * Returns the sets, if any, whose sum must change by exactly what it gives {@link
   * OperatorContext#declareChange}, plus the rows that it receives if it {@link
   * #savesRowsAsReceived}.
   */
  default List<String> auditedSets() {
    return List.of();
  }

  default boolean savesRowsAsReceived() {
    return true;
  }

  /** Describes any other invariant of its own that the next state breaks, as part of a sentence. */
  default Optional<String> violationIn(State next) {
    return Optional.empty();
  }

  // Backfill, after a change of the job.

  /**
   * Returns whether it gives all of its results again if it starts empty and is sent the rows of
   * its own {@link #set}. If not, its step is computed again whenever the job changes. The default
   * is true only where the audit proves that this set holds the very rows that it received.
   */
  default boolean canReplay() {
    return savesRowsAsReceived() && auditedSets().equals(List.of(set()));
  }

  /** Copies the notes that describe its sets, if a changed job keeps those. */
  default void copyNotes(State from, StateEdit to) {}

  // Explain.

  /** Returns the keys whose rows it has spread over the partitions. */
  default List<HotKey> hotKeysIn(State state) {
    return List.of();
  }

  /** A key as a person would write it, and how many of its rows are spread. */
  record HotKey(String key, long rows) {}

  // Scheduling.

  default Role role() {
    return Role.PROPAGATES;
  }

  default Placement placement() {
    return Placement.AFTER_SENDERS;
  }

  /** Returns how many calls each costly map allows at once, by its name. */
  default Map<String, Integer> callLimits() {
    return Map.of();
  }

  /**
   * Returns how many saved bytes even one changed row may have it read. Runs are sized for that.
   */
  default long leastWorkBytes(State base) {
    return 0;
  }

  /**
   * What an operator does for the change, in the order in which a run needs it. Between two roles
   * the run may look at what has been found, and start again on more shards or as a full run.
   */
  enum Role {
    /** Finds which keys have changed. */
    FINDS_KEYS,

    /** Reads the new records of those keys. */
    READS_RECORDS,

    /** Keeps those records, and runs the job's maps on them. It can also do so for a sample. */
    MAPS_RECORDS,

    /** Carries what the maps made on to the tables. It may fan out beyond what the run expected. */
    PROPAGATES;

    /** Returns whether it may write files. Until one does, a run's mode can still change. */
    public boolean writes() {
      return compareTo(MAPS_RECORDS) >= 0;
    }
  }

  /** When an operator can run. A task runs its operators in this order. */
  enum Placement {
    /** In a stage after all that send to it. */
    AFTER_SENDERS,

    /** The same, but only hot keys come this way. So its stage is mostly skipped, or narrow. */
    SKEW_PATH,

    /** In the stage of the last that sends to it: their keys are its own, and so in its shard. */
    WITH_SENDERS,

    /** After its senders; but as it needs no two rows together, a sender may run it at once. */
    ROW_BY_ROW,

    /**
     * After its senders, in a stage that has effects outside the run, and that sends no rows. Its
     * tasks go in waves of at most its {@link Operator#callLimits}, and are never speculated. Later
     * stages see what it wrote, and once it has written, the run does not start again.
     */
    EXTERNAL
  }

  /** What an operator is, as reports call it. */
  enum Kind {
    DELTA("one lookup of a fingerprint for each line"),
    MAP("mapping the old and the new record"),
    INVERTIBLE("constant"),
    ORDERED("reading the first values of the key"),
    MERGEABLE("logarithmic in the values of the key"),
    ARBITRARY(
        "reading the whole group, twice",
        "each change reads the whole group; an invertible, ordered or mergeable reducer would not"),
    COSTLY("a lookup, and a call for each value that has no saved answer"),
    JOIN(
        "one row for each match",
        "a change to one side is paired with each row of the other; reduce that side first"),
    SEMI_JOIN(
        "a lookup, or the left rows of a key that gets its first partner or loses its last",
        "it got its first partner or lost its last, so all of its left rows came or went"),
    LOOP("a row for each edge of each key whose value changes, in each round in which it does"),
    SAVED("constant"),
    TABLE("constant");

    private final String costOfChange;
    private final String adviceOnCostlyKey;

    Kind(String costOfChange) {
      this(costOfChange, "each change reads many of its rows");
    }

    Kind(String costOfChange, String adviceOnCostlyKey) {
      this.costOfChange = costOfChange;
      this.adviceOnCostlyKey = adviceOnCostlyKey;
    }

    public static Kind ofLabel(String label) {
      return valueOf(label.toUpperCase(Locale.ROOT));
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    public String costOfChange() {
      return costOfChange;
    }

    /**
     * Returns what {@code explain} says of a key that it has named in {@link OperatorStats#cost}.
     */
    public String adviceOnCostlyKey() {
      return adviceOnCostlyKey;
    }
  }
}
