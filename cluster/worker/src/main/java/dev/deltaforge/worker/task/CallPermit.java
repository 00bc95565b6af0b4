package dev.deltaforge.worker.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets an attempt have effects outside its run only while its leader still wants that. So a leader
 * that has stopped renewing it knows when another attempt may begin (qa/model/calls.pml).
 * Thread-safe.
 */
public final class CallPermit {
  /** It counts from the question, since the answer may be late. */
  public static final Duration LIFE = Duration.ofSeconds(5);

  private final Supplier<CompletableFuture<Object>> leader;
  private long askedNanos;
  private long grantedNanos;
  private boolean isAsking;
  private boolean wasGranted;
  private boolean hasEnded;

  /** {@code leader} asks for a renewal, which is answered with a boolean. */
  CallPermit(Supplier<CompletableFuture<Object>> leader) {
    this.leader = leader;
  }

  /** Asks for the first grant. Call {@link #check} once the result is complete. */
  synchronized CompletableFuture<?> renew() {
    isAsking = true;
    askedNanos = System.nanoTime();
    return leader.get().thenAccept(this::hear);
  }

  /** Throws once it has lapsed, and from then on. It must be called several times a second. */
  synchronized void check() {
    long now = System.nanoTime();
    hasEnded |= !wasGranted || now - grantedNanos >= LIFE.toNanos();
    if (hasEnded) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A task that calls a service has lost touch with its leader. Nothing was published; run again.");
    } else if (!isAsking && now - askedNanos > LIFE.toNanos() / 5) {
      var unused = renew();
    }
  }

  private synchronized void hear(Object isGranted) {
    isAsking = false;
    wasGranted = Boolean.TRUE.equals(isGranted);
    grantedNanos = askedNanos;
  }
}
