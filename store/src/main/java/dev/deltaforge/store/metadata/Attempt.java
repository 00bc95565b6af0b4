package dev.deltaforge.store.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Sender;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One try at a request that would add a batch to the log.
 *
 * <p>Suppose that a server freezes with a snapshot, and another refuses it for deleting too much.
 * The producer deletes some records and edits others, and the first server wakes up. The snapshot
 * would pass now, and undo the edits. So a refusal is entered in the log before anyone is told of
 * it, and from then on the log accepts that request only from attempts that began later.
 *
 * <p>A request may also wait unread in a frozen server's socket. So its {@link Sender} may say
 * which refusals it knew of.
 */
public final class Attempt {
  /** For a batch that nobody sends twice. */
  public static final Attempt ONLY =
      new Attempt("", "", Optional.empty(), Long.MAX_VALUE, Long.MAX_VALUE);

  private final String id;
  private final String request;
  private final Optional<Receipt> earlier;
  private final long refusalsAtStart;
  private final long refusalsKnown;
  private volatile boolean isJudged;

  private Attempt(
      String id,
      String request,
      Optional<Receipt> earlier,
      long refusalsAtStart,
      long refusalsKnown) {
    this.id = id;
    this.request = request;
    this.earlier = earlier;
    this.refusalsAtStart = refusalsAtStart;
    this.refusalsKnown = refusalsKnown;
  }

  /**
   * Does the work as an attempt of the current {@link Sender}.
   *
   * @param kind tells requests under one id apart, so that a refusal does not delay a confirmation
   * @param hasEarlierFormat whether the store has yet to be upgraded. If this release has not
   *     written to the batch log either, an entry would shut out the earlier one, which only the
   *     refusal of a retry may
   */
  public static <T> T make(
      BatchLog log,
      String id,
      String kind,
      BooleanSupplier hasEarlierFormat,
      Function<Attempt, T> work) {
    Sender sender = Sender.current();
    Optional<Receipt> earlier = log.peekReceipt(id);
    long refusals = log.knownRefusals().count();
    UUID hash = UUID.nameUUIDFromBytes((kind + " " + id).getBytes(UTF_8));
    String request = HexFormat.of().toHexDigits(hash.getLeastSignificantBits());
    Attempt attempt =
        new Attempt(id, request, earlier, refusals, Math.min(refusals, sender.refusalsKnown()));
    try {
      return work.apply(attempt);
    } catch (DeltaForgeException e) {
      if (e.code().blame() == ErrorCode.Blame.CALLER
          && (attempt.isJudged || sender.isRetry())
          && earlier.isEmpty()
          && e.code() != ErrorCode.ID_REUSED
          && (sender.isRetry() || !hasEarlierFormat.getAsBoolean() || !log.hasEarlierFormat())) {
        log.refuse(request);
        if (log.receipt(id).isPresent()) {
          throw new DeltaForgeException(
              ErrorCode.UNAVAILABLE,
              "Another try went ahead of this one at batch '%s'. Send it again, under the same id."
                  .formatted(id),
              e);
        }
      }
      throw e;
    }
  }

  /** Returns the {@linkplain BatchLog#peekReceipt receipt} that its id had when it began. */
  public Optional<Receipt> earlier() {
    return earlier;
  }

  /** Says that its verdict depends on what the input holds, and so may change with any batch. */
  public void noteJudged() {
    isJudged = true;
  }

  /**
   * Throws if the log, as far as it has been read, has shut it out. This spares it further work.
   */
  public void checkIn(BatchLog log) {
    Refusals refusals = log.knownRefusals();
    if (!mayFollow(refusals) && log.receipt(id).isEmpty()) {
      checkMayFollow(refusals);
    }
  }

  boolean mayFollow(Refusals refusals) {
    return refusals.latest().getOrDefault(request, 0L) <= refusalsKnown
        && (!isJudged || refusals.forgotten() <= refusalsAtStart);
  }

  void checkMayFollow(Refusals refusals) {
    if (!mayFollow(refusals)) {
      // Such a sender must read the number, and a gateway may put its own page in a 503.
      boolean isSenderBehind = refusalsKnown < refusalsAtStart;
      throw new DeltaForgeException(
          isSenderBehind ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE,
          """
          This try at batch '%s' may be older than a refusal of it, so it was not accepted. If the \
          batch is still wanted, send it again (%s: %d)."""
              .formatted(id, Sender.REFUSALS, refusals.count()));
    }
  }
}
