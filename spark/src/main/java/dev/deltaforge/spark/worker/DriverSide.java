package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.fetch.Peer;
import dev.deltaforge.spark.placement.Roster;
import dev.deltaforge.spark.placement.Silences;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.util.Utils;

/** The other end of every executor's {@link Pulse}: tells the roster, and answers from it. */
final class DriverSide implements DriverPlugin {
  private Roster roster;
  private MapAttempts mapAttempts;
  private Turns turns;

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    roster =
        new Roster(
            InstantSource.system(), Integer.parseInt(context.conf().get(WorkerPlugin.PARTITIONS)));
    spark.addSparkListener(roster);
    // Unlike the roster, the scheduler knows of a loss before it starts the retry.
    mapAttempts =
        new MapAttempts(id -> ((TaskSchedulerImpl) spark.taskScheduler()).isExecutorAlive(id));
    turns =
        new Turns(
            id ->
                ((TaskSchedulerImpl) spark.taskScheduler())
                    .taskIdToTaskSetManager()
                    .containsKey(id));
    return Map.of();
  }

  @Override
  public Object receive(Object message) {
    if (message instanceof Pulse.Introduction first) {
      roster.introduce(first.executor(), first.cache());
      return null;
    }
    if (message instanceof Peer peer) {
      roster.ring().add(peer);
      return null;
    }
    if (message instanceof MapAttempts.Report report) {
      MapAttempts.Briefing briefing = mapAttempts.receive(report);
      return briefing == null ? null : Utils.serialize(briefing);
    }
    if (message instanceof Turns.Request request) {
      return turns.grant(request);
    }
    Pulse.Beat beat = (Pulse.Beat) message;
    String executor = beat.executor();
    roster.heard(executor, beat.freeBytes());
    // Twice the driver's, whose verdict on a frozen peer should come first.
    Duration patience = Silences.patience(roster.stakes().oldest()).multipliedBy(2);
    return Utils.serialize(
        new Pulse.Answer(
            patience,
            roster.restFor(executor, beat.isBusy()),
            roster.newsFor(executor),
            roster.shuffles().dropped(beat.shuffles()),
            roster.ring().helpersOf(executor, roster.benched()),
            roster.ring().departed(beat.awaited())));
  }
}
