package dev.deltaforge.engine.watch;

/**
 * A thread that runs a job's code. An interrupt may break what the job's classes share, as it does
 * a static {@code FileChannel}. So whoever interrupts a task first taints its {@link JobClasses}.
 */
public final class TaskThread extends Thread {
  private volatile TaskMonitor monitor;
  private volatile boolean metTaint;

  public TaskThread(Runnable work) {
    super(work, "deltaforge-task");
    setDaemon(true);
  }

  /** Returns whether its thread-local variables may keep tainted classes from being unloaded. */
  public boolean hasMetTaint() {
    return metTaint;
  }

  @Override
  public void interrupt() {
    taintFromOutside();
    super.interrupt();
    // The task may have begun to use its classes in between.
    taintFromOutside();
  }

  /** Says which task the calling thread runs from now on, or with null that it runs none. */
  static void runs(TaskMonitor task) {
    if (currentThread() instanceof TaskThread thread) {
      thread.metTaint |= thread.monitor != null && thread.monitor.isTainted();
      thread.monitor = task;
    }
  }

  private void taintFromOutside() {
    TaskMonitor task = monitor;
    if (task != null && currentThread() != this) {
      task.taint();
    }
  }
}
