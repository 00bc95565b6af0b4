package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/**
 * Says that a runner has waited for an executor in vain. Another machine may be reached by them.
 */
public final class NoExecutorException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  public NoExecutorException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }
}
