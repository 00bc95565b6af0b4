package dev.deltaforge.testkit;

import dev.deltaforge.api.reduce.DecimalLaws;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.testkit.sample.RandomValues;
import java.util.Random;
import java.util.function.Function;

/**
 * Checks a reducer against the laws of its kind, on random rows. The engine relies on them: with a
 * reducer that breaks one, the result depends on the order in which changes came.
 *
 * <pre>
 * {@code ReducerCheck.of(Reducers.merging(Span.class, Span::of, Span::hull), Visit.class).run();}
 * </pre>
 */
public final class ReducerCheck<T> {
  private final Laws<T> laws;
  private long seed;
  private int trials = 1000;

  private ReducerCheck(Laws<T> laws) {
    this.laws = laws;
  }

  /** Checks on rows that are drawn from their type. */
  public static <T> ReducerCheck<T> of(Reducer<T, ?> reducer, Class<T> rows) {
    return of(reducer, random -> RandomValues.of(rows, random));
  }

  /** Checks on the rows of a generator, which must use only the {@link Random} it is given. */
  public static <T> ReducerCheck<T> of(Reducer<T, ?> reducer, Function<Random, T> rows) {
    return new ReducerCheck<>(new Laws<>(DecimalLaws.enforce(reducer), rows));
  }

  /** Draws other rows. The seed is 0 by default, so a check always does the same. */
  public ReducerCheck<T> seed(long newSeed) {
    seed = newSeed;
    return this;
  }

  /** Sets how many times rows are drawn, which is 1,000 by default. */
  public ReducerCheck<T> trials(int count) {
    trials = count;
    return this;
  }

  /** Throws an {@link AssertionError} that names a broken law, and the rows that break it. */
  public void run() {
    laws.run(seed, trials);
  }
}
