package dev.deltaforge.api;

import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.RowRefusedException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The two outputs of a map that may throw without failing the run. Each row gives results or one
 * failure, never both, and both are ordinary rows: a failure disappears when its record is
 * corrected or deleted.
 *
 * <p>Only a {@link RuntimeException} is a failure. An {@link Error}, such as a lack of memory, says
 * nothing about the row, and still fails the run. So does an exception that has an error or a
 * {@link ClassNotFoundException} among its causes, as that of a future may.
 *
 * @param <T> a row that was tried
 * @param <U> a result
 */
public final class Tried<T, U> {
  private final Rows<U> results;
  private final Node<Failure<T, U>> failures;

  private interface Outcome<T, U> extends Node.Attempt {
    @Override
    default boolean threw() {
      return this instanceof Failure;
    }
  }

  private record Success<T, U>(List<U> results) implements Outcome<T, U> {}

  private record Failure<T, U>(T row, String exception) implements Outcome<T, U> {}

  Tried(Node<T> rows, Class<U> result, BiConsumer<? super T, Consumer<U>> function) {
    String name = result.getSimpleName();
    Node.Attempt.Maker<T, Outcome<T, U>> maker = (row, out) -> out.accept(attempt(function, row));
    Node<Outcome<T, U>> outcomes = new Node.FlatMap<T, Outcome<T, U>>("tried " + name, rows, maker);
    results =
        new Rows<>(new Node.FlatMap<Outcome<T, U>, U>(name, outcomes, Tried::passResults), result);
    failures =
        new Node.FlatMap<Outcome<T, U>, Failure<T, U>>(
            "failed " + name, outcomes, Tried::passFailure);
  }

  /** Returns what was made of the rows for which the function did not throw. */
  public Rows<U> results() {
    return results;
  }

  /**
   * Makes one row of each row for which the function threw, and of the exception's class name.
   *
   * <p>The message is withheld, because a row can be retracted only if it comes out the same again,
   * and messages do not: the JVM drops some once the code is hot, and others hold addresses.
   */
  public <E> Rows<E> failures(Class<E> type, BiFunction<? super T, String, ? extends E> failure) {
    return new Rows<>(
        new Node.FlatMap<Failure<T, U>, E>(
            type.getSimpleName(),
            failures,
            (failed, out) -> out.accept(failure.apply(failed.row, failed.exception))),
        type);
  }

  private static <T, U> void passResults(Outcome<T, U> outcome, Consumer<U> out) {
    if (outcome instanceof Success<T, U> success) {
      success.results.forEach(out);
    }
  }

  private static <T, U> void passFailure(Outcome<T, U> outcome, Consumer<Failure<T, U>> out) {
    if (outcome instanceof Failure<T, U> failure) {
      out.accept(failure);
    }
  }

  /**
   * Lets the function end before any result is passed on. So a function that throws half-way leaves
   * none, and an exception from a later step is not taken for this one's.
   */
  private static <T, U> Outcome<T, U> attempt(BiConsumer<? super T, Consumer<U>> function, T row) {
    HeldResults<U> held =
        function instanceof Returning ? HeldResults.returned() : HeldResults.emitted();
    Outcome<T, U> failure = null;
    try {
      function.accept(row, held);
    } catch (RuntimeException e) {
      Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Throwable cause = e; cause != null && seen.add(cause); cause = cause.getCause()) {
        if (cause instanceof Error
            || cause instanceof ClassNotFoundException
            || cause instanceof RowRefusedException) {
          throw e;
        }
      }
      failure = new Failure<>(row, e.getClass().getName());
    }
    if (held.hasStrayed()) {
      throw new IllegalStateException("rows were passed on in another thread");
    }
    return failure != null ? failure : new Success<>(held.all());
  }

  /**
   * The function of {@code tryMap}. It has ended by the time of its result, which needs no copy.
   */
  record Returning<T, U>(Function<? super T, ? extends U> function)
      implements BiConsumer<T, Consumer<U>> {
    @Override
    public void accept(T row, Consumer<U> out) {
      out.accept(function.apply(row));
    }
  }
}
