package dev.deltaforge.api.reduce;

import java.util.Optional;
import java.util.function.Function;

/** What the planner may know of the reducers in {@link Reducers}. A job has no use for it. */
public final class BuiltInReducers {
  private BuiltInReducers() {}

  /** Returns a new reader of the reducer's values, if it is a built-in sum of longs or decimals. */
  public static Optional<FixedPoint> fixedPointOf(Reducer.Invertible<?, ?, ?> reducer) {
    boolean isDecimal = reducer instanceof ScaledSum;
    Reducer<?, ?> plain = reducer instanceof ScaledSum<?, ?, ?> scaled ? scaled.plain() : reducer;
    Object addition = isDecimal ? Reducers.ADD_DECIMALS : Reducers.ADD_LONGS;
    return plain instanceof InvertibleOf<?, ?, ?> ours && ours.plus() == addition
        ? Optional.of(new FixedPoint(isDecimal))
        : Optional.empty();
  }

  /** Returns the function that gives a row's value, unless the reducer is a job's own. */
  public static Optional<Function<?, ?>> valueFunctionOf(Reducer.Ordered<?, ?, ?> reducer) {
    return reducer instanceof OrderedOf<?, ?, ?> ours
        ? Optional.of(ours.value())
        : Optional.empty();
  }
}
