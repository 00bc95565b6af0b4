package dev.deltaforge.store.model;

import java.util.List;
import java.util.OptionalLong;

/**
 * Pending batches, split at the last rollback among them. The batches before that have no effect.
 *
 * @param toVersion the version whose inputs the {@code later} batches apply to, if there is a
 *     rollback. Otherwise they are all the pending batches, and apply to the head.
 */
public record PendingRollback(OptionalLong toVersion, List<Batch> later) {
  public static PendingRollback of(List<Batch> pending) {
    for (int i = pending.size() - 1; i >= 0; i--) {
      if (pending.get(i).operation() instanceof Operation.Rollback rollback) {
        return new PendingRollback(
            OptionalLong.of(rollback.toVersion()), pending.subList(i + 1, pending.size()));
      }
    }
    return new PendingRollback(OptionalLong.empty(), pending);
  }
}
