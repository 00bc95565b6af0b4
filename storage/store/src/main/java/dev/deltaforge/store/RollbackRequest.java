package dev.deltaforge.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.BatchSummary;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.RetentionState.RollbackLease;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.Version;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a rollback in the batch log, and keeps its version from clean-up until it is published.
 *
 * <p>The rollback lease and the batch go to different logs, so they cannot be one commit. For
 * example, with 41 batches in the log, the request first commits "keep version 7 until batch 42 is
 * published", and then offers a batch that the log may accept only as number 42 or lower. If the
 * process dies in between, another batch becomes number 42, and the lease ends when that one is
 * published. A confirmed rollback leaves room for many other batches, so {@link Cleaner} also ends
 * a lease whose request seems to have failed.
 *
 * <p>The same limit enforces confirmation. An unconfirmed rollback may only take the place directly
 * after a published input version, so no pending batch can come before it.
 */
record RollbackRequest(
    Store store,
    StoreLogs logs,
    String id,
    long toVersion,
    boolean confirmed,
    Runnable check,
    Runnable guard,
    BatchAttempt attempt) {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackRequest.class);

  /**
   * How many places a confirmed rollback may choose from at first. With so many, it competes for
   * the log as any batch does, even in a burst of uploads.
   */
  static final long FIRST_ROOM = 4096;

  private static final long MOST_ROOM = 1L << 40;
  private static final int LISTED = 100;
  private static final int LISTED_IN_A_REFUSAL = 10;

  RolledBack accept() {

    // Under a stream of other batches, each try leaves more room for those that get in first.
    for (long room = FIRST_ROOM; ; room = Math.min(16 * room, MOST_ROOM)) {
      String name = Folders.UPLOADS + "/" + Folders.uniqueName(store.uploadNumber());
      Optional<Receipt> receipt =
          room == FIRST_ROOM ? attempt.earlier() : logs.batches().receipt(id);
      if (receipt.isEmpty()) {
        receipt = tryOnce(name, room);
      }
      if (receipt.isPresent()) {
        Receipt found = receipt.get();
        release(state -> settled(state, found));
        return answer(found, !found.upload().equals(name));
      }
    }
  }

  private Optional<Receipt> tryOnce(String name, long room) {
    RollbackTarget target;
    Map<String, SourcePoint> sources;
    long lastPlace;
    try {
      // A store that takes no batch must not be left with a lease.
      logs.batches().gate().requireNotFollowing();
      Version version = store.kept().published(toVersion);
      sources = SourcePoint.savedIn(version);
      target = new RollbackTarget(toVersion, version.inputVersion());
      if (room == FIRST_ROOM) {
        check.run();
      }
      // The look for a receipt has just read the log, and too little room only costs a try.
      lastPlace = confirmed ? logs.batches().knownAccepted() + room : placeAfterPublished(target);
      attempt.checkNotRefused(logs.batches());
      RollbackLease lease = new RollbackLease(toVersion, lastPlace);
      logs.retentionState()
          .update(state -> state.withRollbackLease(leasePrefix() + name, lease))
          .checkKept(toVersion);
    } catch (DeltaForgeException refused) {
      // An earlier try of this request may have got in meanwhile, and be the very cause.
      return Optional.of(logs.batches().receipt(id).orElseThrow(() -> reworded(refused)));
    }
    // If this throws, the batch may yet be accepted, and the lease must stay.
    Optional<Receipt> receipt =
        logs.batches().acceptBy(lastPlace, name, target.batch(id, sources), attempt);
    if (receipt.filter(it -> it.upload().equals(name)).isEmpty()) {
      release(state -> state.withoutRollbackLease(leasePrefix() + name));
    }
    return receipt;
  }

  /** The log accepts an id once, so the leases of all other tries under it are needless. */
  private RetentionState settled(RetentionState retentionState, Receipt accepted) {
    RetentionState settled = retentionState;
    for (String lease : retentionState.holds().keySet()) {
      if (lease.endsWith(accepted.upload())) {
        settled = settled.shorteningRollbackLease(lease, accepted.number());
      } else if (lease.startsWith(leasePrefix())) {
        settled = settled.withoutRollbackLease(lease);
      }
    }
    return settled;
  }

  /** Begins the name of each lease for this id, in any process. */
  private String leasePrefix() {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8)) + "/";
  }

  /** Lets go of what is no longer needed. Clean-up does the same in the end, so this may fail. */
  private void release(UnaryOperator<RetentionState> change) {
    try {
      logs.retentionState().update(change);
    } catch (DeltaForgeException e) {
      LOG.warn("Version {} may be kept for longer than needed: {}", toVersion, e.getMessage());
    }
  }

  private long placeAfterPublished(RollbackTarget target) {
    long accepted = store.accepted();
    long published = store.head().inputVersion();
    store.kept().require(toVersion);
    if (accepted > published) {
      throw unconfirmed(undone(target, accepted, LISTED_IN_A_REFUSAL), accepted - published);
    }
    guard.run();
    return published + 1;
  }

  private RolledBack answer(Receipt receipt, boolean duplicate) {
    RollbackTarget target =
        RollbackTarget.of(receipt)
            .filter(accepted -> accepted.version() == toVersion)
            .orElseThrow(() -> idReused(receipt));
    BatchList undone = undone(target, receipt.number() - 1, LISTED);
    return new RolledBack(id, receipt.number(), duplicate, toVersion, undone);
  }

  private BatchList undone(RollbackTarget target, long upTo, int limit) {
    return new BatchHistory(store, logs).list(target.inputVersion(), upTo, limit);
  }

  private DeltaForgeException unconfirmed(BatchList undone, long pending) {
    StringBuilder list = new StringBuilder();
    for (BatchSummary batch : undone.batches()) {
      list.append(
          "  %d: %s '%s', %s\n"
              .formatted(
                  batch.inputVersion(),
                  batch.kind(),
                  batch.id().replaceAll("\\p{Cc}", "?"),
                  batch.pending() ? "pending" : "published"));
    }
    long unlisted = undone.total() - undone.batches().size();
    list.append(unlisted > 0 ? "  and %d earlier\n".formatted(unlisted) : "");
    return new BatchRefusedException(
        ErrorCode.BAD_USAGE,
        """
        A rollback to version %d would undo these batches, %d of them still pending:
        %sNo version holds a pending batch, so a later rollback cannot bring it back. Nothing was \
        accepted. If that is what you want, repeat it with --confirm."""
            .formatted(toVersion, pending, list));
  }

  private DeltaForgeException reworded(DeltaForgeException refused) {
    if (refused.code() == ErrorCode.NOT_FOUND
        && (toVersion < 0 || toVersion > store.head().number())) {
      return new BatchRefusedException(refused.code(), refused.getMessage(), refused);
    } else if (refused.code() != ErrorCode.EXPIRED) {
      return refused;
    }
    if (logs.versions().isSkipped(toVersion)) {
      return new BatchRefusedException(
          ErrorCode.EXPIRED,
          """
          Cannot roll back to version %d: this store was restored from a backup that was made before \
          it. Nothing was accepted. `batches` shows which version here published the last good batch."""
              .formatted(toVersion),
          refused);
    }
    return new BatchRefusedException(
        ErrorCode.EXPIRED,
        """
        Cannot roll back to version %d: it has expired and been cleaned up, and the oldest kept is \
        %d. Nothing was accepted. Choose a kept version, or run `export --input` on a backup and \
        submit that as a snapshot."""
            .formatted(toVersion, store.kept().oldest()),
        refused);
  }

  private DeltaForgeException idReused(Receipt receipt) {
    return new BatchRefusedException(
        ErrorCode.ID_REUSED,
        """
        Cannot roll back under the id '%s': it names another batch, input version %d. Nothing was \
        accepted. Use a new id."""
            .formatted(id, receipt.number()));
  }
}
