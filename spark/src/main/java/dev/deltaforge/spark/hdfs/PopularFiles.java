package dev.deltaforge.spark.hdfs;

import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.slf4j.LoggerFactory;

/**
 * Gives more replicas to a file that many machines are about to read: 32 for 1,000 readers, so that
 * each DataNode serves about as many readers as there are replicas.
 */
record PopularFiles(Hdfs hdfs) {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);
  private static final long PAUSE_MILLIS = 100;

  /** Waits a little for the new replicas. Readers can do without them, so it never fails. */
  void expectReaders(String path, int readers) {
    try {
      int had = hdfs.status(path).getReplication();
      int wanted = (int) Math.round(Math.sqrt(readers));
      if (wanted > had) {
        // With more, the loss of a few DataNodes would leave HDFS short of replicas for good.
        wanted =
            Math.min(wanted, hdfs.client().getDataNodeStats(DatanodeReportType.LIVE).length / 2);
      }
      if (wanted > had) {
        hdfs.client().setReplication(hdfs.resolve(path), (short) wanted);
        long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
        while (SyncedFile.fewestReplicas(hdfs, path, wanted) < wanted
            && System.nanoTime() - deadline < 0) {
          Hdfs.pause(PAUSE_MILLIS);
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(PopularFiles.class)
          .warn("Cannot give {} more replicas, so {} readers will share a few.", path, readers, e);
    }
  }
}
