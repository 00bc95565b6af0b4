package dev.deltaforge.engine.operator;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Takes rows as objects, on their way from an operator through the job's maps to a channel. */
@FunctionalInterface
public interface Sink<T> {
  void accept(T row, long weight);

  /**
   * Returns sinks that together do this sink's work, and of which each needs rows of its own.
   * Whoever makes or decodes rows does so once for each lane.
   */
  default List<Sink<T>> lanes() {
    return List.of(this);
  }

  /** Gives each lane a row of its own. */
  default void acceptNew(Supplier<? extends T> rows, long weight) {
    for (Sink<T> lane : lanes()) {
      lane.accept(rows.get(), weight);
    }
  }

  /** Returns false if it drops all rows, so that nobody need make them. */
  default boolean wantsRows() {
    return true;
  }

  static <T> Sink<T> nowhere() {
    return new Sink<>() {
      @Override
      public void accept(T row, long weight) {}

      @Override
      public boolean wantsRows() {
        return false;
      }
    };
  }

  /** Makes the sink of one task. */
  @FunctionalInterface
  interface Factory<T> {
    Sink<T> open(OperatorContext context);

    /**
     * As {@link #open}. If all rows go to one call of one map, then only those of its results go on
     * that pass the gate. Otherwise the gate is never asked.
     */
    default Sink<T> openWithGate(OperatorContext context, Predicate<Object> gate) {
      return open(context);
    }
  }
}
