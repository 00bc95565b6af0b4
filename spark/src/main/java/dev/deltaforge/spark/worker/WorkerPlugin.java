package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.cache.CacheSettings;
import dev.deltaforge.spark.placement.Roster;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import scala.reflect.ClassTag;

/** Sets up each executor as it starts, and tells the driver's roster whose cache it has. */
public final class WorkerPlugin implements SparkPlugin {
  private static final String STORE = "spark.deltaforge.store";
  private static final String STORE_ID = "spark.deltaforge.store.id";

  private record Introduction(String executor, String cache) implements Serializable {}

  /** Makes the application of {@code conf} work on that store. */
  public static void install(SparkConf conf, String location, String storeId) {
    String others = conf.contains("spark.plugins") ? "," + conf.get("spark.plugins") : "";
    conf.set("spark.plugins", WorkerPlugin.class.getName() + others);
    conf.set(STORE, location).set(STORE_ID, storeId);
  }

  /** Returns the roster of an application in which this is installed. */
  public static Roster roster(SparkContext spark) {
    return spark.listenerBus().findListenersByClass(ClassTag.<Roster>apply(Roster.class)).head();
  }

  @Override
  public DriverPlugin driverPlugin() {
    Roster roster = new Roster(InstantSource.system());
    return new DriverPlugin() {
      @Override
      public Map<String, String> init(SparkContext spark, PluginContext context) {
        spark.addSparkListener(roster);
        return Map.of();
      }

      @Override
      public Object receive(Object message) {
        if (message instanceof Introduction first) {
          roster.introduce(first.executor(), first.cache());
        } else {
          roster.silences().heard(((Pulse.Beat) message).executor());
        }
        return null;
      }
    };
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ExecutorPlugin() {
      private Site site;
      private Pulse pulse;

      @Override
      public void init(PluginContext context, Map<String, String> fromDriver) {
        SparkConf conf = context.conf();
        if (!context.executorID().equals("driver")) {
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
        pulse = new Pulse(context);
      }

      @Override
      public void shutdown() {
        pulse.close();
        site.close();
      }
    };
  }
}
