package dev.deltaforge.errors;

/**
 * A verdict on a request that would add a batch. The store keeps it for good, and a producer may
 * drop the batch. So throw it only with evidence about the request itself: a bad line, a wrong
 * option, a guard's finding. No other failure is a refusal, whatever its code.
 */
public final class BatchRefusedException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  /** The code must be one that blames the caller. */
  public BatchRefusedException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public BatchRefusedException(ErrorCode code, String message, Throwable cause) {
    super(code, message, cause);
    if (code.blame() != ErrorCode.Blame.CALLER) {
      throw new IllegalArgumentException(code + " is no verdict on a request: " + message, cause);
    }
  }

  @Override
  public DeltaForgeException reworded(String message, Throwable cause) {
    return new BatchRefusedException(code(), message, cause);
  }
}
