package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.spark.shuffle.HopChoices;
import dev.deltaforge.worker.link.Serialization;
import dev.deltaforge.worker.task.MapAttempts;
import java.io.Serializable;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.scheduler.cluster.ExecutorInfo;

/** Answers the executors' questions, and keeps what the driver knows of them. */
public final class DriverSide implements DriverPlugin {
  private static volatile DriverSide current;

  private final HopChoices hopChoices = new HopChoices();
  private ExecutorRegistry registry;
  private MapAttempts mapAttempts;
  private CallLease callLease;

  DriverSide() {}

  /** Returns that of the newest application, of which a process has one at a time. */
  public static DriverSide current() {
    return current;
  }

  public ExecutorRegistry registry() {
    return registry;
  }

  /** Returns whether it is counting the deaths of executors, to find a record that kills them. */
  public boolean countsDeaths() {
    return mapAttempts.hasDeaths();
  }

  public HopChoices hopChoices() {
    return hopChoices;
  }

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    registry = new ExecutorRegistry(InstantSource.system());
    // The registry may hear of a death only after the retry has begun, which then waits for the
    // news.
    mapAttempts = new MapAttempts(registry::isAlive);
    callLease = new CallLease(registry::isAlive, InstantSource.system());
    spark.addSparkListener(registry);
    current = this;
    return Map.of();
  }

  @Override
  public Object receive(Object message) {
    Serializable answer = answer(message);
    return answer == null ? null : Serialization.toBytes(answer);
  }

  private Serializable answer(Object message) {
    if (message instanceof ExecutorMaintenance.Introduction first) {
      registry.hasRelease(first.executor(), first.release());
      registry.introduce(first.executor());
      return null;
    } else if (message instanceof MapAttempts.Report report) {
      return mapAttempts.receive(report);
    } else if (message instanceof CallLease.Request request) {
      return callLease.grant(request);
    } else if (message instanceof CallLease.Release release) {
      callLease.release(release);
      return null;
    } else if (message instanceof HopChoices.Proposal proposal) {
      return hopChoices.decide(proposal);
    }
    ExecutorMaintenance.Question question = (ExecutorMaintenance.Question) message;
    String executor = question.executor();
    registry.hasFree(executor, question.freeBytes());
    if (question.workerPort() > 0) {
      registry.listensOn(executor, question.workerPort());
    }
    Optional<ExecutorInfo> info = registry.infoOf(executor);
    return new ExecutorMaintenance.Answer(
        info.map(ExecutorInfo::executorHost).orElse(null),
        info.map(ExecutorInfo::totalCores).orElse(0),
        registry.isDismissed(executor));
  }
}
