package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/**
 * Temporary bytes failed their checksum, after they had passed a disk or a network. They count as
 * lost: whoever catches this makes them again.
 */
public final class DamagedBlockException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  public DamagedBlockException(String what) {
    super(
        ErrorCode.UNAVAILABLE,
        "%s fails its checksum, and was not used. Try again; if it recurs, check the hardware."
            .formatted(what));
  }
}
