package dev.deltaforge.api;

import dev.deltaforge.api.graph.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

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
  private final Node<Outcome<T, U>> outcomes;
  private final Class<U> result;

  /** The exception is null after a success. */
  private record Outcome<T, U>(T row, List<U> results, String exception) implements Node.Attempt {
    @Override
    public boolean threw() {
      return exception != null;
    }
  }

  Tried(Node<T> rows, Class<U> result, BiConsumer<? super T, Consumer<U>> function) {
    this.result = result;
    this.outcomes =
        new Node.FlatMap<T, Outcome<T, U>>(
            Node.Attempt.PREFIX + result.getSimpleName(),
            rows,
            (row, out) -> out.accept(attempt(function, row)));
  }

  /** Returns what was made of the rows for which the function did not throw. */
  public Rows<U> results() {
    return derive(result, (outcome, out) -> outcome.results.forEach(out));
  }

  /**
   * Makes one row of each row for which the function threw, and of the exception's class name.
   *
   * <p>The message is withheld, because a row can be retracted only if it comes out the same again,
   * and messages do not: the JVM drops some once the code is hot, and others hold addresses.
   */
  public <E> Rows<E> failures(Class<E> type, BiFunction<? super T, String, ? extends E> failure) {
    return derive(
        type,
        (outcome, out) -> {
          if (outcome.exception != null) {
            out.accept(failure.apply(outcome.row, outcome.exception));
          }
        });
  }

  private <R> Rows<R> derive(Class<R> type, BiConsumer<Outcome<T, U>, Consumer<R>> function) {
    return new Rows<>(new Node.FlatMap<>(type.getSimpleName(), outcomes, function), type);
  }

  /**
   * Collects the results before passing them on. So a function that throws half-way leaves none,
   * and an exception from a later step is not taken for this one's.
   */
  private static <T, U> Outcome<T, U> attempt(BiConsumer<? super T, Consumer<U>> function, T row) {
    List<U> results = new ArrayList<>();
    Thread own = Thread.currentThread();
    AtomicBoolean strayed = new AtomicBoolean();
    Outcome<T, U> outcome;
    try {
      function.accept(
          row,
          result -> {
            if (Thread.currentThread() == own) {
              results.add(result);
            } else {
              strayed.set(true);
            }
          });
      outcome = new Outcome<>(row, results, null);
    } catch (RuntimeException e) {
      Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Throwable cause = e; cause != null && seen.add(cause); cause = cause.getCause()) {
        if (cause instanceof Error || cause instanceof ClassNotFoundException) {
          throw e;
        }
      }
      outcome = new Outcome<>(row, List.of(), e.getClass().getName());
    }
    if (strayed.get()) {
      throw new IllegalStateException("rows were passed on in another thread");
    }
    return outcome;
  }
}
