package dev.deltaforge.spark.runner;

import java.util.HashSet;
import java.util.Set;
import org.apache.spark.SparkConf;

/**
 * While a large workflow is open, an idle core takes another's task at once. Spark has one setting
 * for that, which it reads as each stage starts. Thread-safe.
 */
final class Roaming {
  private static final String WAIT = "spark.locality.wait.process";

  private final SparkConf conf;
  private final String usualWait;
  private final Set<Object> workflows = new HashSet<>();

  Roaming(SparkConf conf) {
    this.conf = conf;
    usualWait = conf.get(WAIT);
  }

  synchronized void began(Object workflow) {
    workflows.add(workflow);
    conf.set(WAIT, "0");
  }

  synchronized void ended(Object workflow) {
    if (workflows.remove(workflow) && workflows.isEmpty()) {
      conf.set(WAIT, usualWait);
    }
  }
}
