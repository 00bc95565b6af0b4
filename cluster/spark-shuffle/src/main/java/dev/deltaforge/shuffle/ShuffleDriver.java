package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.Peer;
import dev.deltaforge.shuffle.health.ExecutorHealth;
import dev.deltaforge.shuffle.health.FailureDetector;
import dev.deltaforge.shuffle.health.Supervisor;
import dev.deltaforge.spark.spi.RunnerState;
import dev.deltaforge.spark.worker.DriverSide;
import java.io.Serializable;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.Utils;

/** The other end of every executor's {@link Heartbeat}. */
final class ShuffleDriver implements DriverPlugin {
  /** Is answered with the candidates in each row of the grid. */
  record WhoKeepsStripes(String executor) implements Serializable {}

  private SparkContext spark;
  private RunnerState runner;
  private ExecutorHealth health;
  private Supervisor supervisor;
  private volatile KeptShuffles shuffles;

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    this.spark = spark;
    InlineBroadcasts.install(spark);
    runner = DriverSide.current().registry();
    health = new ExecutorHealth(InstantSource.system(), runner);
    spark.addSparkListener(health);
    return Map.of();
  }

  /** Spark calls it once the scheduler and the shuffle have started. */
  @Override
  public void registerMetrics(String application, PluginContext context) {
    supervisor = new Supervisor(spark, health.detector(), runner);
    if (spark.shuffleDriverComponents() instanceof KeptShuffles kept) {
      kept.follow(spark);
      shuffles = kept;
    }
  }

  @Override
  public Object receive(Object message) {
    if (message instanceof Peer peer) {
      health.introduce(peer);
      return null;
    } else if (message instanceof WhoKeepsStripes question) {
      return Utils.serialize(health.ring().keepersOf(question.executor(), runner.excluded()));
    }
    Heartbeat.Beat beat = (Heartbeat.Beat) message;
    health.heard(beat.executor());
    // Twice the driver's, whose verdict on a frozen peer should come first.
    Duration timeout = FailureDetector.timeout(runner.oldestWorkflow()).multipliedBy(2);
    return Utils.serialize(
        new Heartbeat.Answer(
            timeout,
            shuffles == null ? List.of() : shuffles.dropped(beat.shuffles()),
            health.ring().relaysOf(beat.executor(), runner.excluded()),
            health.ring().departed(beat.awaited())));
  }

  @Override
  public void shutdown() {
    if (supervisor != null) {
      supervisor.close();
    }
  }
}
