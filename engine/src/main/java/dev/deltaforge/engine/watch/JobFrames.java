package dev.deltaforge.engine.watch;

/** Tells from its stack whether a thread is in the code of a job. */
final class JobFrames {
  private static final String[] OURS = {
    "dev.deltaforge.engine.",
    "dev.deltaforge.formats.",
    "dev.deltaforge.guard.",
    "dev.deltaforge.lifecycle.",
    "dev.deltaforge.protocol.",
    "dev.deltaforge.store.",
    "dev.deltaforge.hdfs.",
    "dev.deltaforge.s3.",
    "dev.deltaforge.zset.",
    "dev.deltaforge.errors.",
    "dev.deltaforge.worker.",
    "dev.deltaforge.spark."
  };
  private static final String[] OPERATORS = {
    "dev.deltaforge.engine.operator.", "dev.deltaforge.engine.plan."
  };

  private JobFrames() {}

  /** Returns whether the innermost frame of DeltaForge is an operator's call into the job. */
  static boolean isInJob(Thread task) {
    return isInJob(task, OPERATORS);
  }

  /** The same, for calls of the job's code from classes whose names start so. */
  static boolean isInJob(Thread task, String[] callers) {
    boolean metJob = false;
    for (StackTraceElement frame : task.getStackTrace()) {
      if (frame.getClassName().startsWith(HoldingHooks.class.getName())) {
        continue;
      } else if (isIn(frame, OURS)) {
        return metJob && isIn(frame, callers);
      } else if (frame.getMethodName().equals("<clinit>") && frame.getModuleName() != null) {
        // A class of the JDK whose initializer fails is lost to the whole process.
        return false;
      }
      metJob |= frame.getModuleName() == null;
    }
    return false;
  }

  /** Returns whether the thread is in the job's code, and nothing of DeltaForge has called that. */
  static boolean runsOnlyTheJob(Thread thread) {
    boolean metJob = false;
    for (StackTraceElement frame : thread.getStackTrace()) {
      if ("job".equals(frame.getClassLoaderName())) {
        metJob = true;
      } else if (metJob && frame.getModuleName() == null) {
        return false;
      }
    }
    return metJob;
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
