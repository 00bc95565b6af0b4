package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.shuffle.fetch.RelayService;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkConf;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.serializer.SerializerManager;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.util.collection.OpenHashSet;
import scala.Option;

/**
 * An executor's shuffle output, of which the small stays in memory. On disk each takes two files,
 * and every fetch opens both. It also passes other executors' requests on to {@link RelayService}.
 * Thread-safe.
 */
final class InMemoryShuffle extends IndexShuffleBlockResolver {
  static final int SMALL_BYTES = 2 << 20;

  private final Map<Key, Held> outputs = new ConcurrentHashMap<>();
  private final AtomicLong room;

  private record Key(int shuffle, long attempt) {}

  /** The bytes of all partitions, and where each starts; after the last, where they end. */
  private static final class Held {
    final byte[] bytes;
    final int[] starts;

    Held(byte[] bytes, long[] sizes) {
      this.bytes = bytes;
      starts = new int[sizes.length + 1];
      for (int i = 0; i < sizes.length; i++) {
        starts[i + 1] = starts[i] + (int) sizes[i];
      }
    }

    ManagedBuffer partitions(int start, int end) {
      return new NioManagedBuffer(
          ByteBuffer.wrap(bytes).slice(starts[start], starts[end] - starts[start]));
    }
  }

  InMemoryShuffle(
      SparkConf conf, ConcurrentMap<Object, OpenHashSet<Object>> attemptsByShuffle, long bytes) {
    super(conf, null, attemptsByShuffle);
    room = new AtomicLong(bytes);
  }

  /** Takes an attempt's output, whose partitions have those sizes, unless there is no room. */
  boolean hold(int shuffle, long attempt, byte[] bytes, long[] sizes) {
    if (room.addAndGet(-bytes.length) <= 0) {
      room.addAndGet(bytes.length);
      return false;
    }
    outputs.put(new Key(shuffle, attempt), new Held(bytes, sizes));
    return true;
  }

  @Override
  public ManagedBuffer getBlockData(BlockId id, Option<String[]> folders) {
    if (RelayService.handles(id)) {
      return Fetching.current().relayService().serve(id);
    }
    BlockId range =
        id instanceof ShuffleBlockId one
            ? new ShuffleBlockBatchId(
                one.shuffleId(), one.mapId(), one.reduceId(), one.reduceId() + 1)
            : id;
    if (range instanceof ShuffleBlockBatchId wanted) {
      Held held = outputs.get(new Key(wanted.shuffleId(), wanted.mapId()));
      if (held != null) {
        return held.partitions(wanted.startReduceId(), wanted.endReduceId());
      }
    }
    return super.getBlockData(id, folders);
  }

  @Override
  public StreamCallbackWithID putShuffleBlockAsStream(BlockId id, SerializerManager serializers) {
    return RelayService.handles(id)
        ? Fetching.current().relayService().receive(id)
        : super.putShuffleBlockAsStream(id, serializers);
  }

  @Override
  public void removeDataByMap(int shuffle, long attempt) {
    Held held = outputs.remove(new Key(shuffle, attempt));
    if (held == null) {
      super.removeDataByMap(shuffle, attempt);
    } else {
      room.addAndGet(held.bytes.length);
    }
  }
}
