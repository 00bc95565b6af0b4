package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.spark.shuffle.BlockCounts;
import dev.deltaforge.spark.shuffle.Sent;
import java.io.Serializable;

/** What an attempt reports to the driver, if Spark has no reason to try it again. */
public sealed interface Outcome<R> extends Serializable {
  /** The attempt with Spark's id {@code attempt} finished. Only Spark times its queue and push. */
  record Done<R>(
      int shard,
      R result,
      long blocks,
      BlockCounts counts,
      Sent sent,
      long attempt,
      AttemptLog.Times times)
      implements Outcome<R> {}

  /** Every attempt that got the same blocks, {@code received} in number, would fail in this way. */
  record Failed<R>(int shard, int received, DeltaForgeException failure) implements Outcome<R> {}
}
