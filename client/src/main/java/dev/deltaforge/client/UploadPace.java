package dev.deltaforge.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Finds the uploads that a slow machine holds up, by the time that this client's others took. If
 * uploads are late at several machines, the cluster is busy, and to send them again would only make
 * it busier. Thread-safe.
 */
final class UploadPace {
  private static final Duration LEAST_PATIENCE = Duration.ofMillis(400);
  private static final int CHECK_EVERY_MILLIS = 100;
  private static final int SLOW_FACTOR = 2;
  private static final int LEAST_SAMPLES = 8;
  private static final int MOST_SAMPLES = 64;

  /** Too much of a larger upload would be sent in vain. */
  private static final long MOST_BYTES = 64 << 20;

  private record Sample(long bytes, long nanos) {}

  /** An upload that is under way. */
  final class Flight implements AutoCloseable {
    private final Object machine;
    private final long bytes;
    private final long startNanos = nanoTime.getAsLong();

    private Flight(Object machine, long bytes) {
      this.machine = machine;
      this.bytes = bytes;
    }

    /** Returns something that completes if the upload had better be sent elsewhere. */
    CompletableFuture<Void> whenOvertaken() {
      var overtaken = new CompletableFuture<Void>();
      checkSoon(this, overtaken);
      return overtaken;
    }

    void succeeded() {
      synchronized (UploadPace.this) {
        samples.add(new Sample(bytes, nanoTime.getAsLong() - startNanos));
        if (samples.size() > MOST_SAMPLES) {
          samples.remove();
        }
      }
    }

    @Override
    public void close() {
      synchronized (UploadPace.this) {
        flights.remove(this);
      }
    }
  }

  private final LongSupplier nanoTime;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Set<Flight> flights = new HashSet<>();

  UploadPace(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  synchronized Flight begin(Object machine, long bytes) {
    var flight = new Flight(machine, bytes);
    flights.add(flight);
    return flight;
  }

  synchronized boolean isOvertaken(Flight flight) {
    long now = nanoTime.getAsLong();
    if (samples.size() < LEAST_SAMPLES || flight.bytes > MOST_BYTES) {
      return false;
    }
    long patience = patienceNanos(flight.bytes);
    return now - flight.startNanos > patience
        && flights.stream()
            .noneMatch(it -> it.machine != flight.machine && now - it.startNanos > patience / 2);
  }

  /** Goes by the ninth decile of the recent uploads, had they been at least this large. */
  private long patienceNanos(long bytes) {
    double[] times =
        samples.stream()
            .mapToDouble(it -> it.nanos * Math.max(1, (double) bytes / it.bytes))
            .sorted()
            .toArray();
    return Math.max(LEAST_PATIENCE.toNanos(), (long) (SLOW_FACTOR * times[times.length * 9 / 10]));
  }

  private void checkSoon(Flight flight, CompletableFuture<Void> overtaken) {
    CompletableFuture.delayedExecutor(CHECK_EVERY_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (isOvertaken(flight)) {
                overtaken.complete(null);
              } else if (isUnderWay(flight)) {
                checkSoon(flight, overtaken);
              }
            });
  }

  private synchronized boolean isUnderWay(Flight flight) {
    return flights.contains(flight);
  }
}
