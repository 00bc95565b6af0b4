package dev.deltaforge.store.model;

import java.util.List;

/**
 * Decides whether a batch may take a particular place in the log. It is asked again for every place
 * that is tried. Other batches wait meanwhile, so it must be quick, and it must not throw.
 */
@FunctionalInterface
public interface Precondition {
  Precondition NONE = (logged, sameEntry) -> true;

  /**
   * Returns whether the batch may directly follow the first {@code logged} batches of the log and
   * then {@code sameEntry}, which are about to be committed together with it.
   */
  boolean holdsAfter(long logged, List<Batch> sameEntry);
}
