package dev.deltaforge.shuffle.fetch;

import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.util.collection.OpenHashSet;
import scala.reflect.ClassTag;

/**
 * Keeps other executors' map outputs as if this one had written them, so that Spark serves them and
 * they are deleted with their shuffle. Thread-safe.
 */
public final class Replicas {
  /** A run can do without replicas, so they take room only while so many times as much is free. */
  private static final int ROOM_TO_KEEP = 4;

  private final Map<Integer, Long> bytesByShuffle = new HashMap<>();

  Replicas() {}

  /** Has an attempt's output deleted when its shuffle is. */
  public static void noteForCleanUp(IndexShuffleBlockResolver files, int shuffle, long attempt) {
    OpenHashSet<Object> attempts = attemptsOf(files, shuffle);
    synchronized (attempts) {
      attempts.add(attempt);
    }
  }

  /** Fetches a whole map output and commits it. Nothing is left for the caller to discard. */
  Download keep(RelayRequest request, Transport transport) throws IOException {
    IndexShuffleBlockResolver files = files();
    int shuffle = request.block().shuffleId();
    long attempt = request.block().mapId();
    long[] sizes = request.partitionBytes().stream().mapToLong(Long::longValue).toArray();
    long bytes = request.partitionBytes().stream().mapToLong(Long::longValue).sum();
    File draft = files.createTempFile(files.getDataFile(shuffle, attempt));
    reserve(files, shuffle, bytes, draft.getParentFile().getUsableSpace());
    try {
      transport.fetch(request.holder(), request.block(), draft);
      if (draft.length() != bytes) {
        throw new IOException("got %d of %d bytes".formatted(draft.length(), bytes));
      }
      files.writeMetadataFileAndCommit(shuffle, attempt, sizes, new long[0], draft);
      noteForCleanUp(files, shuffle, attempt);
      return new Download(null, null);
    } finally {
      draft.delete();
    }
  }

  /** As {@link KeptStripes.Disk#reserve}. The shuffle then counts as one that has files here. */
  File reserveStripe(int shuffle, long bytes) throws IOException {
    attemptsOf(files(), shuffle);
    File file = stripesFile(shuffle);
    reserve(files(), shuffle, bytes, file.getParentFile().getUsableSpace());
    return file;
  }

  /** It is named as the output of a map that no task has. */
  static File stripesFile(int shuffle) {
    return files().getDataFile(shuffle, Long.MAX_VALUE);
  }

  private static IndexShuffleBlockResolver files() {
    return (IndexShuffleBlockResolver) SparkEnv.get().shuffleBlockResolver().get();
  }

  private static OpenHashSet<Object> attemptsOf(IndexShuffleBlockResolver files, int shuffle) {
    return files
        .taskIdMapsForShuffle()
        .computeIfAbsent(shuffle, id -> new OpenHashSet<>(ClassTag.Object()));
  }

  private synchronized void reserve(
      IndexShuffleBlockResolver files, int shuffle, long bytes, long freeBytes) throws IOException {
    bytesByShuffle
        .keySet()
        .removeIf(other -> other != shuffle && !files.taskIdMapsForShuffle().containsKey(other));
    long total = bytes + bytesByShuffle.values().stream().mapToLong(Long::longValue).sum();
    if (ROOM_TO_KEEP * total > freeBytes) {
      throw new IOException("the disk has too little room for replicas");
    }
    bytesByShuffle.merge(shuffle, bytes, Long::sum);
  }
}
