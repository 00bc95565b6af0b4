package dev.deltaforge.worker.child;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.worker.leader.Lease;
import dev.deltaforge.worker.task.MapAttempts;
import java.io.Serializable;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a worker as a child of this process. One that has died or retired is replaced when the next
 * work comes, so a child that cannot start causes no loop. A retired one ends with its last lease.
 * Thread-safe.
 */
public final class ChildWorker implements AutoCloseable {
  /**
   * What a child needs to know.
   *
   * @param lookupCacheBytes 0 for no cache
   */
  public record Settings(String location, String storeId, int threads, long lookupCacheBytes)
      implements Serializable {}

  private final Class<?> main;
  private final Settings settings;
  private final MapAttempts deaths = new MapAttempts(this::isAlive);
  private final Set<ChildProcess> children = ConcurrentHashMap.newKeySet();
  private ChildProcess current;
  private boolean isClosed;

  /** Starts no process yet. The {@code main} of that class must call {@link ChildSide#serve}. */
  public ChildWorker(Class<?> main, Settings settings) {
    this.main = main;
    this.settings = settings;
  }

  /** Starts the child now, so that the first work need not wait for it. */
  public synchronized void start() {
    if (isClosed) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This process is stopping.");
    } else if (current == null || !current.takesWork()) {
      children.removeIf(ChildProcess::hasEnded);
      current = new ChildProcess(main, settings);
      children.add(current);
    }
  }

  /** Waits until a child takes work. */
  public Lease lease() {
    ChildProcess child;
    synchronized (this) {
      do {
        start();
        child = current;
      } while (!child.tryToHold());
    }
    return child.lease();
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    children.forEach(ChildProcess::end);
  }

  int threads() {
    return settings.threads();
  }

  MapAttempts deaths() {
    return deaths;
  }

  private boolean isAlive(String connection) {
    return children.stream().anyMatch(child -> child.isOn(connection));
  }
}
