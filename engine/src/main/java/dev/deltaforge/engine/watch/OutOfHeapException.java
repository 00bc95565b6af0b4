package dev.deltaforge.engine.watch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import java.util.List;

/**
 * The heap ran out while a step worked on a key. That blames nobody yet: the error strikes whoever
 * allocates next. {@link TaskSupervisor} finds out whose fault it was.
 */
public final class OutOfHeapException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  private final FailedRecord suspect;
  private final String where;

  public OutOfHeapException(String step, String key, Throwable cause) {
    this(cause, at(step, key), null);
  }

  /** The heap ran out while this input record was being mapped. */
  public OutOfHeapException(FailedRecord suspect, Throwable cause) {
    this(cause, at(suspect.step(), suspect.key()), suspect);
  }

  private OutOfHeapException(Throwable cause, String where, FailedRecord suspect) {
    super(
        ErrorCode.USER_CODE,
        """
        Out of memory %s. Nothing was \
        published, and the batches stay pending. Look for a leak in the job, or give it a larger \
        heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g or a higher spark.executor.memory."""
            .formatted(where),
        cause);
    this.suspect = suspect;
    this.where = where;
  }

  private static String at(String step, String key) {
    return "in step '%s', at key %s".formatted(step, key);
  }

  /** Returns the failure to report if the suspect has filled the heap. */
  DeltaForgeException confirmed() {
    return new PoisonRecordException(List.of(suspect), getCause());
  }

  /** Returns the failure to report if other work of this process may have filled the heap. */
  DeltaForgeException crowdedOut() {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Out of memory %s, while other work of this process, such as an upload, used much of the \
        heap. Nothing was published; run again. If that goes on, give the process a larger heap."""
            .formatted(where));
  }

  /** Returns whether it names a record. */
  boolean hasSuspect() {
    return suspect != null;
  }

  /** Returns whether an earlier failure, which may be null, has named the same record. */
  boolean repeats(Throwable earlier) {
    return earlier instanceof OutOfHeapException other && suspect.equals(other.suspect);
  }
}
