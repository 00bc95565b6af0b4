package dev.deltaforge.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FsStatus;

/**
 * Limits the files that one client opens ahead, so that they never take the room of one that must
 * come first. The NameNode counts each open file as a usual block, whatever its own are.
 * Thread-safe.
 */
final class SpareRoom {
  private static final int SHARE_OF_THE_ROOM = 4;

  /** Other clients open files too, so none does once less than this share is free. */
  private static final int NEARLY_FULL = 20;

  private static final Duration KNOWN_FOR = Duration.ofSeconds(30);

  private final Hdfs hdfs;
  private final AtomicInteger files = new AtomicInteger();
  private long mostFiles;
  private long knownUntilNanos = System.nanoTime();

  SpareRoom(Hdfs hdfs) {
    this.hdfs = hdfs;
  }

  /** Returns whether there is room for one more, which must then be given back. */
  synchronized boolean take() throws IOException {
    if (System.nanoTime() - knownUntilNanos >= 0) {
      FsStatus disks = hdfs.client().getStatus();
      long each = hdfs.client().getDefaultBlockSize() * hdfs.client().getDefaultReplication();
      boolean isNearlyFull = disks.getRemaining() < disks.getUsed() / NEARLY_FULL;
      mostFiles = isNearlyFull ? 0 : disks.getRemaining() / SHARE_OF_THE_ROOM / each;
      knownUntilNanos = System.nanoTime() + KNOWN_FOR.toNanos();
    }
    boolean fits = files.get() < mostFiles;
    files.addAndGet(fits ? 1 : 0);
    return fits;
  }

  void giveBack() {
    files.decrementAndGet();
  }
}
