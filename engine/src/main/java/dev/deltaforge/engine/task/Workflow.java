package dev.deltaforge.engine.task;

import dev.deltaforge.protocol.TaskCounts;
import java.io.Serializable;
import java.util.List;

/**
 * Stages in ascending order, with the blocks that earlier ones sent to later ones: the equivalent
 * of a Spark job. For one thread.
 */
public interface Workflow extends AutoCloseable {
  /**
   * Runs a stage to its end, retrying tasks whose failure is transient. A task gets the blocks that
   * exactly one attempt of each earlier task sent to this stage and its shard.
   *
   * @return the result of one finished attempt of each task, in order
   * @throws dev.deltaforge.errors.DeltaForgeException a task's own, if retrying is no use
   */
  <R extends Serializable> List<R> run(Stage<R> stage);

  /** Makes the stage that is running, and any later one, fail soon. Any thread may call this. */
  void abandon();

  /** Returns what has been run so far. */
  TaskCounts counts();

  /** Returns how far it has come, without waiting. Any thread may ask, also after it is closed. */
  WorkflowStatus status();

  /**
   * Returns whether two attempts of one task have finished with results that say that they sent
   * different blocks. Later stages may have got those of either.
   */
  default boolean attemptsDiffered() {
    return false;
  }

  /** Returns whether a fault can take whole blocks away so that only the audit notices. */
  default boolean mayLoseBlocks() {
    return false;
  }

  /** A task's result that tells what its attempt sent. */
  interface Sender {
    /** Returns a value that is equal for attempts whose blocks can stand in for each other. */
    Object summaryOfSent();
  }

  /** A task's result that may hold the answers of a service, or tell that it was out of reach. */
  interface Caller {
    /** Returns whether calls have failed, as they might not on another machine. */
    boolean hasFailedCalls();

    /** Returns whether to drop this result would waste calls that have succeeded. */
    boolean savesAnswers();
  }

  /** Stops what still runs, and drops all blocks. */
  @Override
  void close();
}
