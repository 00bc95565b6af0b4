package dev.deltaforge.engine.watch;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.nio.channels.Channel;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.OverlappingFileLockException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The ports and file locks that jobs hold. Only one load of a job can have each, so a load that
 * asks for one takes it from an earlier load, which is then discarded. Thread-safe.
 */
final class ExclusiveResources {
  /** How long to wait for another load's call, which may have thrown, or for a port to be free. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Stands for a port in a claim of a file's lock. */
  static final int LOCK = -1;

  // All are guarded by the class.
  private static final List<Held> HELD = new ArrayList<>();
  private static WeakReference<JobClasses> claimant = new WeakReference<>(null);
  private static long claimedAt;

  private record Held(WeakReference<JobClasses> job, int port, Object resource) {
    boolean isOpen() {
      if (resource instanceof ServerSocket socket) {
        return !socket.isClosed();
      } else if (resource instanceof DatagramSocket socket) {
        return !socket.isClosed();
      } else if (resource instanceof FileLock lock) {
        return lock.isValid();
      }
      return !(resource instanceof Channel channel) || channel.isOpen();
    }

    /** A lock goes with its channel, so that nothing writes to the file without it. */
    void close() {
      try {
        if (resource instanceof FileLock lock) {
          lock.acquiredBy().close();
        } else if (resource instanceof AutoCloseable socket) {
          socket.close();
        } else if (resource instanceof HttpServer server) {
          server.stop(0);
        }
      } catch (Exception ignored) {
        // Whoever needs it next will say that it is taken.
      }
    }
  }

  private ExclusiveResources() {}

  /** Comes before a call that binds a port. */
  static void claimPort(JobClasses job, int port) {
    for (Held held : claim(job)) {
      if (held.port == port) {
        take(held);
        // A thread that waits in accept() keeps the port until it has woken.
        awaitUntil(() -> isFree(port));
      }
    }
  }

  /** Comes before a call that locks a file. A channel does not tell which file it is of. */
  static void claimLock(JobClasses job, FileChannel file) {
    for (Held held : claim(job)) {
      if (held.port == LOCK && isLockedHere(file)) {
        take(held);
      }
    }
  }

  /** Comes after either call. The resource is null if a lock was refused. */
  static synchronized void acquired(JobClasses job, int port, Object resource) {
    claimant.clear();
    HELD.removeIf(
        held ->
            !held.isOpen()
                || (port != LOCK && held.port == port && held.resource instanceof HttpServer));
    if (resource != null) {
      HELD.add(new Held(new WeakReference<>(job), port, resource));
    }
  }

  static void releaseAllOf(JobPools pools) {
    for (Held held : all()) {
      JobClasses job = held.job.get();
      if (job == null || job.settings().pools() == pools) {
        release(held);
      }
    }
  }

  /** Waits for its turn, and returns what the job may take. */
  private static List<Held> claim(JobClasses job) {
    awaitUntil(() -> takesTurn(job));
    return all().stream().filter(held -> mayTake(job, held.job.get()) && held.isOpen()).toList();
  }

  private static boolean mayTake(JobClasses job, JobClasses holder) {
    return holder == null || (holder != job && (holder.isTainted() || job.supersedes(holder)));
  }

  private static synchronized boolean takesTurn(JobClasses job) {
    JobClasses other = claimant.get();
    if (other != null && other != job && System.nanoTime() - claimedAt < PATIENCE_NANOS) {
      return false;
    }
    claimant = new WeakReference<>(job);
    claimedAt = System.nanoTime();
    return true;
  }

  private static void take(Held held) {
    JobClasses holder = held.job.get();
    if (holder != null) {
      holder.taint();
      holder.settings().pools().close();
    }
    release(held);
  }

  private static void release(Held held) {
    boolean wasHeld;
    synchronized (ExclusiveResources.class) {
      wasHeld = HELD.remove(held);
    }
    if (wasHeld) {
      held.close();
    }
  }

  private static synchronized List<Held> all() {
    return List.copyOf(HELD);
  }

  private static boolean isFree(int port) {
    try (var unused = new ServerSocket(port)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean isLockedHere(FileChannel file) {
    for (boolean shared : new boolean[] {false, true}) {
      try (var unused = file.tryLock(0, Long.MAX_VALUE, shared)) {
        return false;
      } catch (OverlappingFileLockException e) {
        return true;
      } catch (NonWritableChannelException onlyShared) {
        continue;
      } catch (IOException e) {
        return false;
      }
    }
    return false;
  }

  private static void awaitUntil(BooleanSupplier isDone) {
    long start = System.nanoTime();
    while (!isDone.getAsBoolean() && System.nanoTime() - start < 2 * PATIENCE_NANOS) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
