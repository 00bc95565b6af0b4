package dev.deltaforge.protocol;

/** The names of HTTP headers that both the client and the server use. */
public final class Headers {
  /** Names the newest version, deployment or revision that a client means to act on. */
  public static final String UP_TO = "DeltaForge-Up-To";

  /** Gives the id of the version that a split is of, or that streamed changes lead to. */
  public static final String VERSION_ID = "DeltaForge-Version-Id";

  /** If true, the sender of a staged file keeps that file, and stages it again when asked to. */
  public static final String RESENDABLE = "DeltaForge-Resendable";

  /** Is {@code true} for a batch whose lines must replace the kept records, noise and all. */
  public static final String EXACT = "DeltaForge-Exact";

  /** Is {@code true} for an upload during which an input's function is not to be called. */
  public static final String WHOLE_LINES = "DeltaForge-Whole-Lines";

  private Headers() {}
}
