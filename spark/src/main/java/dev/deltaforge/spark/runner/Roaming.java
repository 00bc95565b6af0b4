package dev.deltaforge.spark.runner;

import java.util.HashSet;
import java.util.Set;
import org.apache.spark.SparkConf;

/**
 * While a large workflow is open, no core has a cache that makes it quicker than the others. So an
 * idle core takes another's task at once, and a slow task gets a speculative attempt sooner. Spark
 * has one setting for each, which it reads as a stage starts. Thread-safe.
 */
final class Roaming {
  private static final String WAIT = "spark.locality.wait.process";
  private static final String SLOW_FACTOR = "spark.speculation.multiplier";

  /** With two waves of tasks, cores fall idle when a stuck task has taken twice the median. */
  private static final double MOST_SLOW_FACTOR = 2;

  private final SparkConf conf;
  private final String usualWait;
  private final String usualSlowFactor;
  private final Set<Object> workflows = new HashSet<>();

  Roaming(SparkConf conf) {
    this.conf = conf;
    usualWait = conf.get(WAIT);
    usualSlowFactor = conf.get(SLOW_FACTOR);
  }

  synchronized void began(Object workflow) {
    workflows.add(workflow);
    conf.set(WAIT, "0");
    conf.set(SLOW_FACTOR, "" + Math.min(MOST_SLOW_FACTOR, Double.parseDouble(usualSlowFactor)));
  }

  synchronized void ended(Object workflow) {
    if (workflows.remove(workflow) && workflows.isEmpty()) {
      conf.set(WAIT, usualWait);
      conf.set(SLOW_FACTOR, usualSlowFactor);
    }
  }
}
