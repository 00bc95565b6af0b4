package dev.deltaforge.shuffle;

import java.lang.reflect.Field;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.broadcast.BroadcastFactory;
import org.apache.spark.broadcast.BroadcastManager;
import org.slf4j.LoggerFactory;
import scala.reflect.ClassTag;

/**
 * Ships a small broadcast inside each task that uses it.
 *
 * <p>Spark broadcasts every stage's code, here a few kilobytes. To get it an executor asks the
 * driver who has it, fetches it from a peer picked at random, and reports that it has it too; later
 * every executor is told to drop it. The peer may be frozen or out of reach, and that fetch takes
 * no relay.
 */
final class InlineBroadcasts implements BroadcastFactory {
  private static final int MAX_BYTES = 64 << 10;

  private final BroadcastFactory torrents;
  private final Set<Long> torrentIds = ConcurrentHashMap.newKeySet();

  private InlineBroadcasts(BroadcastFactory torrents) {
    this.torrents = torrents;
  }

  /** Spark has no setting for this. One whose insides differ is only slower. */
  static void install(SparkContext spark) {
    BroadcastManager manager = spark.env().broadcastManager();
    try {
      Field factory = BroadcastManager.class.getDeclaredField("broadcastFactory");
      factory.setAccessible(true);
      factory.set(manager, new InlineBroadcasts((BroadcastFactory) factory.get(manager)));
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(InlineBroadcasts.class)
          .warn("Stages will start more slowly on Spark {}", spark.version(), e);
    }
  }

  @Override
  public <T> Broadcast<T> newBroadcast(
      T value, boolean local, long id, boolean serializedOnly, ClassTag<T> type) {
    if (value instanceof byte[] bytes && bytes.length <= MAX_BYTES) {
      return new Inline<>(id, value, type);
    }
    torrentIds.add(id);
    return torrents.newBroadcast(value, local, id, serializedOnly, type);
  }

  @Override
  public void unbroadcast(long id, boolean fromDriver, boolean blocking) {
    if (torrentIds.remove(id)) {
      torrents.unbroadcast(id, fromDriver, blocking);
    }
  }

  @Override
  public void initialize(boolean driver, SparkConf conf) {
    torrents.initialize(driver, conf);
  }

  @Override
  public void stop() {
    torrents.stop();
  }

  private static final class Inline<T> extends Broadcast<T> {
    private static final long serialVersionUID = 1;

    private final T value;

    Inline(long id, T value, ClassTag<T> type) {
      super(id, type);
      this.value = value;
    }

    @Override
    public T getValue() {
      return value;
    }

    @Override
    public void doUnpersist(boolean blocking) {}

    @Override
    public void doDestroy(boolean blocking) {}
  }
}
