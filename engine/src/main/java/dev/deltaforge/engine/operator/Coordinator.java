package dev.deltaforge.engine.operator;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * The driver's part of one planned step, like Flink's {@code OperatorCoordinator}. For example,
 * that of a costly map collects the answers that its tasks have saved, and fails the run if a call
 * failed. Most steps need none.
 *
 * <p>All operators of the step share it. Each start of a run makes its own, and calls it from one
 * thread. Both type parameters are serialized, and so must hold no class of the job's.
 *
 * @param <C> what it tells a task, which reads that with {@link OperatorContext#config}
 * @param <R> what a task tells it, with {@link OperatorContext#report}
 */
public interface Coordinator<C extends Serializable, R extends Serializable> {
  /** Adds the shards in which the operator has work although it was sent nothing. */
  default void addBusyShards(Operator operator, boolean full, BitSet busy) {}

  /** Returns what the operator's task in this shard needs, or null. */
  default C configFor(Operator operator, int shard, boolean full) {
    return null;
  }

  /** Returns whether the tasks that send to an operator get its configuration too. */
  default boolean configuresSenders() {
    return false;
  }

  /**
   * Takes what a task's accepted attempt has written and reported. It must not throw, so that the
   * other tasks' results are accepted too.
   *
   * @param written is sure to be durable only if the operator is {@link
   *     Operator.Placement#EXTERNAL}. Other small files may be deferred to the last stage
   * @param result null if the operator reported nothing
   */
  default void accept(Operator operator, List<Addition> written, R result) {}

  /**
   * Is called after each stage that has tasks, and after each wave of an external stage. It may
   * fail the run.
   */
  default void check() {}

  /** Applies the step's results to the next state, before the audit. */
  default void applyTo(StateEdit next) {}

  /** Makes a step's coordinator. Tasks plan the job too, but never call this. */
  interface Factory {
    Coordinator<?, ?> start(Context run);
  }

  /**
   * What a run starts from.
   *
   * @param irreplaceable collects durable segments that cannot be computed again, so that they can
   *     be saved if the run fails
   */
  record Context(
      Store store,
      JobCode job,
      Runner runner,
      Shards shards,
      State base,
      Destination destination,
      List<Addition> irreplaceable) {}
}
