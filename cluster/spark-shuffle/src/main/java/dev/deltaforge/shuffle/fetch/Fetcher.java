package dev.deltaforge.shuffle.fetch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.executor.TempShuffleReadMetrics;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.unsafe.Platform;

/**
 * The {@link ShuffleRecords} that one task fetches, in no particular order.
 *
 * <p>It stands in for Spark's shuffle reader, which connects to one peer at a time and fails the
 * task as soon as one block fails. Confined to the task's thread.
 */
final class Fetcher implements Iterator<byte[]>, AutoCloseable {
  private static final int MOST_BLOCKS_IN_FLIGHT = 64;
  private static final long MOST_BYTES_IN_FLIGHT = 24 << 20;

  private final Transfers transfers;
  private final TaskContext task;
  private final TempShuffleReadMetrics metrics;
  private final CompletionService<Order.Delivery> arrivals;
  private final Queue<Order> waiting;
  private final Queue<Order.Block> arrived = new ArrayDeque<>();
  private final Map<Future<Order.Delivery>, Order> inFlight = new HashMap<>();
  private long bytesInFlight;
  private BlockRequest currentRequest;
  private Download current;
  private DataInputStream records;
  private long bytesLeft;

  Fetcher(List<BlockRequest> blocks, Transfers transfers, Executor threads, TaskContext task) {
    this.transfers = transfers;
    this.task = task;
    metrics = task.taskMetrics().createTempShuffleReadMetrics();
    arrivals = new ExecutorCompletionService<>(threads);
    // Each task takes another order, or all would ask the same holder at the same time.
    List<Order> order = Order.allFor(blocks);
    Collections.shuffle(order, new Random(task.taskAttemptId()));
    waiting = new ArrayDeque<>(order);
  }

  @Override
  public boolean hasNext() {
    while (bytesLeft == 0) {
      closeCurrent();
      startMore();
      if (inFlight.isEmpty() && arrived.isEmpty()) {
        task.taskMetrics().mergeShuffleReadMetrics();
        return false;
      } else if (arrived.isEmpty()) {
        awaitDelivery();
      } else {
        open(arrived.remove());
      }
    }
    return true;
  }

  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    try {
      byte[] record =
          ShuffleRecords.read(currentRequest.block().startReduceId(), records, bytesLeft);
      bytesLeft -= ShuffleRecords.HEADER_BYTES + record.length;
      return record;
    } catch (IOException e) {
      // A damaged block counts as lost, unless the read failed only as the attempt was killed.
      task.killTaskIfInterrupted();
      Platform.throwException(fetchFailed(currentRequest, e));
      throw unreadable(e);
    }
  }

  @Override
  public void close() {
    closeCurrent();
    for (Future<Order.Delivery> fetch : inFlight.keySet()) {
      try {
        if (!fetch.cancel(true)) {
          arrived.addAll(fetch.get().arrived());
        }
      } catch (ExecutionException | InterruptedException e) {
        // A fetch that failed has left no file.
      }
    }
    inFlight.clear();
    arrived.forEach(block -> block.download().discard());
    arrived.clear();
  }

  private void startMore() {
    while (!waiting.isEmpty()
        && inFlight.size() < MOST_BLOCKS_IN_FLIGHT
        && (inFlight.isEmpty() || bytesInFlight + waiting.peek().bytes() <= MOST_BYTES_IN_FLIGHT)) {
      Order wanted = waiting.remove();
      bytesInFlight += wanted.bytes();
      inFlight.put(arrivals.submit(() -> wanted.fetch(transfers)), wanted);
    }
  }

  private void awaitDelivery() {
    Order wanted = null;
    try {
      Future<Order.Delivery> done = arrivals.take();
      wanted = inFlight.remove(done);
      bytesInFlight -= wanted.bytes();
      arrived.addAll(done.get().arrived());
      waiting.addAll(done.get().next());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      task.killTaskIfInterrupted();
      throw new TaskKilledException("interrupted");
    } catch (ExecutionException e) {
      // Spark makes the output again when it sees this exception, which Java would have us declare.
      Platform.throwException(
          e.getCause() instanceof Transfers.Lost lost
              ? fetchFailed(wanted.blocks().get(0), lost)
              : e.getCause());
    }
  }

  private void open(Order.Block block) {
    currentRequest = block.request();
    current = block.download();
    bytesLeft = current.data().size();
    metrics.incRemoteBytesRead(bytesLeft);
    try {
      InputStream in = current.data().createInputStream();
      boolean isInMemory = current.data() instanceof NioManagedBuffer;
      records = new DataInputStream(isInMemory ? in : new BufferedInputStream(in));
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  private void closeCurrent() {
    if (current != null) {
      try {
        if (records != null) {
          records.close();
        }
      } catch (IOException e) {
        throw unreadable(e);
      } finally {
        current.discard();
        current = null;
      }
    }
  }

  private static FetchFailedException fetchFailed(BlockRequest wanted, Exception cause) {
    var block = wanted.block();
    return new FetchFailedException(
        wanted.location(),
        block.shuffleId(),
        block.mapId(),
        wanted.mapIndex(),
        block.startReduceId(),
        cause.getMessage(),
        null);
  }

  private static DeltaForgeException unreadable(IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE, "Cannot read shuffle output from disk: %s.".formatted(cause), cause);
  }
}
