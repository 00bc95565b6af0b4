package dev.deltaforge.errors;

/** What went wrong, and so who must act. */
public enum ErrorCode {
  /** The command or request makes no sense. */
  BAD_USAGE(Blame.CALLER),
  /** A batch was refused whole. */
  BAD_INPUT(Blame.CALLER),
  /** A batch's id already names other content. */
  ID_REUSED(Blame.CALLER),
  /** The request does not name the state that it would change, so it may be a late copy. */
  OUTDATED(Blame.CALLER),
  /** No such store, input, table or version. */
  NOT_FOUND(Blame.CALLER),
  /** The version has been cleaned up. */
  EXPIRED(Blame.CALLER),
  /** A restored store has taken over from this one. */
  SEALED(Blame.CALLER),
  /** The job's code threw. */
  USER_CODE(Blame.JOB),
  /** The job's code gave two answers to one question. */
  NON_DETERMINISTIC(Blame.JOB),
  /** A run's result failed one of the job's checks, so it was not published. */
  CHECK_FAILED(Blame.JOB),
  /** A file is missing, cut short or fails its checksum. */
  DAMAGED_FILE(Blame.DATA),
  /** A run's digests did not add up, so it was not published. */
  AUDIT_FAILED(Blame.DATA),
  /** Another run published the version first. */
  LOST_RACE(Blame.CIRCUMSTANCE),
  /** The storage or the cluster failed, or cannot promise durability now. */
  UNAVAILABLE(Blame.CIRCUMSTANCE),
  /** There is too much to do now. */
  OVERLOADED(Blame.CIRCUMSTANCE),
  /** An operator cancelled the work. */
  CANCELLED(Blame.OPERATOR);

  /** Who is at fault. Only {@code CIRCUMSTANCE} is worth a plain retry. */
  public enum Blame {
    CALLER,
    JOB,
    DATA,
    OPERATOR,
    CIRCUMSTANCE
  }

  private final Blame blame;

  ErrorCode(Blame blame) {
    this.blame = blame;
  }

  /** Returns whether the same work would fail again, so that only other work can succeed. */
  public boolean isLasting() {
    return blame != Blame.CIRCUMSTANCE && blame != Blame.OPERATOR;
  }

  public Blame blame() {
    return blame;
  }
}
