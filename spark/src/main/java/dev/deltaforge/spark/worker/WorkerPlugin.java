package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.cache.CacheSettings;
import dev.deltaforge.spark.placement.Roster;
import dev.deltaforge.spark.placement.Silences;
import dev.deltaforge.store.sorted.NativeCode;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.logging.log4j.ThreadContext;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.util.Utils;
import scala.reflect.ClassTag;

/** Sets up each executor as it starts, and tells the driver's roster whose cache it has. */
public final class WorkerPlugin implements SparkPlugin {
  private static final String STORE = "spark.deltaforge.store";
  private static final String STORE_ID = "spark.deltaforge.store.id";
  private static final String PARTITIONS = "spark.deltaforge.store.partitions";

  private record Introduction(String executor, String cache) implements Serializable {}

  /** Makes the application of {@code conf} work on that store. */
  public static void install(SparkConf conf, String location, String storeId, int partitions) {
    loadLogContext();
    String others = conf.contains("spark.plugins") ? "," + conf.get("spark.plugins") : "";
    conf.set("spark.plugins", WorkerPlugin.class.getName() + others);
    conf.set(STORE, location).set(STORE_ID, storeId).set(PARTITIONS, partitions + "");
  }

  /** Returns the roster of an application in which this is installed. */
  public static Roster roster(SparkContext spark) {
    return spark.listenerBus().findListenersByClass(ClassTag.<Roster>apply(Roster.class)).head();
  }

  @Override
  public DriverPlugin driverPlugin() {
    return new DriverPlugin() {
      private Roster roster;

      @Override
      public Map<String, String> init(SparkContext spark, PluginContext context) {
        roster =
            new Roster(InstantSource.system(), Integer.parseInt(context.conf().get(PARTITIONS)));
        spark.addSparkListener(roster);
        return Map.of();
      }

      @Override
      public Object receive(Object message) {
        if (message instanceof Introduction first) {
          roster.introduce(first.executor(), first.cache());
          return null;
        }
        Pulse.Beat beat = (Pulse.Beat) message;
        String executor = beat.executor();
        roster.heard(executor, beat.freeBytes());
        // Twice the driver's, whose verdict on a frozen peer should come first.
        Duration patience = Silences.patience(roster.stakes().oldest()).multipliedBy(2);
        return Utils.serialize(
            new Pulse.Answer(
                patience, roster.newsFor(executor), roster.shuffles().dropped(beat.shuffles())));
      }
    };
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ExecutorPlugin() {
      private Site site;
      private Warmer warmer;
      private Pulse pulse;

      @Override
      public void init(PluginContext context, Map<String, String> fromDriver) {
        NativeCode.load();
        loadLogContext();
        SparkConf conf = context.conf();
        Links links = new Links();
        if (!context.executorID().equals("driver")) {
          links.install();
          OptimizingCompiler.skip(conf.get("spark.deltaforge.unoptimized"));
        }
        CacheSettings cache = CacheSettings.of(conf);
        site = Site.open(conf.get(STORE), conf.get(STORE_ID), cache);
        // A storage's client takes seconds to load. If this fails, the first task says why.
        CompletableFuture.runAsync(site::files);
        try {
          context.send(new Introduction(context.executorID(), cache.folder().toString()));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        warmer = new Warmer(site);
        pulse = new Pulse(context, site, warmer, links);
      }

      @Override
      public void onTaskStart() {
        warmer.taskStarted();
      }

      @Override
      public void onTaskSucceeded() {
        warmer.taskEnded();
      }

      @Override
      public void onTaskFailed(TaskFailedReason reason) {
        warmer.taskEnded();
      }

      @Override
      public void shutdown() {
        pulse.close();
        warmer.close();
        site.close();
      }
    };
  }

  /**
   * Spark loads this class for its first warning. On a thread that is being interrupted that fails,
   * Java never tries again, and every later warning throws from the midst of Spark's error
   * handling.
   */
  private static void loadLogContext() {
    var unused = ThreadContext.isEmpty();
  }
}
