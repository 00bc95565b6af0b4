package dev.deltaforge.engine.operator;

import dev.deltaforge.api.graph.RowRefusedException;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.engine.watch.TaskStop;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns what goes wrong deep inside a step into a message that names the step and the key. */
public final class OperatorFailures {
  /** An exception's message may quote all of a poison record. */
  private static final int LONGEST_DETAIL = 500;

  private static final int DEEPEST_CAUSE = 20;

  /** How many frames the JVM puts into a stack trace. */
  private static final int FULL_TRACE = 1024;

  /** So many frames take about half of a task's stack until they are compiled. */
  private static final int FRAMES_OF_A_DEEP_CHAIN = 32 * FULL_TRACE;

  /** Explains a null from one of the job's functions, which no codec can write. */
  public static final String NULL_RESULT =
      "The function returned null. Use filter or flatMap to drop a row, or a record with an Optional";

  private OperatorFailures() {}

  /** Says that one of the job's maps threw. */
  public static RuntimeException inMap(String map, RuntimeException thrown) {
    return in("its map to " + map, thrown);
  }

  /** Says that the function threw which gives rows their key for {@code step}. */
  public static RuntimeException inKeyFunction(String step, RuntimeException thrown) {
    return in("the groupBy key function of '" + step + "'", thrown);
  }

  /** Says that the function threw with which a reducer takes its value from a row. */
  public static RuntimeException inValueFunction(String step, RuntimeException thrown) {
    return in("the value function of '" + step + "'", thrown);
  }

  /**
   * Blames a map that gave a null for the failure that this caused further on. The null is not
   * refused at once, because a later map may filter it out.
   */
  public static RuntimeException afterNullFrom(String map, RuntimeException thrown) {
    Throwable cause = unwrap(thrown);
    if (!(cause instanceof NullPointerException)) {
      return thrown;
    }
    NullPointerException named = new NullPointerException(NULL_RESULT);
    named.initCause(cause);
    return inMap(map, named);
  }

  /** The failure passes through every map above the function, so the first name stays. */
  private static RuntimeException in(String function, RuntimeException thrown) {
    if (thrown instanceof RowRefusedException refusal) {
      return refused(refusal);
    }
    return thrown instanceof DeltaForgeException || thrown instanceof FunctionFailed
        ? thrown
        : new FunctionFailed(function, thrown);
  }

  /**
   * Returns whether an input record is to blame for what its maps threw. A class that cannot be
   * loaded would fail any record, and the JVM's own errors say nothing about this one. Call it on
   * the task's thread, once for each failure.
   */
  public static boolean isOfRecord(Throwable thrown) {
    return thrown instanceof StackOverflowError
        ? !isOfChain(thrown)
        : !(thrown instanceof DeltaForgeException
            || Heap.isFaultOfJvm(thrown)
            || thrown instanceof TaskStop
            || failureToLoadIn(thrown).isPresent());
  }

  /**
   * A trace has only the innermost frames. If rows are passed on even in the outer half of those,
   * it is the chain of maps that has filled the stack, and not one function's work on its row. But
   * such a function may also come before the chain, and then fills the trace of its own callback.
   * Its depth is unknown, so it is blamed only if the rest of the chain is too short to matter.
   */
  private static boolean isOfChain(Throwable overflow) {
    boolean hasDeepFunction = false;
    int framesOfChain = 0;
    Queue<Throwable> callbacks = TaskMonitor.current().overflowTraces();
    for (Throwable callback; (callback = callbacks.poll()) != null; ) {
      OptionalInt next = whereRowsArePassedOn(callback, 1);
      hasDeepFunction |= isFull(callback) && next.isEmpty();
      framesOfChain += next.orElse(0);
    }
    return isFull(overflow)
        && whereRowsArePassedOn(overflow, FULL_TRACE / 2).isPresent()
        && (!hasDeepFunction || framesOfChain >= FRAMES_OF_A_DEEP_CHAIN);
  }

  private static boolean isFull(Throwable trace) {
    return trace.getStackTrace().length >= FULL_TRACE;
  }

  private static OptionalInt whereRowsArePassedOn(Throwable trace, int fromFrame) {
    StackTraceElement[] frames = trace.getStackTrace();
    return IntStream.range(fromFrame, Math.min(frames.length, FULL_TRACE))
        .filter(at -> frames[at].getClassName().equals(CallbackGuard.class.getName()))
        .findFirst();
  }

  /** Returns what the job's own code threw. */
  public static Throwable unwrap(Throwable thrown) {
    return thrown instanceof FunctionFailed ? thrown.getCause() : thrown;
  }

  /** Says what the job's code threw, and in which function if that is known. */
  public static String describe(Throwable thrown) {
    String what = unwrap(thrown).toString();
    return (thrown instanceof FunctionFailed ? thrown.getMessage() : "its code")
        + " threw "
        + (what.length() <= LONGEST_DETAIL ? what : what.substring(0, LONGEST_DETAIL) + "…")
        + placeOf(unwrap(thrown));
  }

  /**
   * Names the innermost line of the job's jars in a stack trace. That may be a library's, so the
   * outermost is named too if it is in another file. A job on the class path has no such lines.
   */
  private static String placeOf(Throwable thrown) {
    List<StackTraceElement> own =
        Stream.of(thrown.getStackTrace())
            .filter(it -> JobLoader.NAME.equals(it.getClassLoaderName()))
            .filter(it -> it.getFileName() != null && it.getLineNumber() > 0)
            .toList();
    if (own.isEmpty()) {
      return "";
    }
    StackTraceElement inner = own.get(0);
    StackTraceElement outer = own.get(own.size() - 1);
    return " (at %s%s)"
        .formatted(
            lineOf(inner),
            inner.getFileName().equals(outer.getFileName()) ? "" : ", from " + lineOf(outer));
  }

