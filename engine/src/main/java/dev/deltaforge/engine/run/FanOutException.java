package dev.deltaforge.engine.run;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/** Ends a stage that has exceeded its {@link RowLimit}. The run catches it and starts again. */
final class FanOutException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  /** The name of the operator that was at work. */
  final String operator;

  /** The rows that this stage and the later ones were still to handle. */
  final long rowsLeft;

  /** Whether that is more than a full run costs. */
  final boolean exceedsFullRun;

  FanOutException(String operator, long rowsLeft, boolean exceedsFullRun) {
    super(ErrorCode.CANCELLED, "The change fans out in '" + operator + "'. The run starts again.");
    this.operator = operator;
    this.rowsLeft = rowsLeft;
    this.exceedsFullRun = exceedsFullRun;
  }
}
