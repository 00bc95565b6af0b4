package dev.deltaforge.guard;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * Tells the guards of one loaded job when it has no task. A scratch file that vanishes in such a
 * pause was not removed by the job's native code or programs. Thread-safe.
 */
public final class JobActivity {
  private final List<Guard> guards = new CopyOnWriteArrayList<>();
  private int tasks;

  public synchronized void add(Guard guard) {
    guards.add(guard);
  }

  /**
   * Has the guards note a loss that no call of the job's has shown. Call it before using a result.
   */
  public void lookForCleaner() {
    guards.forEach(guard -> guard.scratchFiles.lookForCleaner());
  }

  /** Runs one of the job's tasks. */
  public <T> T during(Supplier<T> task) {
    begin();
    try {
      return task.get();
    } finally {
      end();
    }
  }

  private synchronized void begin() {
    if (tasks == 0) {
      guards.forEach(guard -> guard.expectedFiles().noteBusy());
    }
    tasks++;
  }

  private synchronized void end() {
    if (--tasks == 0) {
      guards.forEach(guard -> guard.scratchFiles.noteIdle());
    }
  }
}
