package dev.deltaforge.errors;

/**
 * Ends a try at a batch without a verdict on the batch, as when a file changed while it was read.
 * The sender may send the same files again, under the same id.
 */
public final class SendAgainException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  public SendAgainException(ErrorCode code, String message) {
    super(code, message);
  }

  @Override
  public DeltaForgeException reworded(String message, Throwable cause) {
    return new SendAgainException(code(), message);
  }
}
