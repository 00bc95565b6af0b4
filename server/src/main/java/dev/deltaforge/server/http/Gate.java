package dev.deltaforge.server.http;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.SlowStart;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets so many requests of one kind work at once, and so many more wait their turn. Each kind has
 * its own gate, and the listener has a thread for every place at every gate, so one kind can never
 * hold up another.
 */
public final class Gate {
  /** A turn, which ends when it is closed. */
  public interface Pass extends AutoCloseable {
    @Override
    void close();
  }

  private final String kind;
  private final int capacity;
  private final Duration patience;
  private final Semaphore places;
  private final Semaphore turns;

  /** Of the {@code capacity} requests that it takes, {@code width} work at once. */
  public Gate(String kind, int width, int capacity, Duration patience) {
    this.kind = kind;
    this.capacity = capacity;
    this.patience = patience;
    places = new Semaphore(capacity);
    turns = new Semaphore(width, true);
  }

  /** Waits for a turn, first come first served, or throws {@code OVERLOADED}. */
  public Pass enter() throws InterruptedException {
    if (!places.tryAcquire()) {
      throw overloaded();
    }
    boolean entered = false;
    try {
      entered = turns.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      if (!entered) {
        places.release();
      }
    }
    if (!entered) {
      throw overloaded();
    }
    return () -> {
      turns.release();
      places.release();
    };
  }

  /**
   * Waits until {@code slowStart} lets a request begin, or throws {@code OVERLOADED}. The request
   * holds a place meanwhile, as it holds one of the threads that the listener has for this gate.
   */
  void await(SlowStart slowStart) throws InterruptedException {
    if (slowStart.isOver()) {
      return;
    } else if (!places.tryAcquire()) {
      throw overloaded();
    }
    try {
      slowStart.begin();
    } finally {
      places.release();
    }
  }

  public String kind() {
    return kind;
  }

  public int capacity() {
    return capacity;
  }

  /** Returns how many requests are working or waiting. */
  public int load() {
    return capacity - places.availablePermits();
  }

  private DeltaForgeException overloaded() {
    return new DeltaForgeException(
        ErrorCode.OVERLOADED,
        "This server has too many %s now, and did nothing. Ask again, here or at another server."
            .formatted(kind));
  }
}
