package dev.deltaforge.spark.runner;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import scala.jdk.javaapi.CollectionConverters;

/** Counts the attempts that Spark starts for one group of jobs. Thread-safe. */
final class Launches extends SparkListener {
  /** Spark drops events when it is far behind, so one may never come. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private final String group;
  private final Set<Integer> jobs = new HashSet<>();
  private final Set<Object> stages = new HashSet<>();
  private int jobsEnded;
  private long regular;
  private long twins;

  Launches(String group) {
    this.group = group;
  }

  @Override
  public synchronized void onJobStart(SparkListenerJobStart job) {
    if (group.equals(job.properties().getProperty("spark.jobGroup.id"))) {
      jobs.add(job.jobId());
      stages.addAll(CollectionConverters.asJava(job.stageIds()));
    }
  }

  @Override
  public synchronized void onTaskStart(SparkListenerTaskStart task) {
    if (stages.contains(task.stageId())) {
      if (task.taskInfo().speculative()) {
        twins++;
      } else {
        regular++;
      }
    }
  }

  @Override
  public synchronized void onJobEnd(SparkListenerJobEnd job) {
    if (jobs.remove(job.jobId())) {
      jobsEnded++;
      notifyAll();
    }
  }

  /** Waits until it has heard all about the group's first so many jobs. */
  synchronized void catchUp(int jobs) {
    long end = System.nanoTime() + LONGEST_WAIT.toNanos();
    try {
      while (jobsEnded < jobs && System.nanoTime() < end) {
        wait(LONGEST_WAIT.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns how many were first attempts, retries, or reruns for lost output. */
  synchronized long regular() {
    return regular;
  }

  synchronized long twins() {
    return twins;
  }
}
