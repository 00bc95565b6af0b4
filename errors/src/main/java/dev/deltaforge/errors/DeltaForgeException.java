package dev.deltaforge.errors;

/** A failure whose message says what failed, what became of the data, and what to do next. */
public class DeltaForgeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public DeltaForgeException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public DeltaForgeException(ErrorCode code, String message, Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }

  /** Returns this failure in other words. A verdict stays one. */
  public final DeltaForgeException reworded(String message) {
    return reworded(message, this);
  }

  /** As the other {@code reworded}, with another cause, which may be null. */
  public DeltaForgeException reworded(String message, Throwable cause) {
    return new DeltaForgeException(code, message, cause);
  }
}
