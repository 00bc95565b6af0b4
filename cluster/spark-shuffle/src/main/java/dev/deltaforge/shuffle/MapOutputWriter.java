package dev.deltaforge.shuffle;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.shuffle.fetch.ReplicaLocations;
import dev.deltaforge.shuffle.fetch.Replicas;
import dev.deltaforge.shuffle.fetch.ShuffleRecords;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.MapStatus$;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.ShuffleWriter;
import org.apache.spark.storage.BlockManagerId;
import scala.Option;
import scala.Product2;
import scala.collection.Iterator;

/**
 * Writes a task's shuffle output in one pass, from records that come in the order of their
 * partitions. Spark's own writers would sort them again, and spill big output to disk to do so.
 */
final class MapOutputWriter<K, V> extends ShuffleWriter<K, V> {
  private static final int BUFFER_BYTES = 64 << 10;

  private final IndexShuffleBlockResolver files;
  private final int shuffle;
  private final long attempt;
  private final long[] sizes;
  private final Replication replication;
  private int lastPartition;
  private MapStatus status;

  MapOutputWriter(
      IndexShuffleBlockResolver files,
      int shuffle,
      long attempt,
      int partitions,
      Replication replication) {
    this.files = files;
    this.shuffle = shuffle;
    this.attempt = attempt;
    this.replication = replication;
    sizes = new long[partitions];
  }

  @Override
  public void write(Iterator<Product2<K, V>> records) throws IOException {
    writeFile(records);
    Replicas.noteForCleanUp(files, shuffle, attempt);
    status = MapStatus$.MODULE$.apply(replicate(), sizes, attempt, 0);
  }

  @Override
  public Option<MapStatus> stop(boolean succeeded) {
    return Option.apply(succeeded ? status : null);
  }

  @Override
  public long[] getPartitionLengths() {
    return sizes;
  }

  /** An empty output has no holders, so no death makes its task run again. */
  private BlockManagerId replicate() {
    long bytes = LongStream.of(sizes).sum();
    Fetching fetching = Fetching.current();
    if (bytes == 0) {
      return ReplicaLocations.encode(List.of());
    } else if (replication.gridShards() > 0) {
      File output = files.getDataFile(shuffle, attempt);
      return fetching.scatter(
          shuffle, attempt, output, sizes, replication.gridShards(), ShuffleExecutor.keepers());
    }
    return ReplicaLocations.encode(
        replication.appliesTo(ShuffleExecutor.taskTime(), bytes)
            ? fetching.replicate(shuffle, attempt, sizes)
            : List.of(fetching.self()));
  }

  private void append(Product2<K, V> record, DataOutputStream out) throws IOException {
    int partition = (Integer) record._1();
    if (partition < lastPartition) {
      throw new IllegalStateException(
          "Partition %d follows %d.".formatted(partition, lastPartition));
    }
    lastPartition = partition;
    byte[] bytes = (byte[]) record._2();
    ShuffleRecords.write(partition, bytes, out);
    sizes[partition] += ShuffleRecords.HEADER_BYTES + bytes.length;
  }

  private void writeFile(Iterator<Product2<K, V>> records) {
    File draft = files.createTempFile(files.getDataFile(shuffle, attempt));
    try {
      try (DataOutputStream out =
          new DataOutputStream(
              new BufferedOutputStream(new FileOutputStream(draft), BUFFER_BYTES))) {
        while (records.hasNext()) {
          append(records.next(), out);
        }
      }
      files.writeMetadataFileAndCommit(shuffle, attempt, sizes, new long[0], draft);
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "Cannot write %s: %s.".formatted(draft, e.getMessage()), e);
    } finally {
      draft.delete();
    }
  }
}
