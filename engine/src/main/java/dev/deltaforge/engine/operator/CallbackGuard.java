package dev.deltaforge.engine.operator;

import dev.deltaforge.engine.watch.TaskMonitor;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.function.Supplier;

/**
 * Guards the callbacks through which a job's function reads its group or emits a row. If one fails,
 * the run must fail, even if the function catches the exception. Otherwise a lost read or a
 * half-sent row would be published as a result.
 */
public final class CallbackGuard {
  /** A function that passes on more than this after a failure may never end. */
  private static final int MOST_DROPPED_ROWS = 100_000;

  private final Thread task = Thread.currentThread();
  private final TaskMonitor monitor = TaskMonitor.current();
  private Throwable failure;
  private int dropped;

  /**
   * Passes a row on for the function. If that fails, the function is left to end as usual and its
   * further rows are dropped, because it may not expect an exception and may have static fields to
   * tidy up.
   */
  public <T> void pass(Sink<T> sink, T row, long weight) {
    enter();
    if (failure != null) {
      if (++dropped > MOST_DROPPED_ROWS) {
        cutShort();
      }
      return;
    }
    try {
      sink.accept(row, weight);
    } catch (RuntimeException | AssertionError | LinkageError e) {
      failure = e;
      monitor.noteThrown(e);
    } catch (Error e) {
      failure = e;
      monitor.noteCutShort();
      if (e instanceof StackOverflowError) {
        // It is read later, as a class that is first used on a full stack may stay broken.
        monitor.overflowTraces().add(new Throwable());
      }
      throw e;
    } catch (Throwable e) {
      failure = undeclared(e);
      monitor.noteThrown(e);
    }
  }

  /** Reads something for the function. */
  public <T> T read(Supplier<T> source) {
    enter();
    if (failure != null) {
      cutShort();
    }
    try {
      return source.get();
    } catch (RuntimeException | Error e) {
      failure = e;
      monitor.noteCutShort();
      throw e;
    } catch (Throwable e) {
      RuntimeException unchecked = undeclared(e);
      failure = unchecked;
      monitor.noteCutShort();
      throw unchecked;
    }
  }

  /**
   * Notes that an {@link Error} has ended the function, since {@link #check} may throw another one.
   */
  public void noteError() {
    if (failure != null) {
      monitor.noteCutShort();
    }
  }

  /** Throws what any callback threw. Call it after the function, however that ended. */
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
      cutShort();
    }
    monitor.checkWithinFunction();
  }

  private void cutShort() {
    monitor.noteCutShort();
    check();
  }

  /** Kotlin and Scala throw checked exceptions without declaring them. */
  private static RuntimeException undeclared(Throwable checked) {
    return new UndeclaredThrowableException(checked, checked.toString());
  }
}
