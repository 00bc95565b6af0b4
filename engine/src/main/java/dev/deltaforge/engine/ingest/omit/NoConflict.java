package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Precondition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds as long as no batch after those that a {@link ClaimCheck} has seen can have changed its
 * result, as in optimistic concurrency control. A quarantine or a release cannot, since it leaves
 * each key its fingerprint. Thread-safe.
 */
public final class NoConflict implements Precondition {
  private static final Logger LOG = LoggerFactory.getLogger(NoConflict.class);

  private final RecentWrites recent;
  private final Input<?> input;
  private final LongPredicate readKeys;
  private long checkedUpTo;

  /** The filter passes the hash of every key that the check has read. */
  NoConflict(RecentWrites recent, Input<?> input, LongPredicate readKeys, long checkedUpTo) {
    this.recent = recent;
    this.input = input;
    this.readKeys = readKeys;
    this.checkedUpTo = checkedUpTo;
  }

  /** Also says no if the answer would take long, or cannot be had. */
  @Override
  public synchronized boolean holdsAfter(long logged, List<Batch> sameEntry) {
    try {
      List<Batch> others = new ArrayList<>(recent.between(checkedUpTo, logged));
      others.addAll(sameEntry);
      return recent.isQuickFor(ofThisInput(others)) && catchUp(logged) && isHarmless(sameEntry);
    } catch (RuntimeException e) {
      LOG.debug("Cannot tell whether a batch conflicts with its omissions.", e);
      return false;
    }
  }

  /** Examines the log up to a batch, however long that takes, and returns whether this holds. */
  public synchronized boolean catchUp(long logged) {
    if (!isHarmless(recent.between(checkedUpTo, logged))) {
      return false;
    }
    checkedUpTo = logged;
    return true;
  }

  /** Passes on the hash of each key that was read, and that an unexamined batch writes. */
  synchronized void forEachConflict(long logged, LongConsumer action) {
    LongPredicate visitAll =
        hash -> {
          if (readKeys.test(hash)) {
            action.accept(hash);
          }
          return false;
        };
    for (Batch batch : ofThisInput(recent.between(checkedUpTo, logged))) {
      if (!batch.snapshot()) {
        recent.writesAny(visitAll, batch, input.keyShape());
      }
    }
  }

  private boolean isHarmless(List<Batch> others) {
    Shape key = input.keyShape();
    return others.stream().noneMatch(batch -> batch.kind() == Batch.Kind.ROLLBACK)
        && ofThisInput(others).stream()
            .noneMatch(batch -> batch.snapshot() || recent.writesAny(readKeys, batch, key));
  }

  private List<Batch> ofThisInput(List<Batch> batches) {
    return batches.stream().filter(batch -> batch.input().equals(input.name())).toList();
  }
}
