package dev.deltaforge.api.reduce;

import java.util.Optional;
import java.util.function.Function;

/** What the planner may know of the reducers in {@link Reducers}. A job has no use for it. */
public final class BuiltInReducers {
  private BuiltInReducers() {}

  /** Returns the function that gives a row's value, unless the reducer is a job's own. */
  public static Optional<Function<?, ?>> valueFunctionOf(Reducer.Ordered<?, ?, ?> reducer) {
    return reducer instanceof OrderedOf<?, ?, ?> ours
        ? Optional.of(ours.value())
        : Optional.empty();
  }
}
