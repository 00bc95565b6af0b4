package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One try at a request that would add a batch to the log.
 *
 * <p>Suppose that a server freezes with a snapshot, and another refuses it for deleting too much.
 * The producer deletes some records and edits others, and the first server wakes up. The snapshot
 * would pass now, and undo the edits. So a refusal is entered in the log before anyone is told of
 * it, and the log never accepts that request under that id afterwards.
 */
public final class BatchAttempt {
  /** For a batch that nobody sends twice. */
  public static final BatchAttempt ONLY =
      new BatchAttempt("", Set::of, Optional.empty(), null, Integer.MAX_VALUE);

  private final String id;
  private final RequestKeys keys;
  private final Optional<Receipt> earlier;
  private final UploadContext outlook;

  /** So many of the id's refusals are known to be those of other requests. */
  private volatile int refusalsOfOthers;

  /** Whether this copies a refused call. The files that it found have not been judged then. */
  private volatile boolean isOfRefusedCall;

  private BatchAttempt(
      String id,
      RequestKeys keys,
      Optional<Receipt> earlier,
      UploadContext outlook,
      int refusalsOfOthers) {
    this.outlook = outlook;
    this.id = id;
    this.keys = keys;
    this.earlier = earlier;
    this.refusalsOfOthers = refusalsOfOthers;
  }

  /** Does the work. If that refuses the request, the refusal is durable before it is thrown. */
  public static <T> T make(
      BatchLog log,
      String id,
      RequestKeys keys,
      Function<Refusal, Optional<Receipt>> refuse,
      Function<BatchAttempt, T> work) {
    return make(new BatchAttempt(id, keys, log.peekReceipt(id), null, 0), refuse, work);
  }

  /** As the other {@code make}, for a log that another process may keep. */
  public static <T> T make(
      UploadContext outlook,
      String id,
      RequestKeys keys,
      Function<Refusal, Optional<Receipt>> refuse,
      Function<BatchAttempt, T> work) {
    return make(
        new BatchAttempt(id, keys, Optional.ofNullable(outlook.earlier()), outlook, 0),
        refuse,
        work);
  }

  private static <T> T make(
      BatchAttempt attempt,
      Function<Refusal, Optional<Receipt>> refuse,
      Function<BatchAttempt, T> work) {
    try {
      return work.apply(attempt);
    } catch (DeltaForgeException e) {
      boolean isIdSpent = attempt.earlier.isPresent() || e.code() == ErrorCode.ID_REUSED;
      boolean endsTheCall =
          (e instanceof SendAgainException || isRefusal(e))
              && e.code().blame() == ErrorCode.Blame.CALLER
              && !attempt.keys.ofCall().isEmpty();
      if ((isFinal(e) || endsTheCall) && !isIdSpent) {
        attempt.keepRefusal(refuse, e);
      } else if (e.code().blame() == ErrorCode.Blame.CALLER
          && !isRefusal(e)
          && !(e instanceof SendAgainException)) {
        // The caller at fault is whoever set this process up. The sender must not drop its batch.
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
      }
      throw e;
    }
  }

  /** Returns whether a failure is a verdict on a request, and does not say to try again. */
  public static boolean isRefusal(DeltaForgeException failure) {
    return failure instanceof BatchRefusedException;
  }

  private static boolean isFinal(DeltaForgeException failure) {
    return isRefusal(failure) && !BatchRefusedException.restsOnAClock(failure.getMessage());
  }

  /** Returns the {@linkplain BatchLog#peekReceipt receipt} that its id had when it began. */
  public Optional<Receipt> earlier() {
    return earlier;
  }

  /** Returns what it was told of the logs, unless it looks for itself. */
  public Optional<UploadContext> outlook() {
    return Optional.ofNullable(outlook);
  }

  /**
   * Throws if the log, as far as it has been read, has refused this request and not spent its id.
   */
  public void checkNotRefused(BatchLog log) {
    List<Refusal> refusals = log.knownRefusals(id);
    if (refusals.isEmpty()) {
      return;
    }
    Set<String> all = new HashSet<>(keys.own());
    all.addAll(keys.included());
    all.addAll(keys.ofCall());
    Optional<Refusal> first =
        refusals.stream().filter(refusal -> !Collections.disjoint(refusal.keys(), all)).findFirst();
    if (first.isPresent() && log.receipt(id).isEmpty()) {
      isOfRefusedCall = !Collections.disjoint(first.get().keys(), keys.ofCall());
      throw new BatchRefusedException(
          first.get().code(),
          """
          Cannot accept batch '%s': the same request was refused at %s. The cause may be gone, but \
          a refusal is final, so that a delayed copy of the request cannot undo later batches. \
          Nothing was accepted. If the batch is still wanted, send it under a new id.%s"""
              .formatted(
                  id,
                  first.get().time(),
                  keys.ofCall().isEmpty()
                      ? ""
                      : " If its files have changed, a new value of the parameter 'call' will do."));
    }
    refusalsOfOthers = refusals.size();
  }

  /** Returns whether {@link #checkNotRefused} has seen these, which are all the id's refusals. */
  boolean isComparedWith(List<Refusal> refusals) {
    return refusals.size() <= refusalsOfOthers;
  }

  private void keepRefusal(
      Function<Refusal, Optional<Receipt>> refuse, DeltaForgeException refusal) {
    Set<String> own = new HashSet<>(keys.ofCall());
    if (isFinal(refusal) && !isOfRefusedCall) {
      own.addAll(keys.own());
    }
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    if (refuse.apply(new Refusal(id, own, refusal.code(), now, null)).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Another try went ahead of this one at batch '%s'. Send it again, under the same id."
              .formatted(id),
          refusal);
    }
  }
}
