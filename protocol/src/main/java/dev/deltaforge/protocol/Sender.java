package dev.deltaforge.protocol;

/**
 * What a client says of its other tries at a write, so that none is accepted after a refusal.
 *
 * @param refusalsKnown this try was sent after so many of the store's refusals
 * @param isRetry whether an earlier try may still be on its way
 */
public record Sender(long refusalsKnown, boolean isRetry) {
  /** The header for {@link #refusalsKnown}. An error that asks for a higher one names both. */
  public static final String REFUSALS = "DeltaForge-Refusals";

  /** The header for {@link #isRetry}. */
  public static final String RETRY = "DeltaForge-Retry";

  /** The header that names the newest version, or deployment, that a client means to act on. */
  public static final String UP_TO = "DeltaForge-Up-To";

  /** Its try counts as sent when the work on it begins. */
  public static final Sender SILENT = new Sender(Long.MAX_VALUE, false);

  private static final ThreadLocal<Sender> CURRENT = ThreadLocal.withInitial(() -> SILENT);

  /** Returns the one whose request this thread is working on. */
  public static Sender current() {
    return CURRENT.get();
  }

  /** Work on a request. */
  public interface Work<T, E extends Exception> {
    T call() throws E;
  }

  /** Makes this the {@link #current} one during the work. */
  public <T, E extends Exception> T during(Work<T, E> work) throws E {
    CURRENT.set(this);
    try {
      return work.call();
    } finally {
      CURRENT.remove();
    }
  }
}
