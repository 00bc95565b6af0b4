package dev.deltaforge.store.metadata;

import dev.deltaforge.store.model.Batch;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * What must be true at a batch's place in the log. It is checked at leisure before the batch is
 * offered, and the commit asks only whether the batches that have come since could change that.
 */
public interface Precondition {
  /** Holds at any place. */
  Precondition NONE = of(() -> {}, (logged, sameEntry) -> true);

  /** Judges the batch as if it came next, and throws if it must be refused. */
  void check();

  /**
   * Returns whether the last {@link #check} is sure to hold after the first {@code logged} batches
   * and then these. Other batches wait meanwhile, so it must be quick.
   */
  boolean holdsAfter(long logged, List<Batch> sameEntry);

  /** Returns the same condition, which runs an action whenever its {@link #check} throws. */
  default Precondition whenRefusing(Runnable action) {
    return this == NONE
        ? NONE
        : of(
            () -> {
              try {
                check();
              } catch (RuntimeException e) {
                action.run();
                throw e;
              }
            },
            this::holdsAfter);
  }

  /** Returns the condition that this one and the other both hold. */
  default Precondition and(Precondition other) {
    return this == NONE
        ? other
        : of(
            () -> {
              check();
              other.check();
            },
            (logged, sameEntry) ->
                holdsAfter(logged, sameEntry) && other.holdsAfter(logged, sameEntry));
  }

  /** Makes one of its two methods. */
  static Precondition of(Runnable check, BiPredicate<Long, List<Batch>> holdsAfter) {
    return new Precondition() {
      @Override
      public void check() {
        check.run();
      }

      @Override
      public boolean holdsAfter(long logged, List<Batch> sameEntry) {
        return holdsAfter.test(logged, sameEntry);
      }
    };
  }
}
