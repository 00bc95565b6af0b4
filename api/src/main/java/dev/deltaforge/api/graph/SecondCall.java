package dev.deltaforge.api.graph;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Makes a function's results again. The function runs on a thread of its own, and waits at each
 * result until later steps are done with it. So they see each result as it was emitted, and cannot
 * spoil the function's thread-local buffers.
 *
 * @param <U> a result
 */
public final class SecondCall<U> {
  /** The second call must not run out of stack where the first has not. */
  private static final long STACK_BYTES = 64 << 20;

  /** Idle threads end soon, since their thread-locals keep a job's classes loaded. */
  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          SecondCall::newThread);

  private final Turn reader = new Turn();
  private final Turn maker = new Turn();
  private volatile boolean hasEnded;
  private volatile Throwable failure;
  private U result;

  private SecondCall() {}

  /** Passes the call's results to {@code out}, in this thread, and returns their number. */
  public static <U> long passOn(Consumer<Consumer<U>> call, Consumer<U> out) {
    return new SecondCall<U>().read(call, out);
  }

  private long read(Consumer<Consumer<U>> call, Consumer<U> out) {
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    long count = 0;
    reader.claim();
    try {
      THREADS.execute(() -> make(call, loader));
      for (reader.awaitFrom(maker); !hasEnded; reader.awaitFrom(maker)) {
        out.accept(result);
        count++;
        maker.give();
      }
    } finally {
      hasEnded = true;
      maker.give();
    }
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw failure instanceof RuntimeException e ? e : new IllegalStateException(failure);
    }
    return count;
  }

  private void make(Consumer<Consumer<U>> call, ClassLoader loader) {
    try {
      maker.claim();
      Thread.currentThread().setContextClassLoader(loader);
      call.accept(this::handOver);
    } catch (Throwable e) {
      failure = e;
    } finally {
      hasEnded = true;
      reader.give();
    }
  }

  private void handOver(U next) {
    if (!hasEnded) {
      result = next;
      reader.give();
      try {
        maker.awaitFrom(reader);
      } catch (RowRefusedException e) {
        // It counts even if the function catches it.
        failure = e;
        throw e;
      }
    }
    if (hasEnded) {
      throw new Abandoned();
    }
  }

  private static Thread newThread(Runnable work) {
    Thread thread = new Thread(null, work, "deltaforge-second-call", STACK_BYTES, false);
    thread.setDaemon(true);
    return thread;
  }

  /** An error, so that it passes a function's {@code catch (Exception e)}. */
  private static final class Abandoned extends Error {
    private static final long serialVersionUID = 1;

    Abandoned() {
      super("A later step has failed.", null, false, false);
    }
  }
}
