package dev.deltaforge.hdfs;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from whichever replica of a block answers. Each time that a read has waited for a while,
 * one more replica is asked. A DataNode that was overtaken is then asked last, for every file, as
 * long as {@link SlowDataNodes} says. Thread-safe.
 *
 * <p>Hadoop's own hedged reads fall short on a damaged network. They ask a third replica only after
 * one of the first two has timed out, they forget a silent DataNode with each new stream, and they
 * ignore interrupts, so that a cancelled task keeps its core.
 */
final class HedgedReads {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedReads.class);
  private static final int SLOW_FACTOR = 10;
  private static final int MOST_LEAST_DELAYS = 4;
  private static final int SMALL_SOONER_BY = 5;
  private static final int LARGE_BYTES = 4 << 20;

  /** No replica could be read. */
  static final class Unreadable extends IOException {
    private static final long serialVersionUID = 1;

    /** Whether there are replicas, and each one failed its checksum. */
    final boolean isCorrupt;

    /** Whether there are replicas, and each one's DataNode stayed silent. */
    final boolean isOutOfReach;

    private Unreadable(String path, LocatedBlock block, List<Throwable> failures) {
      // A task that fails for this cause is retried on another machine.
      super(
          "no replica of the block at byte %d can be read: %s"
              .formatted(block.getStartOffset(), failures),
          new BlockMissingException(path, "no replica can be read", block.getStartOffset()));
      isCorrupt = areAll(failures, ChecksumException.class);
      isOutOfReach = areAll(failures, SocketTimeoutException.class);
    }

    private static boolean areAll(List<Throwable> failures, Class<?> type) {
      return !failures.isEmpty() && failures.stream().allMatch(type::isInstance);
    }
  }

  private record Attempt(DatanodeInfo holder, long startNanos) {}

  private final ReplicaReader replicas;
  private final Executor threads;
  private final Duration leastDelay;
  private final AtomicLong usualNanos = new AtomicLong();
  private final SlowDataNodes slow;

  HedgedReads(Hdfs hdfs, Executor threads, SlowDataNodes slow) {
    this.slow = slow;
    this.replicas = new ReplicaReader(hdfs);
    this.threads = threads;
    leastDelay = hdfs.duration("hedge-read-after");
  }

  /**
   * Returns how long a read waits before it asks one more replica. That is longer while all reads
   * are slow, since a second one would then only add to the load.
   */
  Duration hedgeDelay(int bytes) {
    long least = leastDelay.toNanos();
    long slowNanos = Math.min(MOST_LEAST_DELAYS * least, SLOW_FACTOR * usualNanos.get());
    return Duration.ofNanos(Math.max(scaledTo(bytes, least), slowNanos));
  }

  /** Returns the part of a large call's delay that a call for so many bytes gets. */
  static long scaledTo(int bytes, long delay) {
    long ofSmallest = delay / SMALL_SOONER_BY;
    return ofSmallest + (long) ((delay - ofSmallest) * Math.min(1, (double) bytes / LARGE_BYTES));
  }

  /** Returns so many bytes, from a position within the block. */
  byte[] read(String path, LocatedBlock block, long position, int length) throws IOException {
    Queue<DatanodeInfo> waiting = suspectsLast(block.getLocations());
    CompletionService<byte[]> attempts = new ExecutorCompletionService<>(threads);
    Map<Future<byte[]>, Attempt> running = new HashMap<>();
    List<DatanodeInfo> asked = new ArrayList<>();
    List<DatanodeInfo> corrupt = new ArrayList<>();
    List<Throwable> failures = new ArrayList<>();
    try {
      while (!waiting.isEmpty() || !running.isEmpty()) {
        DatanodeInfo next = waiting.poll();
        if (next != null) {
          asked.add(next);
          Attempt attempt = new Attempt(next, System.nanoTime());
          running.put(
              attempts.submit(() -> replicas.read(path, block, next, position, length)), attempt);
        }
        Future<byte[]> ended = attempts.poll(hedgeDelay(length).toNanos(), TimeUnit.NANOSECONDS);
        if (ended == null) {
          continue;
        }
        Attempt attempt = running.remove(ended);
        try {
          byte[] bytes = ended.get();
          usualNanos.accumulateAndGet(
              System.nanoTime() - attempt.startNanos, (usual, last) -> (7 * usual + last) / 8);
          noteWinner(attempt.holder, asked);
          replicas.reportCorrupt(block, corrupt);
          return bytes;
        } catch (ExecutionException e) {
          failures.add(e.getCause());
          if (e.getCause() instanceof ChecksumException) {
            corrupt.add(attempt.holder);
          }
        }
      }
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    } catch (RejectedExecutionException e) {
      throw new IOException("the storage is closed", e);
    }
    throw new Unreadable(path, block, failures);
  }

  /** Otherwise keeps the NameNode's order, which has the nearest first and silent ones last. */
  private Queue<DatanodeInfo> suspectsLast(DatanodeInfo[] holders) {
    Map<DatanodeInfo, Integer> strikes = slow.avoided();
    List<DatanodeInfo> order = new ArrayList<>(List.of(holders));
    order.sort(Comparator.comparing(holder -> strikes.getOrDefault(holder, 0)));
    return new ArrayDeque<>(order);
  }

  private void noteWinner(DatanodeInfo winner, List<DatanodeInfo> asked) {
    for (DatanodeInfo overtaken : asked.subList(0, asked.indexOf(winner))) {
      if (slow.strike(overtaken)) {
        LOG.info(
            "DataNode {} failed or is slow. Reading from {} instead.",
            overtaken.getXferAddr(),
            winner.getXferAddr());
      }
    }
  }
}
