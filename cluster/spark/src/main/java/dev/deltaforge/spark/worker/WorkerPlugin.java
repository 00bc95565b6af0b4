package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.watch.TaskSupervisor;
import java.time.Duration;
import org.apache.logging.log4j.ThreadContext;
import org.apache.spark.SparkConf;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/**
 * Has Spark start our code with its processes: a {@link DriverSide}, and each {@link ExecutorSide}.
 */
public final class WorkerPlugin implements SparkPlugin {
  public static final String RECORD_BUDGET = "spark.deltaforge.recordBudget";

  static final String STORE = "spark.deltaforge.store";
  static final String STORE_ID = "spark.deltaforge.store.id";
  static final String PARTITIONS = "spark.deltaforge.store.partitions";

  /** Makes the application of {@code conf} work on that store. */
  public static void install(SparkConf conf, String location, String storeId, int partitions) {
    loadLogContext();
    String others = conf.contains("spark.plugins") ? "," + conf.get("spark.plugins") : "";
    conf.set("spark.plugins", WorkerPlugin.class.getName() + others);
    conf.set(STORE, location).set(STORE_ID, storeId).set(PARTITIONS, partitions + "");
  }

  /** Returns the CPU time for one input record. */
  public static Duration recordBudget(SparkConf conf) {
    return Duration.ofMillis(
        conf.getTimeAsMs(RECORD_BUDGET, TaskSupervisor.DEFAULT_RECORD_BUDGET.toMillis() + "ms"));
  }

  @Override
  public DriverPlugin driverPlugin() {
    return new DriverSide();
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ExecutorSide();
  }

  /**
   * Spark loads this class for its first warning. On a thread that is being interrupted that fails,
   * Java never tries again, and every later warning throws from the midst of Spark's error
   * handling.
   */
  static void loadLogContext() {
    var unused = ThreadContext.isEmpty();
  }
}
