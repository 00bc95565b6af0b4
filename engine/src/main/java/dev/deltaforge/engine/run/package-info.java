/**
 * A run: a pure function from a version and pending batches to new files, which are audited before
 * a version may refer to them.
 *
 * <p>Start with {@link dev.deltaforge.engine.run.Run}, which picks the mode and the number of
 * shards. On the driver, {@code StageScheduler} then submits the plan's stages in order, {@code
 * TaskBuilder} describes their tasks, {@code ResultAccumulator} adds up the results, and {@code
 * Audit} checks the sums. On a worker, {@code StageTask} runs the operators. {@code FanOutGuard}
 * restarts a run whose change turns out to be much larger than its input, and {@code BackfillRun}
 * drives a backfill. Other modules wrap a run in a {@link dev.deltaforge.engine.run.RunPhase}.
 */
package dev.deltaforge.engine.run;
