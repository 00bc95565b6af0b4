package dev.deltaforge.spark.spi;

import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/**
 * What the runner needs of a cluster manager beyond Spark's public API. It runs without an adapter
 * too, but then a frozen leader keeps its executors, and a new leader cannot tell how many will
 * come.
 */
public interface ClusterManager {
  /** The runner's side of {@link #watch}. Thread-safe. */
  interface Listener {
    /** Returns false for a leader whose term has ended. */
    boolean leads();

    /** Asks the store. Call it after listing the applications to end, and before ending them. */
    boolean hasNoSuccessor();

    /** Returns whether the application has an executor now. */
    boolean hasExecutors();

    /** Returns whether all of its executors have fallen silent. */
    boolean isCutOff();

    /** Notes the cores of all live workers, beyond which it is no use waiting for executors. */
    void clusterHas(int cores);
  }

  /** Returns whether this is the adapter for that value of {@code spark.master}. */
  boolean manages(String masterUrl);

  /**
   * Is called first. Waits a while for a master that takes applications, and returns false if this
   * process has reached none.
   */
  default boolean awaitMaster(SparkConf conf) {
    return true;
  }

  /**
   * Is called before each application starts. It may wait a while, and change the settings.
   *
   * @param hasNoSuccessor as {@link Listener#hasNoSuccessor}
   */
  void prepare(SparkConf conf, BooleanSupplier hasNoSuccessor);

  /**
   * Is called once the application has started, and must not block. Until that stops, the adapter
   * ends the other applications that this one {@linkplain #displaces displaces} if it leads, and
   * stops this one if the cluster has forgotten it.
   */
  void watch(SparkContext spark, Listener listener);

  /**
   * Returns a name for an application that is to end no other, given that of the store's leader.
   */
  static String guestOf(String leader) {
    return leader + "-guest-" + UUID.randomUUID();
  }

  /** Returns the name that all guests share who make one run, and who thus end each other. */
  static String oneRunOf(String leader) {
    return leader + "-guest-run";
  }

  /**
   * Returns, by their names, whether one application ends another: an earlier leader's or a
   * guest's.
   */
  static boolean displaces(String own, String other) {
    return other.equals(own) || other.startsWith(own + "-guest-");
  }
}
