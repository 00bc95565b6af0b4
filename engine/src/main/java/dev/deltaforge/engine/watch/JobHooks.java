package dev.deltaforge.engine.watch;

/** What a job's classes call once {@link JobRewriter} has rewritten them. */
public final class JobHooks {
  private JobHooks() {}

  /** The job's code tried to end the process. */
  public static final class ExitError extends Error {
    private static final long serialVersionUID = 1;

    private ExitError(String call, int status) {
      super("it called %s(%d), which would have ended the process".formatted(call, status));
    }

    @Override
    public String toString() {
      return getMessage();
    }
  }

  public static void exit(int status) {
    throw new ExitError("System.exit", status);
  }

  public static void exit(Runtime unused, int status) {
    throw new ExitError("Runtime.exit", status);
  }

  public static void halt(Runtime unused, int status) {
    throw new ExitError("Runtime.halt", status);
  }

  /** Is called at the start of each static initializer. */
  public static void initializes() {
    ClassInitializers.noteRun(
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE).getCallerClass());
  }

  /**
   * Throws again what the job's code has caught, if that was meant to stop it. It may keep a lack
   * of memory, but the task is then run again in isolation. A thread of a discarded load ends here.
   */
  public static void caught(Object thrown) {
    if (thrown instanceof TaskStop || thrown instanceof ExitError) {
      throw (Error) thrown;
    } else if (Heap.isOutOfMemory((Throwable) thrown)) {
      noteOutOfMemory();
    } else if (JobPools.isLeftBehind()) {
      JobPools.silence(Thread.currentThread());
      throw new TaskStop();
    }
  }

  /**
   * Is called with each {@code Throwable} parameter, as a future hands one to its fallback, and
   * with what enters some {@code finally} blocks.
   */
  public static void given(Throwable thrown) {
    if (Heap.isOutOfMemory(thrown)) {
      noteOutOfMemory();
    }
  }

  /**
   * Is called with what the JDK keeps in a future, which nobody may read, or lets a thread die of.
   * A thread that jobs share, as those of the common pool, may have worked for any task.
   */
  public static void swallowed(Throwable thrown) {
    if (!Heap.isOutOfMemory(thrown)) {
      return;
    } else if (Thread.currentThread().getContextClassLoader() instanceof JobClasses job) {
      job.taint();
      noteOutOfMemory();
    } else if (thrown instanceof OutOfMemoryError) {
      TaskMonitor.noteOwnerlessShortage();
      StrayWork.expect();
    }
  }

  /** The thread may be one of the job's own, or make a costly call, and so be no task's. */
  private static void noteOutOfMemory() {
    StrayWork.expect();
    TaskMonitor.current().noteOutOfMemory();
    JvmHooks.callersLoader().ifPresent(job -> ((JobClasses) job).taint());
  }
}
