package dev.deltaforge.engine.operator;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;

/** Turns what goes wrong deep inside a step into a message that names the step and the key. */
public final class Failures {
  private Failures() {}

  /** Says that one of the job's maps threw. */
  public static RuntimeException inMap(String map, RuntimeException thrown) {
    return thrown instanceof DeltaForgeException || thrown instanceof MapFailed
        ? thrown
        : new MapFailed(map, thrown);
  }

  /** Says that a row was taken back more often than it was added. */
  public static RuntimeException belowZero() {
    return new Inconsistent(
        ErrorCode.AUDIT_FAILED,
        "it was to take back a row that it never got. If a retry fails too, the job is non-deterministic");
  }

  /** Says that an old record no longer maps to what it did. */
  public static RuntimeException mapsDifferently() {
    return new Inconsistent(
        ErrorCode.NON_DETERMINISTIC,
        "the job is non-deterministic, as the same record now maps to other rows than before");
  }

  /** Returns the failure to report for what was thrown while {@code step} worked on {@code key}. */
  public static DeltaForgeException explain(Throwable thrown, String step, String key) {
    if (thrown instanceof DeltaForgeException known) {
      return known;
    }
    if (thrown instanceof Inconsistent inconsistent) {
      return new DeltaForgeException(
          inconsistent.code,
          """
          The run stopped in step '%s', at key %s: %s. Nothing was published, and the batches \
          stay pending. A job's functions must depend on their arguments alone. \
          A full run (run --mode full) takes nothing back, and so gets past this."""
              .formatted(step, key, thrown.getMessage()));
    }
    Throwable cause = thrown instanceof MapFailed ? thrown.getCause() : thrown;
    return new DeltaForgeException(
        ErrorCode.USER_CODE,
        """
        The job failed in step '%s'%s, at key %s: %s. Nothing was published, and the batches stay \
        pending. Fix the job, or submit a batch that replaces or deletes the record at fault."""
            .formatted(
                step,
                thrown instanceof MapFailed ? ", in its map to " + thrown.getMessage() : "",
                key,
                cause),
        cause);
  }

  private static final class MapFailed extends RuntimeException {
    private static final long serialVersionUID = 1;

    MapFailed(String map, RuntimeException cause) {
      super(map, cause);
    }
  }

  private static final class Inconsistent extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    Inconsistent(ErrorCode code, String what) {
      super(what);
      this.code = code;
    }
  }
}
