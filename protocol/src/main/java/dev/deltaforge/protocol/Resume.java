package dev.deltaforge.protocol;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/** What an operator tells a connector when syncing it. */
public enum Resume {
  /** Go on from where it is. */
  NONE,
  /** A source takes again what a rollback undid, or else what has changed since it was taken. */
  REPLAY,
  /** A source goes on without that. */
  SKIP,
  /** Start over: a sink loads all its tables, and a source takes all that there is. */
  RELOAD;

  /** Returns the choice that these flags make, and refuses more than one. */
  public static Resume of(boolean replay, boolean skip, boolean reload) {
    if (replay ? skip || reload : skip && reload) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "Choose only one of replay, skip and reload.");
    }
    return replay ? REPLAY : skip ? SKIP : reload ? RELOAD : NONE;
  }
}
