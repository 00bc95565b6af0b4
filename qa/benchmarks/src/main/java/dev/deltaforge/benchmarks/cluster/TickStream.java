package dev.deltaforge.benchmarks.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.deltaforge.benchmarks.cluster.NoisyCrawl.Archive;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Parallel;
import dev.deltaforge.client.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Sends ticks at a fixed rate of bytes, whether or not the cluster keeps up. */
record TickStream(
    Client client,
    NoisyCrawl crawl,
    int uploadsATick,
    double bytesASecond,
    LongSupplier diskBytes) {
  private static final int SENDERS_AN_UPLOAD = 4;

  /**
   * A tick that has been published.
   *
   * @param waitS from its first byte until a version had all of it
   * @param pending the batches that were pending when it began
   */
  record Tick(double waitS, long pending, long diskBytes) {}

  /** Sends ticks while {@code goesOn} says so of their number, and waits for the last. */
  List<Tick> send(String phase, IntPredicate goesOn) {
    List<CompletableFuture<Tick>> ticks = new ArrayList<>();
    long start = System.nanoTime();
    double bytes = 0;
    while (goesOn.test(ticks.size())
        && ticks.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
      List<Archive> archives = crawl.next(uploadsATick);
      bytes += archives.stream().mapToLong(Archive::pageBytes).sum();
      long due = start + (long) (1e9 * bytes / bytesASecond);
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(due - System.nanoTime()));
      ticks.add(inBackground(() -> tick(archives, phase, secondsSince(start))));
    }
    Target.row(phase + ": MB of pages sent a second", bytes / 1e6 / secondsSince(start));
    return ticks.stream().map(CompletableFuture::join).toList();
  }

  /** Sends archives as fast as they are taken, and returns the seconds until all are published. */
  double publish(List<Archive> archives) {
    long start = System.nanoTime();
    List<Supplier<Long>> sends =
        archives.stream().<Supplier<Long>>map(archive -> () -> upload(archive)).toList();
    Target.awaitPublished(
        client, Collections.max(Parallel.call(SENDERS_AN_UPLOAD * uploadsATick, sends)));
    return secondsSince(start);
  }

  static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
  }

  static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private Tick tick(List<Archive> archives, String phase, double atS) {
    Status status = client.status();
    Tick tick =
        new Tick(
            publish(archives), status.accepted() - status.inputVersion(), diskBytes.getAsLong());
    System.err.printf(
        Locale.ROOT,
        "%s, at %.0f s: %d pending, waited %.1f s, %d MB on disk%n",
        phase,
        atS,
        tick.pending,
        tick.waitS,
        tick.diskBytes / 1_000_000);
    return tick;
  }

  private long upload(Archive archive) {
    long number = client.submit(NewBatch.of("crawl"), List.of(archive.file())).inputVersion();
    try {
      Files.delete(archive.file());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return number;
  }
}
