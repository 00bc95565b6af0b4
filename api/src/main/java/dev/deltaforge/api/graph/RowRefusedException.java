package dev.deltaforge.api.graph;

/** A row cannot be passed on as it was made. That is the fault of the job, and of no record. */
public final class RowRefusedException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** The message names the row's class, and says what to change. */
  public RowRefusedException(String message) {
    super(message);
  }
}
