package dev.deltaforge.shuffle;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Has Spark start the plug-in's parts with its driver and with each executor. */
public final class ShuffleSparkPlugin implements SparkPlugin {
  @Override
  public DriverPlugin driverPlugin() {
    return new ShuffleDriver();
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ShuffleExecutor();
  }
}
