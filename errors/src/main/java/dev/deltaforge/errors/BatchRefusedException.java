package dev.deltaforge.errors;

import java.io.Serializable;
import java.util.Optional;

/**
 * A verdict on a request that would add a batch. The store keeps it for good, and a producer may
 * drop the batch. So throw it only with evidence about the request itself: a bad line, a wrong
 * option, a guard's finding. No other failure is a refusal, whatever its code.
 */
public final class BatchRefusedException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  /** Marks the one verdict that rests on a clock, wherever its message travels. */
  public static final String AHEAD = "which is over a day ahead";

  private final BadLine badLine;

  /**
   * The line that a refusal is about.
   *
   * @param problem continues a sentence whose subject is the line
   */
  public record BadLine(LinePlace place, String problem) implements Serializable {}

  /** The code must be one that blames the caller. */
  public BatchRefusedException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public BatchRefusedException(ErrorCode code, String message, Throwable cause) {
    this(code, message, cause, null);
  }

  /** Refuses a batch for one of its lines. */
  public BatchRefusedException(BadLine badLine, String message) {
    this(ErrorCode.BAD_INPUT, message, null, badLine);
  }

  private BatchRefusedException(ErrorCode code, String message, Throwable cause, BadLine badLine) {
    super(code, message, cause);
    this.badLine = badLine;
    if (code.blame() != ErrorCode.Blame.CALLER) {
      throw new IllegalArgumentException(code + " is no verdict on a request: " + message, cause);
    }
  }

  /** A clock may be wrong, so the store does not keep such a refusal. */
  public static boolean restsOnAClock(String message) {
    return message.contains(AHEAD);
  }

  public Optional<BadLine> badLine() {
    return Optional.ofNullable(badLine);
  }

  @Override
  public DeltaForgeException reworded(String message, Throwable cause) {
    return new BatchRefusedException(code(), message, cause, badLine);
  }
}
