package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/** Temporary bytes are no longer to be had as they were made. Whoever catches this starts again. */
public final class LostBlockException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  private final DeltaForgeException ifItRecurs;
  private boolean followsProgress;

  private LostBlockException(String message, Throwable cause) {
    super(ErrorCode.UNAVAILABLE, message, cause);
    ifItRecurs = this;
  }

  private LostBlockException(DeltaForgeException refusal) {
    super(ErrorCode.UNAVAILABLE, refusal.getMessage() + " A block may have been lost.", refusal);
    ifItRecurs = refusal;
  }

  /** Says that a run failed whose blocks may have vanished, or been mixed, without an error. */
  public static LostBlockException suspected(DeltaForgeException refusal) {
    return new LostBlockException(refusal);
  }

  /** Returns what to report if starting again has not helped. */
  public DeltaForgeException ifItRecurs() {
    return ifItRecurs;
  }

  /** Says that bytes failed their checksum, after they had passed a disk or a network. */
  public static LostBlockException damaged(String what) {
    return new LostBlockException(
        "%s fails its checksum, and was not used. Try again; if it recurs, check the hardware."
            .formatted(what),
        null);
  }

  /** Says that blocks are gone with a worker, after a sentence on what became of that. */
  public static LostBlockException withWorker(String fate) {
    return new LostBlockException(fate + " Nothing was published; run again.", null);
  }

  /** As {@link #withWorker}, if the next try will differ: it knows more, or runs elsewhere. */
  public static LostBlockException afterProgress(String fate) {
    LostBlockException lost = withWorker(fate);
    lost.followsProgress = true;
    return lost;
  }

  public boolean followsProgress() {
    return followsProgress;
  }

  /** Says that the audit refused blocks of another attempt than the one that counts. */
  public static LostBlockException madeDifferently(DeltaForgeException refusal) {
    return new LostBlockException(
        """
        A task was repeated, and sent other blocks than at first. Nothing was published; run again. \
        A job avoids this by emitting rows in a fixed order, which Set.of and Map.of do not have.""",
        refusal);
  }
}
