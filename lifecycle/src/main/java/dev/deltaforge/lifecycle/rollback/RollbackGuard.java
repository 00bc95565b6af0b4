package dev.deltaforge.lifecycle.rollback;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.input.InputDifference;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.DeletionGuard;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.ingest.DeletionGuard.Loss;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Refuses a rollback that would delete most records of an input, as a mistyped version would, or
 * that no run could publish.
 */
public final class RollbackGuard {
  private RollbackGuard() {}

  /** {@code keys} gives the key of an input by its name, even if the live job has dropped it. */
  public static void check(Store store, long toVersion, Function<String, Shape> keys) {
    State then = store.state(toVersion);
    try {
      store
          .atHead(head -> refusal(store, keys, store.state(head.number()), then))
          .ifPresent(
              loss -> {
                throw new BatchRefusedException(
                    ErrorCode.BAD_USAGE,
                    """
                    A rollback to version %d would delete %s. Nothing was accepted. If that is \
                    what you want, repeat it with --confirm."""
                        .formatted(toVersion, loss));
              });
    } catch (DamagedFileException e) {
      store.kept().require(toVersion);
      throw e;
    }
  }

  /**
   * Reads the bodies that the rollback would bring back, since damage there would stop all runs.
   */
  public static void checkBodies(Store store, long toVersion, Function<String, Shape> keys) {
    State then = store.state(toVersion);
    try {
      var unused =
          store.atHead(
              head -> {
                State now = store.state(head.number());
                then.blobs().keySet().forEach(set -> read(store, set, keys, now, then));
                return head;
              });
    } catch (DamagedFileException e) {
      store.kept().require(toVersion);
      store.damagedBodies().note(e);
      throw new DamagedFileException(
          e,
          "So the rollback to version %d was not accepted. Restore the file, or choose another version."
              .formatted(toVersion));
    }
  }

  private static void read(
      Store store, String set, Function<String, Shape> keys, State now, State then) {
    InputDifference all = InputDifference.of(set, null, now, then, store.partitions());
    if (all.bytes() == 0) {
      return;
    }
    Shape key = keys.apply(SetNames.inputOf(set));
    var unused =
        store
            .storage()
            .each(
                IntStream.range(0, store.partitions()).boxed().toList(),
                partition -> {
                  try (SegmentReader reader = new SegmentReader(store.storage())) {
                    all.within(partition, partition).checkBodies(reader, key);
                    return partition;
                  }
                });
  }

  private static Optional<String> refusal(
      Store store, Function<String, Shape> keys, State now, State then) {
    for (String input : SetNames.inputsIn(now)) {
      DeletionGuard guard = new DeletionGuard(store, input, keys.apply(input));
      if (2 * unsharedRows(input, now, then) <= guard.recordsIn(now)) {
        continue;
      }
      Loss loss = guard.measure(new Contents(now, List.of()), new Contents(then, List.of()));
      if (loss.isOverHalf()) {
        return Optional.of(
            String.format(
                Locale.ROOT,
                "%s of '%s', whose size would go from %,d to %,d",
                loss.description(),
                input,
                guard.recordsIn(now),
                guard.recordsIn(then)));
      }
    }
    return Optional.empty();
  }

  /** A key that only one of the states has lies in a segment that only one of them has. */
  private static long unsharedRows(String input, State one, State other) {
    Set<Segment> unshared = new HashSet<>();
    for (String set : List.of(SetNames.records(input), SetNames.quarantined(input))) {
      unshared.addAll(one.segments(set));
      for (Segment segment : other.segments(set)) {
        if (!unshared.remove(segment)) {
          unshared.add(segment);
        }
      }
    }
    return unshared.stream().mapToLong(Segment::entries).sum();
  }
}
