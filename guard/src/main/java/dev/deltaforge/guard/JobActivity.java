package dev.deltaforge.guard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells the guards of one loaded job when it has no task. A scratch file that vanishes in such a
 * pause was not removed by the job's native code or programs. Thread-safe.
 */
public final class JobActivity {
  private final List<ExpectedFiles> files = new ArrayList<>();
  private int tasks;

  public synchronized void add(Guard guard) {
    files.add(guard.expectedFiles());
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
      files.forEach(ExpectedFiles::noteBusy);
    }
    tasks++;
  }

  private synchronized void end() {
    if (--tasks == 0) {
      files.forEach(ExpectedFiles::noteIdle);
    }
  }
}
