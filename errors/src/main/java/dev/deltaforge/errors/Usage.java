package dev.deltaforge.errors;

/** Checks what a user has asked for. */
public final class Usage {
  private Usage() {}

  /** Refuses the request as bad usage, unless the condition holds. */
  public static void require(boolean holds, String message) {
    if (!holds) {
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, message);
    }
  }
}
