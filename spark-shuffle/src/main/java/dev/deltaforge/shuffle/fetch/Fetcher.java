package dev.deltaforge.shuffle.fetch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private final CompletionService<Download> arrivals;
  private final Queue<BlockRequest> waiting;
  private final Map<Future<Download>, BlockRequest> inFlight = new HashMap<>();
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
    List<BlockRequest> order = new ArrayList<>(blocks);
    Collections.shuffle(order, new Random(task.taskAttemptId()));
    waiting = new ArrayDeque<>(order);
  }

  @Override
  public boolean hasNext() {
    while (bytesLeft == 0) {
      closeCurrent();
      startMore();
      if (inFlight.isEmpty()) {
        task.taskMetrics().mergeShuffleReadMetrics();
        return false;
      }
      openNext();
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
    for (Future<Download> fetch : inFlight.keySet()) {
      try {
        if (!fetch.cancel(true)) {
          fetch.get().discard();
        }
      } catch (ExecutionException | InterruptedException e) {
        // A fetch that failed has left no file.
      }
    }
    inFlight.clear();
  }

  private void startMore() {
    while (!waiting.isEmpty()
        && inFlight.size() < MOST_BLOCKS_IN_FLIGHT
        && (inFlight.isEmpty() || bytesInFlight + waiting.peek().bytes() <= MOST_BYTES_IN_FLIGHT)) {
      BlockRequest wanted = waiting.remove();
      bytesInFlight += wanted.bytes();
      inFlight.put(arrivals.submit(() -> transfers.fetch(wanted)), wanted);
    }
  }

  private void openNext() {
    BlockRequest wanted = null;
    try {
      Future<Download> arrived = arrivals.take();
      wanted = inFlight.remove(arrived);
      bytesInFlight -= wanted.bytes();
      currentRequest = wanted;
      current = arrived.get();
      bytesLeft = current.data().size();
      metrics.incRemoteBytesRead(bytesLeft);
      records = new DataInputStream(new BufferedInputStream(current.data().createInputStream()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      task.killTaskIfInterrupted();
      throw new TaskKilledException("interrupted");
    } catch (ExecutionException e) {
      // Spark makes the output again when it sees this exception, which Java would have us declare.
      Platform.throwException(
          e.getCause() instanceof Transfers.Lost lost ? fetchFailed(wanted, lost) : e.getCause());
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
