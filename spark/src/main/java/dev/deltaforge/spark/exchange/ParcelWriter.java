package dev.deltaforge.spark.exchange;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.MapStatus$;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.ShuffleWriteProcessor;
import org.apache.spark.util.collection.OpenHashSet;
import scala.Product2;
import scala.collection.Iterator;
import scala.reflect.ClassTag;

/**
 * Writes a task's shuffle file in one pass, from parcels that come in the order of their
 * partitions. Spark's own writers would sort them again, and spill big output to disk to do so.
 */
final class ParcelWriter extends ShuffleWriteProcessor {
  private static final long serialVersionUID = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  @Override
  public MapStatus write(
      Iterator<Object> parcels,
      ShuffleDependency<?, ?, ?> shuffle,
      long attempt,
      int task,
      TaskContext context) {
    SparkEnv env = SparkEnv.get();
    IndexShuffleBlockResolver files = (IndexShuffleBlockResolver) env.shuffleBlockResolver().get();
    File draft = files.createTempFile(files.getDataFile(shuffle.shuffleId(), attempt));
    try {
      long[] sizes = writeTo(draft, parcels, shuffle);
      noteForCleanUp(files, shuffle.shuffleId(), attempt);
      files.writeMetadataFileAndCommit(shuffle.shuffleId(), attempt, sizes, new long[0], draft);
      return MapStatus$.MODULE$.apply(env.blockManager().shuffleServerId(), sizes, attempt, 0);
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "Cannot write %s: %s.".formatted(draft, e.getMessage()), e);
    } finally {
      draft.delete();
    }
  }

  /** Returns the size of each partition. */
  private static long[] writeTo(
      File file, Iterator<Object> parcels, ShuffleDependency<?, ?, ?> shuffle) throws IOException {
    long[] sizes = new long[shuffle.partitioner().numPartitions()];
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(new FileOutputStream(file), BUFFER_BYTES))) {
      for (int last = 0; parcels.hasNext(); ) {
        byte[] parcel = (byte[]) ((Product2<?, ?>) parcels.next())._1();
        int partition = shuffle.partitioner().getPartition(parcel);
        if (partition < last) {
          throw new IllegalStateException("Partition %d follows %d.".formatted(partition, last));
        }
        out.writeInt(parcel.length);
        out.write(parcel);
        sizes[partition] += Integer.BYTES + parcel.length;
        last = partition;
      }
    }
    return sizes;
  }

  private static void noteForCleanUp(IndexShuffleBlockResolver files, int shuffle, long attempt) {
    OpenHashSet<Object> attempts =
        files
            .taskIdMapsForShuffle()
            .computeIfAbsent(shuffle, id -> new OpenHashSet<>(ClassTag.Object()));
    synchronized (attempts) {
      attempts.add(attempt);
    }
  }
}
