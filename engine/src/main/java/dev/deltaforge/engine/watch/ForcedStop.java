package dev.deltaforge.engine.watch;

/**
 * Throws {@link ThreadDeath} into a task that is in the job's code, which need not heed interrupts.
 *
 * <p>{@link Thread#stop} is unsafe because it may leave shared data half updated. So it is used
 * only while the innermost frame of DeltaForge is an operator's call into the job. Operators share
 * nothing with other tasks, and all that a stopped task has made is thrown away. So are the job's
 * classes, which do share their static fields: see {@link JobClasses}.
 */
final class ForcedStop {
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
    "dev.deltaforge.spark."
  };
  private static final String[] OPERATORS = {
    "dev.deltaforge.engine.operator.", "dev.deltaforge.engine.plan."
  };

  private ForcedStop() {}

  @SuppressWarnings({"deprecation", "removal"})
  static void stop(Thread task) {
    try {
      task.stop();
    } catch (UnsupportedOperationException sinceJava20) {
      task.interrupt();
    }
  }

  /** Returns whether the thread may be stopped at this moment. */
  static boolean isSafe(Thread task) {
    return isSafe(task, OPERATORS);
  }

  /** The same, for calls of the job's code from classes whose names start so. */
  static boolean isSafe(Thread task, String[] callers) {
    boolean metJob = false;
    for (StackTraceElement frame : task.getStackTrace()) {
      if (isAllocationCheck(frame)
          || frame.getClassName().startsWith(HoldingHooks.class.getName())) {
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

  /** A loop of the job's may spend much of its time there, and it only reads. */
  private static boolean isAllocationCheck(StackTraceElement frame) {
    return (frame.getMethodName().equals("allocates")
            && frame.getClassName().equals(JobHooks.class.getName()))
        || (frame.getMethodName().equals("check")
            && frame.getClassName().equals(Headroom.class.getName()));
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
