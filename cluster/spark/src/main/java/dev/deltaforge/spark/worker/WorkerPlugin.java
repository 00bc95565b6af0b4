package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.watch.TaskSupervisor;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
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

  /** Spark hides a setting of such a name in its pages and logs. */
  private static final String SECRET = "spark.deltaforge.workers.secret";

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Makes the application of {@code conf} work on that store. */
  public static void install(SparkConf conf, String location, String storeId) {
    loadLogContext();
    String others = conf.contains("spark.plugins") ? "," + conf.get("spark.plugins") : "";
    conf.set("spark.plugins", WorkerPlugin.class.getName() + others);
    conf.set(STORE, location).set(STORE_ID, storeId);
  }

  /** Has each executor hold a worker, and returns the new secret of their links. */
  public static byte[] hostWorkers(SparkConf conf) {
    byte[] secret = new byte[32];
    RANDOM.nextBytes(secret);
    conf.set(SECRET, HexFormat.of().formatHex(secret));
    return secret;
  }

  /** Returns that secret, or nothing if the executors hold no workers. */
  public static Optional<byte[]> linkSecret(SparkConf conf) {
    return Optional.ofNullable(conf.get(SECRET, null)).map(HexFormat.of()::parseHex);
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
