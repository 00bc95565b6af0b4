package dev.deltaforge.formats.ingest;

import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a {@link RevisitGuard} hold at the batch's place in the log. Otherwise a try that had
 * stalled after its check could commit a batch that a later try was refused.
 */
final class FreshRevisits implements Precondition {
  /** Beyond this, to compare keys would hold up other batches, and the guard is asked again. */
  private static final long MOST_LINES = 100_000;

  private final RevisitGuard guard;
  private long judgedUpTo;

  FreshRevisits(RevisitGuard guard) {
    this.guard = guard;
  }

  @Override
  public synchronized void check() {
    judgedUpTo = guard.store().accepted();
    guard.check();
  }

  @Override
  public synchronized boolean holdsAfter(long logged, List<Batch> sameEntry) {
    if (logged > judgedUpTo) {
      if (!isUnaffectedBy(guard.store().batches(judgedUpTo, logged))) {
        return false;
      }
      judgedUpTo = logged;
    }
    return isUnaffectedBy(sameEntry);
  }

  private boolean isUnaffectedBy(List<Batch> batches) {
    List<Part> parts = new ArrayList<>();
    for (Batch batch : batches) {
      boolean isOurs = batch.input().equals(guard.input());
      if (batch.kind() == Batch.Kind.ROLLBACK || (isOurs && batch.snapshot())) {
        return false;
      } else if (isOurs && batch.kind() == Batch.Kind.CHANGES) {
        parts.addAll(batch.parts());
      }
    }
    return parts.isEmpty()
        || (parts.stream().mapToLong(Part::lines).sum() <= MOST_LINES
            && !guard.revisitsAKeyOf(parts));
  }
}
