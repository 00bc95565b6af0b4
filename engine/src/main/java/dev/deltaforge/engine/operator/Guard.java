package dev.deltaforge.engine.operator;

import dev.deltaforge.engine.watch.TaskWatch;
import java.util.function.Supplier;

/**
 * Watches the calls that a function of the job's makes back into the engine, to read its group or
 * to pass a row on. One that fails must fail the run, whatever the function catches: else a lost
 * read or a half-sent row would be published as an answer.
 */
public final class Guard {
  private final Thread task = Thread.currentThread();
  private final TaskWatch watch = TaskWatch.current();
  private Throwable failure;

  /** Passes a row on for the function. */
  public <T> void pass(Sink<T> sink, T row, long weight) {
    enter();
    try {
      sink.accept(row, weight);
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  /** Reads something for the function. */
  public <T> T read(Supplier<T> source) {
    enter();
    try {
      return source.get();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  /** Throws what any call threw. Comes after the function, however that ended. */
  public void check() {
    if (failure instanceof Error error) {
      throw error;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /** The engine's buffers belong to one thread. */
  private void enter() {
    if (Thread.currentThread() != task) {
      failure = new IllegalStateException("rows were read or passed on in another thread");
    }
    check();
    watch.check();
  }
}
