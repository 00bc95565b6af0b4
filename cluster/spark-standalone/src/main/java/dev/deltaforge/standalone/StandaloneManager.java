package dev.deltaforge.standalone;

import dev.deltaforge.spark.spi.ClusterManager;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/** A standalone cluster, with one master or several. */
public final class StandaloneManager implements ClusterManager {
  @Override
  public boolean manages(String masterUrl) {
    return masterUrl.startsWith("spark://");
  }

  @Override
  public boolean awaitMaster(SparkConf conf) {
    return Masters.awaitLeader(conf);
  }

  @Override
  public void prepare(SparkConf conf, BooleanSupplier hasNoSuccessor) {}

  @Override
  public void watch(SparkContext spark, Listener listener) {
    Masters.askEach(spark.master(), new Registration(spark, listener)::watch);
  }
}
