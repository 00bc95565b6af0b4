package dev.deltaforge.errors;

/**
 * A job cannot be loaded or planned as it was deployed. Of all failures with the code {@code
 * BAD_USAGE}, only this one ends a deployment. It says nothing about a batch or a record.
 */
public class UnfitJobException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  public UnfitJobException(String message) {
    this(message, null);
  }

  public UnfitJobException(String message, Throwable cause) {
    super(ErrorCode.BAD_USAGE, message, cause);
  }

  @Override
  public DeltaForgeException reworded(String message, Throwable cause) {
    return new UnfitJobException(message, cause);
  }
}
