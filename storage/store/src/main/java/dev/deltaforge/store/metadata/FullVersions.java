package dev.deltaforge.store.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * Lists the <em>full versions</em>: the kept versions that still have all their derived files. The
 * tables of any other kept version are read as those of its <em>base</em>, the next full version,
 * minus the deltas in between.
 *
 * <p>For example, if all versions from 9 on are full versions and so is 4, then version 7 is
 * version 9 minus the deltas of 8 and 9, and version 3 is version 4 minus the delta of 4.
 *
 * <p>Invariant: a version that has stopped being a full version never becomes one again, so a file
 * that one cleaner judged dead stays dead.
 *
 * @param revision rises with every change
 * @param allFrom this version and all later ones are full versions
 * @param lasting earlier ones that stay full versions until they expire, in ascending order
 * @param pinned earlier ones that stay full versions while a pinned version is read from them
 */
public record FullVersions(long revision, long allFrom, List<Long> lasting, List<Long> pinned) {
  /** Every version has all its files, as in a new store or one of version 0.1. */
  public static final FullVersions ALL = new FullVersions(0, 0, List.of(), List.of());

  /** The most deltas that a read subtracts, if the number of kept versions covers its version. */
  public static final int MOST_DELTAS = 64;

  /** Returns the first full version at or after a kept version. */
  public long baseOf(long version) {
    return version >= allFrom ? version : Math.min(next(lasting, version), next(pinned, version));
  }

  /**
   * Gives up every full version before {@code head} that can be spared.
   *
   * @param boundedFrom reads of this and later versions subtract at most {@link #MOST_DELTAS}. Only
   *     their age keeps earlier ones, which are rarely read and must not cost a copy of the state
   * @param pins the pinned versions, none of which changes its base
   * @param hasDelta whether a version's tables are those of the one before plus a recorded delta
   * @param after gives the number of the next version
   */
  FullVersions advancedTo(
      long head,
      long oldestKept,
      long boundedFrom,
      Collection<Long> pins,
      LongPredicate hasDelta,
      LongUnaryOperator after) {
    // Waiting for a delta spares a store that makes only full runs from reading old entries.
    long from = head > Math.max(allFrom, oldestKept) && hasDelta.test(head) ? head : allFrom;
    List<Long> kept = new ArrayList<>();
    long previous = 0;
    for (long version : lasting) {
      // One that follows another closely cannot be there to bound reads, so its entry is not read.
      boolean mayBeSpared = version < boundedFrom && version - previous >= MOST_DELTAS;
      if (version >= oldestKept && !(mayBeSpared && hasDelta.test(after.applyAsLong(version)))) {
        kept.add(version);
      }
      previous = version;
    }
    long firstDependant = kept.isEmpty() ? oldestKept : kept.get(kept.size() - 1) + 1;
    for (long version = Math.max(allFrom, oldestKept);
        version < from;
        version = after.applyAsLong(version)) {
      if (version - Math.max(firstDependant, boundedFrom) >= MOST_DELTAS
          || !hasDelta.test(after.applyAsLong(version))) {
        kept.add(version);
        firstDependant = after.applyAsLong(version);
      }
    }
    List<Long> bases =
        pins.stream().map(this::baseOf).filter(base -> base < from).distinct().sorted().toList();
    return from == allFrom && kept.equals(lasting) && bases.equals(pinned)
        ? this
        : new FullVersions(revision + 1, from, kept, bases);
  }

  private long next(List<Long> sorted, long version) {
    int found = Collections.binarySearch(sorted, version);
    int at = found >= 0 ? found : -found - 1;
    return at < sorted.size() ? sorted.get(at) : allFrom;
  }
}
