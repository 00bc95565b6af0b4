package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.ingest.DeletionGuard.Loss;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;

/**
 * Refuses a snapshot that would delete most of its input, as the wrong folder or half a crawl
 * would. The input is what is kept plus what is pending at the snapshot's place in the log.
 *
 * <p>Other batches may be accepted while the keys are read. Suppose that the snapshot deletes 10 of
 * 100 records: then no 80 lines can make that over half. So the verdict holds until more lines than
 * that have come, or a snapshot or a rollback.
 */
final class SnapshotGuard implements Precondition {
  private final Store store;
  private final String input;
  private final DeletionGuard guard;
  private final Contents snapshot;

  /** The verdict is for the place after this many batches. */
  private long judgedUpTo;

  private long linesToSpare = -1;

  SnapshotGuard(Store store, Input<?> input, List<Part> snapshot) {
    this.store = store;
    this.input = input.name();
    this.guard = new DeletionGuard(store, input.name(), input.keyShape());
    this.snapshot = new Contents(State.EMPTY, snapshot);
  }

  @Override
  public synchronized void check() {
    // This runs again if it failed while a run and clean-up took the files away.
    Loss loss = store.atHead(head -> guard.measure(inputAfterPending(head), snapshot));
    linesToSpare = loss.linesToSpare();
    if (loss.isOverHalf()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          This snapshot would delete %s of '%s'. None of it was accepted.
          If that is what you want, submit it again with --confirm."""
              .formatted(loss.description(), input));
    }
  }

  @Override
  public synchronized boolean holdsAfter(long logged, List<Batch> sameEntry) {
    if (logged > judgedUpTo) {
      linesToSpare = spareAfter(store.batches(judgedUpTo, logged));
      judgedUpTo = logged;
    }
    return spareAfter(sameEntry) >= 0;
  }

  private long spareAfter(List<Batch> batches) {
    long spare = linesToSpare;
    for (Batch batch : batches) {
      if (batch.kind() == Batch.Kind.ROLLBACK || (batch.snapshot() && isOurs(batch))) {
        return -1;
      }
      spare -= isOurs(batch) ? batch.parts().stream().mapToLong(Part::lines).sum() : 0;
    }
    return spare;
  }

  /** While a rollback is pending, the batches after it apply to the version that it returns to. */
  private Contents inputAfterPending(Version head) {
    judgedUpTo = store.accepted();
    PendingRollback pending = PendingRollback.of(store.batches(head.inputVersion(), judgedUpTo));
    List<Batch> batches = pending.later().stream().filter(this::isOurs).toList();
    int lastSnapshot = batches.stream().map(Batch::snapshot).toList().lastIndexOf(true);
    return new Contents(
        lastSnapshot >= 0 ? State.EMPTY : store.state(pending.toVersion().orElse(head.number())),
        batches.subList(Math.max(0, lastSnapshot), batches.size()).stream()
            .flatMap(batch -> batch.parts().stream())
            .toList());
  }

  private boolean isOurs(Batch batch) {
    return batch.input().equals(input);
  }
}