  private static String lineOf(StackTraceElement frame) {
    return frame.getFileName() + ":" + frame.getLineNumber();
  }

  /** Says that a row was retracted more often than it was added. */
  public static RuntimeException belowZero() {
    return new Inconsistent(
        ErrorCode.AUDIT_FAILED,
        "it was to retract a row that it never got. If a retry fails too, the job is non-deterministic");
  }

  /** Says that an old record no longer maps to what it did. */
  public static RuntimeException mapsDifferently() {
    return new Inconsistent(
        ErrorCode.NON_DETERMINISTIC,
        "the job is non-deterministic, as the same record now maps to other rows than before");
  }

  /** Says that a record gave different rows twice in a row. */
  public static RuntimeException mapsDifferentlyAfterException() {
    return new Inconsistent(
        ErrorCode.NON_DETERMINISTIC,
        "the job is non-deterministic, as this record gave different rows twice in a row. An exception that tryMap collected may have left a buffer dirty: reset it before use");
  }

  /** Says that a row can be neither copied nor made again, for which no record is blamed. */
  public static DeltaForgeException refused(RowRefusedException refusal) {
    return new DeltaForgeException(
        ErrorCode.USER_CODE,
        refusal.getMessage() + " Nothing was published, and the batches stay pending.");
  }

  /** Says that a costly map was never called for a value that a row now has. */
  public static DeltaForgeException noSavedAnswer(String step) {
    return new DeltaForgeException(
        ErrorCode.NON_DETERMINISTIC,
        """
        Step '%s' met a value that has no saved answer, so the steps before it do not give the \
        same rows each time. Nothing was published. Only a costly map may be non-deterministic."""
            .formatted(step));
  }

  /** Returns the failure to report for what was thrown while {@code step} worked on {@code key}. */
  public static DeltaForgeException explain(Throwable thrown, String step, String key) {
    if (thrown instanceof DeltaForgeException known) {
      return known;
    }
    if (thrown instanceof Inconsistent inconsistent) {
      return new DeltaForgeException(
          inconsistent.code,
          """
          The run stopped in step '%s', at key %s: %s. Nothing was published, and the batches \
          stay pending. A job's functions must depend on their arguments alone. \
          A full run (run --mode full) retracts nothing, and so gets past this."""
              .formatted(step, key, thrown.getMessage()));
    }
    Throwable cause = unwrap(thrown);
    if (TaskMonitor.current().hasExhaustedDirectMemory(cause)) {
      return new DeltaForgeException(
          ErrorCode.USER_CODE,
          """
          The job wants too much direct memory in step '%s', at key %s: %s%s. Nothing was \
          published, and the batches stay pending. Fix the job, or raise -XX:MaxDirectMemorySize."""
              .formatted(step, key, cause, placeOf(cause)),
          cause);
    } else if (Heap.isFaultOfJvm(cause)) {
      return new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The JVM failed in step '%s', at key %s: %s%s. Nothing was published, and the batches stay pending."
              .formatted(step, key, cause, placeOf(cause)),
          cause);
    }
    Optional<Throwable> unloadable = failureToLoadIn(cause);
    if (unloadable.isPresent()) {
      return new DeltaForgeException(
          ErrorCode.USER_CODE, explainFailureToLoad(unloadable.get(), step, key), cause);
    }
    return new DeltaForgeException(
        ErrorCode.USER_CODE,
        """
        The job failed in step '%s'%s, at key %s: %s%s. Nothing was published, and the batches \
        stay pending. That key is the one by which the step groups or joins its rows, which may \
        come from any number of input records."""
            .formatted(
                step,
                thrown instanceof FunctionFailed ? ", in " + thrown.getMessage() : "",
                key,
                cause,
                placeOf(cause)),
        cause);
  }

  /** Futures, caches and reflection wrap such a failure in an exception of their own. */
  private static Optional<Throwable> failureToLoadIn(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(DEEPEST_CAUSE)
        .filter(it -> it instanceof LinkageError || it instanceof ClassNotFoundException)
        .findFirst();
  }

  private static String explainFailureToLoad(Throwable failure, String step, String key) {
    boolean byName = failure instanceof ClassNotFoundException;
    String name = failure.getMessage();
    // For a class whose initializer failed, the JVM throws the same error with a sentence.
    if ((byName || failure instanceof NoClassDefFoundError)
        && name != null
        && !name.contains(" ")) {
      return """
          The job failed in step '%s': none of its jars has the class %s. Nothing was published, \
          and the batches stay pending. Deploy the job with its libraries: --jar takes a jar, or \
          a folder of jars.%s"""
          .formatted(
              step,
              name.replace('/', '.'),
              byName ? " If that name came from the input, look at key " + key + "." : "");
    }
    return """
        The job failed in step '%s': one of its classes cannot be loaded: %s%s. Nothing was \
        published, and the batches stay pending. Fix the job or its libraries, and deploy it."""
        .formatted(
            step, failure, failure.getCause() == null ? "" : ", caused by " + failure.getCause());
  }

  private static final class FunctionFailed extends RuntimeException {
    private static final long serialVersionUID = 1;

    FunctionFailed(String function, RuntimeException cause) {
      super(function, cause);
    }
  }

  private static final class Inconsistent extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    Inconsistent(ErrorCode code, String what) {
      super(what);
      this.code = code;
    }
  }
}
