package dev.deltaforge.engine.input;

import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.ShardInput;
import java.io.Serializable;

/**
 * The one coordinator that all input steps share, as the run sees it. From the size of the change
 * the run chooses its number of shards and its mode.
 */
public interface SourceCoordinator<C extends Serializable, R extends Serializable>
    extends Coordinator<C, R> {
  /** Returns the change as far as it has been found. Mapping it adds nothing to this. */
  InputChange found();

  /** Returns what the maps did. */
  MapWork mapped();

  /** Returns whether a kept record, which was mapped once, could not be mapped in this run. */
  boolean skippedSample();

  /** Returns a map task's input for a sample of one changed record in {@code stride}. */
  ShardInput sampling(ShardInput real, int stride);

  /** Returns what mapping took, by what any operator of a sample's task reported. */
  MapWork sampled(Serializable result);
}
