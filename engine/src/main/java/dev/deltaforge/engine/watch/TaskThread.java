package dev.deltaforge.engine.watch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * A thread that runs a job's code. An interrupt may break what the job's classes share, as it does
 * a static {@code FileChannel}. So whoever interrupts a task first taints its {@link JobClasses}.
 */
public final class TaskThread extends Thread {
  /** Each map calls the next, so the longest chain has 10 KB for each of its steps. */
  private static final long STACK_BYTES = Math.max(8 << 20, configuredStackBytes());

  private volatile TaskMonitor monitor;
  private volatile boolean metTaint;

  public TaskThread(Runnable work) {
    super(null, work, "deltaforge-task", STACK_BYTES);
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

  /** Returns what {@code -Xss} gives other threads. */
  private static long configuredStackBytes() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return 1024 * Long.parseLong(options.getVMOption("ThreadStackSize").getValue());
  }

  private void taintFromOutside() {
    TaskMonitor task = monitor;
    if (task != null && currentThread() != this) {
      task.taint();
    }
  }
}
