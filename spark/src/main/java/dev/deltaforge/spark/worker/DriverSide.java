package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.exchange.HopChoices;
import dev.deltaforge.spark.placement.Roster;
import java.io.Serializable;
import java.time.InstantSource;
import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;

/** Answers the executors' questions, and keeps what the driver knows of them. */
public final class DriverSide implements DriverPlugin {
  private static volatile DriverSide current;

  private final HopChoices hopChoices = new HopChoices();
  private Roster roster;
  private MapAttempts mapAttempts;
  private Turns turns;

  DriverSide() {}

  /** Returns that of the newest application, of which a process has one at a time. */
  public static DriverSide current() {
    return current;
  }

  public Roster roster() {
    return roster;
  }

  public HopChoices hopChoices() {
    return hopChoices;
  }

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    roster =
        new Roster(
            InstantSource.system(), Integer.parseInt(context.conf().get(WorkerPlugin.PARTITIONS)));
    // The roster may hear of a death only after the retry has begun, which then waits for the news.
    mapAttempts = new MapAttempts(roster::isAlive);
    turns = new Turns(roster::isAlive);
    spark.addSparkListener(roster);
    current = this;
    return Map.of();
  }

  @Override
  public Object receive(Object message) {
    Serializable answer = answer(message);
    return answer == null ? null : SparkCalls.serialize(answer);
  }

  private Serializable answer(Object message) {
    if (message instanceof Upkeep.Introduction first) {
      roster.introduce(first.executor(), first.cache());
      return null;
    } else if (message instanceof MapAttempts.Report report) {
      return mapAttempts.receive(report);
    } else if (message instanceof Turns.Request request) {
      return turns.grant(request);
    } else if (message instanceof Turns.Release release) {
      turns.release(release);
      return null;
    } else if (message instanceof HopChoices.Proposal proposal) {
      return hopChoices.decide(proposal);
    }
    Upkeep.Question question = (Upkeep.Question) message;
    String executor = question.executor();
    roster.hasFree(executor, question.freeBytes());
    return new Upkeep.Answer(
        roster.newsFor(executor),
        roster.cachesState(executor) ? Upkeep.PERIOD : Upkeep.IDLE_PERIOD);
  }
}
