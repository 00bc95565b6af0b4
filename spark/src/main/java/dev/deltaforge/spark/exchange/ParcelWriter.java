package dev.deltaforge.spark.exchange;

import dev.deltaforge.spark.fetch.Fetching;
import dev.deltaforge.spark.fetch.Holders;
import dev.deltaforge.spark.fetch.Peer;
import dev.deltaforge.spark.fetch.Replicas;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.MapStatus$;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.ShuffleWriteProcessor;
import scala.Product2;
import scala.collection.Iterator;

/**
 * Writes a task's shuffle output in one pass, from parcels that come in the order of their
 * partitions. Spark's own writers would sort them again, and spill big output to disk to do so.
 */
final class ParcelWriter extends ShuffleWriteProcessor {
  private static final long serialVersionUID = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Replication replication;
  private final transient long taskStartNanos = System.nanoTime();

  ParcelWriter(Replication replication) {
    this.replication = replication;
  }

  @Override
  public MapStatus write(
      Iterator<Object> records,
      ShuffleDependency<?, ?, ?> shuffle,
      long attempt,
      int task,
      TaskContext context) {
    SparkEnv env = SparkEnv.get();
    IndexShuffleBlockResolver files = (IndexShuffleBlockResolver) env.shuffleBlockResolver().get();
    long[] sizes = new long[shuffle.partitioner().numPartitions()];
    Iterator<byte[]> parcels = counted(records, shuffle.partitioner(), sizes);
    Frames first = new Frames();
    while (parcels.hasNext() && first.size() < Shelf.SMALL_BYTES) {
      first.add(parcels.next());
    }
    if (parcels.hasNext()
        || !(files instanceof Shelf shelf
            && shelf.hold(shuffle.shuffleId(), attempt, first.toByteArray(), sizes))) {
      File draft = files.createTempFile(files.getDataFile(shuffle.shuffleId(), attempt));
      try {
        writeTo(draft, first, parcels);
        files.writeMetadataFileAndCommit(shuffle.shuffleId(), attempt, sizes, new long[0], draft);
      } finally {
        draft.delete();
      }
    }
    Replicas.noteForCleanUp(files, shuffle.shuffleId(), attempt);
    List<Peer> holders = holders(shuffle.shuffleId(), attempt, sizes);
    return MapStatus$.MODULE$.apply(Holders.encode(holders), sizes, attempt, 0);
  }

  /** An empty output has no holders, so no death makes its task run again. */
  private List<Peer> holders(int shuffle, long attempt, long[] sizes) {
    long bytes = LongStream.of(sizes).sum();
    if (bytes == 0) {
      return List.of();
    }
    return replication.appliesTo(Duration.ofNanos(System.nanoTime() - taskStartNanos), bytes)
        ? Fetching.current().replicate(shuffle, attempt, sizes)
        : List.of(Fetching.current().self());
  }

  /** Each task deserializes a writer of its own as it starts. */
  private Object readResolve() {
    return new ParcelWriter(replication);
  }

  /** Returns the parcels, each of which is added to its partition's size as it is taken. */
  private static Iterator<byte[]> counted(
      Iterator<Object> records, Partitioner partitioner, long[] sizes) {
    AtomicInteger latest = new AtomicInteger();
    return records.map(
        record -> {
          byte[] parcel = (byte[]) ((Product2<?, ?>) record)._1();
          int partition = partitioner.getPartition(parcel);
          int last = latest.getAndSet(partition);
          if (partition < last) {
            throw new IllegalStateException("Partition %d follows %d.".formatted(partition, last));
          }
          sizes[partition] += Integer.BYTES + parcel.length;
          return parcel;
        });
  }

  private static void writeTo(File file, Frames first, Iterator<byte[]> rest) {
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(new FileOutputStream(file), BUFFER_BYTES))) {
      first.writeTo(out);
      while (rest.hasNext()) {
        byte[] parcel = rest.next();
        out.writeInt(parcel.length);
        out.write(parcel);
      }
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "Cannot write %s: %s.".formatted(file, e.getMessage()), e);
    }
  }
}
