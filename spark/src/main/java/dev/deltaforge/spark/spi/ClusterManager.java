package dev.deltaforge.spark.spi;

import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/**
 * What the runner needs of a cluster manager beyond Spark's public API. It runs without an adapter
 * too, but then a frozen leader keeps its executors, and a new leader cannot tell which will come.
 */
public interface ClusterManager {
  /** The runner's side of {@link #watch}. Thread-safe. */
  interface Listener {
    /** Returns whether the application has an executor now. */
    boolean hasExecutors();

    /** Notes the cores of all live workers, beyond which it is no use waiting for executors. */
    void clusterHas(int cores);

    /** Notes that each of these hosts will run one executor. None means that nobody can tell. */
    void expect(Map<String, Integer> coresByHost);
  }

  /** Returns whether this is the adapter for that value of {@code spark.master}. */
  boolean manages(String masterUrl);

  /** Is called before each application starts. It may wait a while, and change the settings. */
  void prepare(SparkConf conf);

  /**
   * Is called once the application has started, and must not block. Until that stops, the adapter
   * ends other applications of the same name, which are earlier leaders', and stops this one if the
   * cluster has forgotten it.
   */
  void watch(SparkContext spark, Listener listener);
}
