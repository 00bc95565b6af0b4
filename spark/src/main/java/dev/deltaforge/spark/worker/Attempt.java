package dev.deltaforge.spark.worker;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.util.TaskCompletionListener;

/**
 * One try at a task, whether Spark started it or a {@link ResidentWorker} did.
 *
 * @param id tells it from the task's other attempts
 * @param number how many attempts came before it
 * @param seed decides which faults are injected into it
 * @param atEnd takes a listener, which later hears whether the attempt succeeded
 */
record Attempt(
    long id, int number, long seed, BooleanSupplier isKilled, Consumer<Consumer<Boolean>> atEnd) {
  static Attempt of(TaskContext spark) {
    long seed =
        Hashing.komihash5_0()
            .hashStream()
            .putInt(spark.stageId())
            .putInt(spark.stageAttemptNumber())
            .putInt(spark.partitionId())
            .putInt(spark.attemptNumber())
            .getAsLong();
    return new Attempt(
        spark.taskAttemptId(),
        spark.attemptNumber(),
        seed,
        spark::isInterrupted,
        listener ->
            spark.addTaskCompletionListener(
                (TaskCompletionListener) ended -> listener.accept(!ended.isFailed())));
  }

  void endIfKilled() {
    if (isKilled.getAsBoolean()) {
      throw new TaskKilledException("another attempt finished, or its job was cancelled");
    }
  }
}
