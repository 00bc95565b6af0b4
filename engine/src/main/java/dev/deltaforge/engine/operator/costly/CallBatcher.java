package dev.deltaforge.engine.operator.costly;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyCopies;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Gathers one task's values into batches, has a few threads call them, and writes the answers in
 * the order of their keys. Confined to the task's thread.
 */
final class CallBatcher implements AutoCloseable {
  /** A batch ends early at this size, which bounds the memory of those that wait. */
  private static final int MOST_BATCH_BYTES = 1 << 20;

  /** A slow call holds up the others only once this many batches a thread are behind it. */
  private static final int BATCHES_PER_THREAD = 4;

  private static final long POLL_MILLIS = 100;

  private final CostlyMap<?, ?> map;
  private final int mostUnderWay;
  private final SetWriter answers;
  private final BooleanSupplier mayCall;
  private final ExecutorService pool;
  private final Deque<Call> underWay = new ArrayDeque<>();
  private final RowWriter row = new RowWriter();
  private final List<byte[]> keys = new ArrayList<>();
  private final List<byte[]> values = new ArrayList<>();

  /** Null until a value needs a call, since most runs need not load the function. */
  private RetryingCaller<?, ?> caller;

  private long batchBytes;
  private long saved;

  private record Call(List<byte[]> keys, Future<List<byte[]>> answers) {}

  CallBatcher(CostlyMap<?, ?> map, int threads, SetWriter answers, BooleanSupplier mayCall) {
    this.map = map;
    this.mayCall = mayCall;

    this.mostUnderWay = BATCHES_PER_THREAD * threads;
    this.answers = answers;
    this.pool = Executors.newFixedThreadPool(threads, this::newThread);
  }

  /** Queues a call for the group's current value, unless a call has failed. */
  void add(GroupCursor value) {
    if (caller == null) {
      caller = new RetryingCaller<>(CostlyCopies.toCall(map), mayCall);
    } else if (caller.failure() != null) {
      return;
    }
    keys.add(value.key().toArray());
    values.add(Arrays.copyOfRange(value.row(), value.key().length(), value.length()));
    batchBytes += value.length();
    if (values.size() == map.limits().batchSize() || batchBytes >= MOST_BATCH_BYTES) {
      startCall();
    }
  }

  /** Waits for all calls, and reports how many answers were saved, and the first failure. */
  void finish(OperatorContext context) {
    if (caller == null) {
      return;
    }
    if (!values.isEmpty()) {
      startCall();
    }
    while (!underWay.isEmpty()) {
      saveOldest();
    }
    if (caller.failure() != null) {
      // The run fails, and keeps only the answers, which all came from sound classes.
      TaskMonitor.current().noteResultStands();
    } else if (caller.hasMetTaint() && TaskMonitor.current().ranOutOfMemory()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          The job has caught a lack of memory during the calls of '%s', so its answers do not count. \
          Nothing was published; run again. If that goes on, give the process a larger heap."""
              .formatted(map.name()));
    } else if (caller.hasMetTaint()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The job was loaded afresh during the calls of '%s'. Nothing was published; run again."
              .formatted(map.name()));
    }
    context.stats().rowsOut = saved;
    context.report(caller.failure());
  }

  @Override
  public void close() {
    if (caller != null) {
      caller.abandon();
    }
    pool.shutdownNow();
  }

  private void startCall() {
    while (underWay.size() >= mostUnderWay) {
      saveOldest();
    }

    underWay.add(new Call(List.copyOf(keys), pool.submit(caller.callFor(values))));
    keys.clear();
    values.clear();
    batchBytes = 0;
  }

  private void saveOldest() {
    Call call = underWay.remove();
    List<byte[]> encoded = await(call.answers);
    for (int i = 0; i < encoded.size(); i++) {
      byte[] key = call.keys.get(i);
      row.truncate(0).writeBytes(key, 0, key.length);
      row.writeBytes(encoded.get(i), 0, encoded.get(i).length);
      answers.add(row.bytes(), row.length(), 1);
    }
    saved += encoded.size();
  }

  /** Keeps checking whether the task is still wanted, as a call may never return. */
  private List<byte[]> await(Future<List<byte[]>> call) {
    while (true) {
      TaskMonitor.current().check();
      try {
        return call.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException stillCalling) {
        if (caller.hasGivenUp()) {
          return List.of();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "A task was interrupted. Nothing was published; run again.", e);
      } catch (ExecutionException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw OperatorFailures.explain(e.getCause(), map.name(), "unknown");
      }
    }
  }

  private Thread newThread(Runnable work) {
    Thread thread = new Thread(work, "deltaforge-call-" + map.name());
    thread.setContextClassLoader(caller.loader());
    thread.setDaemon(true);
    return thread;
  }
}
