package dev.deltaforge.store.metadata;

import dev.deltaforge.store.model.Batch;
import java.util.List;

/**
 * What must be true at a batch's place in the log. It is checked at leisure before the batch is
 * offered, and the commit asks only whether the batches that have come since could change that.
 */
public interface Precondition {
  /** Holds at any place. */
  Precondition NONE =
      new Precondition() {
        @Override
        public void check() {}

        @Override
        public boolean holdsAfter(long logged, List<Batch> sameEntry) {
          return true;
        }
      };

  /** Judges the batch as if it came next, and throws if it must be refused. */
  void check();

  /**
   * Returns whether the last {@link #check} is sure to hold after the first {@code logged} batches
   * and then these. Other batches wait meanwhile, so it must be quick.
   */
  boolean holdsAfter(long logged, List<Batch> sameEntry);

  /** Returns the same condition, which runs an action whenever its {@link #check} throws. */
  default Precondition whenRefusing(Runnable action) {
    Precondition condition = this;
    return condition == NONE
        ? NONE
        : new Precondition() {
          @Override
          public void check() {
            try {
              condition.check();
            } catch (RuntimeException e) {
              action.run();
              throw e;
            }
          }

          @Override
          public boolean holdsAfter(long logged, List<Batch> sameEntry) {
            return condition.holdsAfter(logged, sameEntry);
          }
        };
  }

  /** Returns the condition that this one and the other both hold. */
  default Precondition and(Precondition other) {
    Precondition first = this;
    return first == NONE
        ? other
        : new Precondition() {
          @Override
          public void check() {
            first.check();
            other.check();
          }

          @Override
          public boolean holdsAfter(long logged, List<Batch> sameEntry) {
            return first.holdsAfter(logged, sameEntry) && other.holdsAfter(logged, sameEntry);
          }
        };
  }
}
