package dev.deltaforge.engine.watch;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.Timer;
import java.util.WeakHashMap;
import java.util.concurrent.ExecutorService;

/**
 * The thread pools and timers that one load of a job has made. Their threads would keep its
 * classes, and all their static fields, in memory for ever. Thread-safe.
 */
public final class JobPools {
  /** Tasks and uploads that began in tainted classes may be using them for a while yet. */
  private static final int SPARED = 2;

  private static final Deque<WeakReference<JobPools>> TAINTED = new ArrayDeque<>();

  private final Set<Object> pools = Collections.newSetFromMap(new WeakHashMap<>());
  private boolean isTainted;
  private volatile boolean isClosed;

  /** Says that its classes are tainted, and closes the pools of those that were so longest ago. */
  public void noteTainted() {
    JobPools oldest;
    synchronized (TAINTED) {
      if (isTainted) {
        return;
      }
      isTainted = true;
      TAINTED.add(new WeakReference<>(this));
      oldest = TAINTED.size() > SPARED ? TAINTED.remove().get() : null;
    }
    if (oldest != null) {
      oldest.close();
    }
  }

  /** Lets their threads end. Work that they have accepted is still done. */
  public void close() {
    isClosed = true;
    List<Object> all;
    synchronized (this) {
      all = new ArrayList<>(pools);
    }
    for (Object pool : all) {
      if (pool instanceof ExecutorService executor) {
        executor.shutdown();
      } else if (pool instanceof Timer timer) {
        timer.cancel();
      }
    }
  }

  /** Returns whether the job's code may now fail for lack of its pools. */
  public boolean isClosed() {
    return isClosed;
  }

  synchronized void add(Object pool) {
    pools.add(pool);
  }
}
