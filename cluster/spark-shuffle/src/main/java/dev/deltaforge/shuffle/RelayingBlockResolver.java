package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.shuffle.fetch.KeptStripes;
import dev.deltaforge.shuffle.fetch.RelayService;
import dev.deltaforge.shuffle.fetch.UploadBuffer;
import java.util.concurrent.ConcurrentMap;
import org.apache.spark.SparkConf;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.serializer.SerializerManager;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.storage.BlockId;
import org.apache.spark.util.collection.OpenHashSet;
import scala.Option;

/**
 * Serves an executor's shuffle files, and passes other executors' requests on to {@link
 * RelayService} and {@link KeptStripes}. Thread-safe.
 */
final class RelayingBlockResolver extends IndexShuffleBlockResolver {
  RelayingBlockResolver(
      SparkConf conf, ConcurrentMap<Object, OpenHashSet<Object>> attemptsByShuffle) {
    super(conf, null, attemptsByShuffle);
  }

  @Override
  public ManagedBuffer getBlockData(BlockId id, Option<String[]> folders) {
    return RelayService.handles(id)
        ? Fetching.current().relayService().serve(id)
        : Fetching.current().stripes().serve(id).orElseGet(() -> super.getBlockData(id, folders));
  }

  @Override
  public StreamCallbackWithID putShuffleBlockAsStream(BlockId id, SerializerManager serializers) {
    if (id.equals(KeptStripes.CHUNK)) {
      return new UploadBuffer(id, Fetching.current().stripes()::keep);
    }
    return RelayService.handles(id)
        ? Fetching.current().relayService().receive(id)
        : super.putShuffleBlockAsStream(id, serializers);
  }
}
