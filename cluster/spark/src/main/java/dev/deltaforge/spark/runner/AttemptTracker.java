package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.spark.worker.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.storage.RDDInfo;
import scala.jdk.javaapi.CollectionConverters;

/** Counts and times the attempts that Spark starts for one group of jobs. Thread-safe. */
final class AttemptTracker extends SparkListener {
  /** Spark drops events when it is far behind, so one may never come. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** One stage's name, and which of its tasks have had an attempt. */
  private record Launched(String name, BitSet tasks) {}

  private final String group;
  private final Set<Integer> jobs = new HashSet<>();
  private final Stragglers stragglers = new Stragglers();

  /** By Spark's stage ids, which are new when a later job makes lost output again. */
  private final Map<Integer, Launched> stages = new HashMap<>();

  private final Map<Integer, Launched> byRdd = new HashMap<>();

  /** Stays empty unless the {@link AttemptLog} is on. */
  private final List<SparkListenerTaskEnd> unlogged = new ArrayList<>();

  private long repeats;
  private int jobsEnded;
  private long regular;
  private long speculative;

  AttemptTracker(String group) {
    this.group = group;
  }

  @Override
  public synchronized void onJobStart(SparkListenerJobStart job) {
    if (group.equals(job.properties().getProperty("spark.jobGroup.id"))) {
      jobs.add(job.jobId());
      String name = job.properties().getProperty("spark.job.description");
      for (StageInfo stage : CollectionConverters.asJava(job.stageInfos())) {
        RDDInfo tasks = stage.rddInfos().head();
        stages.put(
            stage.stageId(),
            byRdd.computeIfAbsent(tasks.id(), first -> new Launched(name, new BitSet())));
      }
    }
  }

  @Override
  public synchronized void onTaskStart(SparkListenerTaskStart task) {
    Launched stage = stages.get(task.stageId());
    if (stage == null) {
      return;
    }
    TaskInfo attempt = task.taskInfo();
    if (attempt.speculative()) {
      speculative++;
    } else {
      regular++;
      repeats += stage.tasks().get(attempt.partitionId()) ? 1 : 0;
      stage.tasks().set(attempt.partitionId());
    }
    if (!jobs.isEmpty()) {
      stragglers.started(
          task.stageId(), stage.name(), attempt.taskId(), attempt.host(), attempt.launchTime());
    }
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd task) {
    TaskInfo attempt = task.taskInfo();
    stragglers.ended(task.stageId(), attempt.taskId(), attempt.successful(), attempt.finishTime());
    if (AttemptLog.isOn() && stages.containsKey(task.stageId())) {
      unlogged.add(task);
    }
  }

  /** Adds the attempts that have ended since the last call, given a stage's outcomes. */
  synchronized void addTo(AttemptLog log, List<? extends Outcome<?>> outcomes) {
    Map<Long, Outcome.Done<?>> byAttempt = new HashMap<>();
    for (Outcome<?> outcome : outcomes) {
      if (outcome instanceof Outcome.Done<?> done) {
        byAttempt.put(done.attempt(), done);
      }
    }
    for (SparkListenerTaskEnd task : unlogged) {
      TaskInfo attempt = task.taskInfo();
      Outcome.Done<?> done = attempt.successful() ? byAttempt.get(attempt.taskId()) : null;
      log.add(
          attempt.partitionId(),
          attempt.host(),
          attempt.launchTime(),
          attempt.finishTime(),
          done == null ? null : completed(done.times(), task.taskMetrics()),
          done == null ? null : done.result());
    }
    unlogged.clear();
  }

  /** Spark writes a task's output after the task's own clock has stopped. */
  private static AttemptLog.Times completed(AttemptLog.Times own, TaskMetrics metrics) {
    long runNanos = TimeUnit.MILLISECONDS.toNanos(metrics.executorRunTime());
    return new AttemptLog.Times(
        TimeUnit.MILLISECONDS.toNanos(metrics.executorDeserializeTime()),
        own.inboxNanos(),
        own.workNanos(),
        Math.max(0, runNanos - own.inboxNanos() - own.workNanos()),
        own.inboxBytes());
  }

  @Override
  public synchronized void onJobEnd(SparkListenerJobEnd job) {
    if (jobs.remove(job.jobId())) {
      stragglers.settle(job.time());
      jobsEnded++;
      notifyAll();
    }
  }

  /** Returns what it has heard so far, together with what the caller knows. */
  synchronized WorkflowStatus status(long done, List<Machines.Excluded> excluded) {
    Machines machines = Machines.of(stragglers.slowAt(System.currentTimeMillis()), excluded);
    return new WorkflowStatus(done, stragglers.running(), repeats, speculative, machines);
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

  synchronized long speculative() {
    return speculative;
  }
}
