package dev.deltaforge.connect.intake;

import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.SourceMove;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Which of a source's batches the input had when the source last moved. Format 6 marked no skip,
 * but receipts last: a rollback's has its target, and the id of a source's batch has its step.
 */
final class BatchFates {
  private final BitSet undone = new BitSet();
  private final BitSet kept = new BitSet();
  private boolean followsAnUndone;
  private boolean mayHaveUnmarkedSkip;

  /** Reads all receipts, which is slow. */
  BatchFates(Store store, String source) {
    String prefix = SourceMove.idPrefixOf(source);
    NavigableMap<Long, Long> gaps = gapsBeforeLastOf(store, prefix);
    store
        .receiptsAfter(0)
        .filter(it -> it.id().startsWith(prefix))
        .forEach(it -> add(it, Folders.numberIn(it.id().substring(prefix.length())), gaps));
  }

  /** Returns whether a rollback was answered in format 6, where a skip looks like a replay. */
  boolean mayHaveUnmarkedSkip() {
    return mayHaveUnmarkedSkip;
  }

  boolean isAnyUndone() {
    return !undone.isEmpty();
  }

  boolean isUndone(long step) {
    return undone.get(Math.toIntExact(step));
  }

  /** Returns whether a step is known to have given records that no rollback has undone. */
  boolean isKept(long step) {
    return kept.get(Math.toIntExact(step));
  }

  private void add(Receipt receipt, long step, NavigableMap<Long, Long> gaps) {
    var gap = gaps.higherEntry(receipt.number());
    boolean isUndone = gap != null && gap.getValue() < receipt.number();
    if (step >= 0) {
      if (isUndone) {
        undone.set(Math.toIntExact(step));
      } else if (!receipt.content().equals(SourceMove.ALONE)) {
        kept.set(Math.toIntExact(step));
      } else if (followsAnUndone) {
        // Since format 7, the answer to a rollback has an id without a step.
        mayHaveUnmarkedSkip = true;
      }
    }
    followsAnUndone = isUndone;
  }

  /** Returns, for each rollback that no later one has undone, the batch that it returned to. */
  private static NavigableMap<Long, Long> gapsBeforeLastOf(Store store, String prefix) {
    NavigableMap<Long, Long> rollbacks = new TreeMap<>();
    var last = new AtomicLong();
    store
        .receiptsAfter(0)
        .forEachOrdered(
            it -> {
              RollbackTarget.of(it).ifPresent(to -> rollbacks.put(it.number(), to.inputVersion()));
              if (it.id().startsWith(prefix)) {
                last.set(it.number());
              }
            });
    NavigableMap<Long, Long> gaps = new TreeMap<>();
    for (var it = rollbacks.floorEntry(last.get());
        it != null;
        it = rollbacks.headMap(it.getKey(), false).floorEntry(it.getValue())) {
      gaps.put(it.getKey(), it.getValue());
    }
    return gaps;
  }
}
