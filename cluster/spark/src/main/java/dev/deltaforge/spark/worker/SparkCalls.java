package dev.deltaforge.spark.worker;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ObjectInputStream;
import java.io.Serializable;
import org.apache.spark.TaskKilledException;
import org.apache.spark.api.plugin.PluginContext;

/** Stands in for utilities of Spark's that are not public. */
final class SparkCalls {
  private SparkCalls() {}

  static void endIfKilled(org.apache.spark.TaskContext attempt) {
    if (attempt.isInterrupted()) {
      throw new TaskKilledException("another attempt finished, or its job was cancelled");
    }
  }

  /** Returns the driver's answer, which may be null. */
  static <T> T ask(PluginContext driver, Serializable message, Class<T> answer) {
    try {
      byte[] bytes = (byte[]) driver.ask(message);
      return bytes == null
          ? null
          : answer.cast(new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject());
    } catch (Exception e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A task cannot reach the driver. Nothing was published; run again.",
          e);
    }
  }
}
