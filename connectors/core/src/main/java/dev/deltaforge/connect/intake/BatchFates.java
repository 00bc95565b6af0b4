package dev.deltaforge.connect.intake;

import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Which of a source's batches the input had when the source last moved. Format 6 marked no skip,
 * but receipts last: a rollback's has its target, and the id of a source's batch has its step.
 */
final class BatchFates {
  private static final long NEVER = Long.MAX_VALUE;

  private final BitSet undone = new BitSet();
  private final BitSet kept = new BitSet();

  /** The number of the rollback that undid the last receipt so far, or {@code NEVER}. */
  private long undoneBy = NEVER;

  /** The step of the last answer of format 6 to a rollback that still holds, or 0. */
  private long answer;

  private boolean hasSnapshotSinceAnswer;

  /** Reads all receipts, which is slow. */
  BatchFates(Store store, String source) {
    this(store, source, /* isOfNow= */ false);
  }

  private BatchFates(Store store, String source, boolean isOfNow) {
    String prefix = SourceMove.idPrefixOf(source);
    NavigableMap<Long, Long> gaps = gapsBeforeLastOf(store, isOfNow ? "" : prefix);
    store
        .receiptsAfter(0)
        .filter(it -> it.id().startsWith(prefix))
        .forEach(it -> add(it, Folders.numberIn(it.id().substring(prefix.length())), gaps));
  }

  /** Also counts the rollbacks since the source last moved. */
  static BatchFates ofNow(Store store, String source) {
    return new BatchFates(store, source, /* isOfNow= */ true);
  }

  /** Returns whether a rollback was answered in format 6, where a skip looks like a replay. */
  boolean mayHaveUnmarkedSkip() {
    return answer > 0;
  }

  /** Returns whether there may be such a skip, and the source has not replaced the input since. */
  boolean mayLackSkippedRows() {
    return mayHaveUnmarkedSkip() && !hasSnapshotSinceAnswer;
  }

  /** Returns the step of the last such answer, if it may have skipped all that follows a step. */
  OptionalLong answerPast(long step) {
    int nextKept = kept.nextSetBit(Math.toIntExact(step + 1));
    return answer > step + 1 && (nextKept < 0 || nextKept > answer)
        ? OptionalLong.of(answer)
        : OptionalLong.empty();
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
    boolean isAlone = receipt.content().equals(SourceMove.ALONE);
    if (step >= 0) {
      if (isUndone) {
        undone.set(Math.toIntExact(step));
      } else if (!isAlone) {
        kept.set(Math.toIntExact(step));
      }
      // An answer lasts as long as its rollback. Since format 7, its id has no step.
      if (isAlone && undoneBy < receipt.number()) {
        answer = step;
        hasSnapshotSinceAnswer = false;
      }
    }
    if (!isUndone && Batch.Kind.ofContent(receipt.content()) == Batch.Kind.SNAPSHOT) {
      hasSnapshotSinceAnswer = true;
    }
    undoneBy = isUndone ? gap.getKey() : NEVER;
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
