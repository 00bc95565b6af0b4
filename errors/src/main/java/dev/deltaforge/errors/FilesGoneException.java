package dev.deltaforge.errors;

/**
 * Says that files which an earlier request wrote for a batch can no longer become part of it. A
 * request that has only their receipts will never succeed.
 */
public final class FilesGoneException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  public FilesGoneException(Throwable cause) {
    super(
        ErrorCode.UNAVAILABLE,
        """
        Some of the batch's files were given up as abandoned, are not whole, or belong to another \
        batch. None of the batch was accepted. Send its files again.""",
        cause);
  }
}
