package dev.deltaforge.engine.watch;

/**
 * Throws {@link ThreadDeath} into a task that is in the job's code, which need not heed interrupts.
 *
 * <p>{@link Thread#stop} is unsafe because it may leave shared data half updated. So it is used
 * only while the innermost frame of DeltaForge is an operator's call into the job. Operators share
 * nothing with other tasks, and all that a stopped task has made is thrown away.
 */
final class ForcedStop {
  private static final String[] OURS = {
    "dev.deltaforge.engine.", "dev.deltaforge.store.", "dev.deltaforge.spark."
  };
  private static final String[] OPERATORS = {
    "dev.deltaforge.engine.operator.", "dev.deltaforge.engine.plan."
  };

  private ForcedStop() {}

  /** Stops the thread if that is safe at this moment, and returns whether it did. */
  @SuppressWarnings({"deprecation", "removal"})
  static boolean attempt(Thread task) {
    if (!isInJobsCode(task.getStackTrace())) {
      return false;
    }
    try {
      task.stop();
    } catch (UnsupportedOperationException sinceJava20) {
      task.interrupt();
    }
    return true;
  }

  private static boolean isInJobsCode(StackTraceElement[] stack) {
    boolean metJob = false;
    for (StackTraceElement frame : stack) {
      if (isIn(frame, OURS)) {
        return metJob && isIn(frame, OPERATORS);
      } else if (frame.getMethodName().equals("<clinit>") && frame.getModuleName() != null) {
        // A class of the JDK whose initializer fails is lost to the whole process.
        return false;
      }
      metJob |= frame.getModuleName() == null;
    }
    return false;
  }

  /** Allocates nothing, since the heap may be nearly full. */
  private static boolean isIn(StackTraceElement frame, String[] packages) {
    for (String name : packages) {
      if (frame.getClassName().startsWith(name)) {
        return true;
      }
    }
    return false;
  }
}
