package dev.deltaforge.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.slf4j.LoggerFactory;

/**
 * Gives more replicas to files that many machines are about to read: 32 for 1,000 readers, so that
 * each DataNode serves about as many readers as there are replicas.
 */
record PopularFiles(Hdfs hdfs) {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);
  private static final long PAUSE_MILLIS = 100;

  /**
   * Waits a little for the new replicas, once for all the files. Readers can do without them, so it
   * never fails.
   */
  void expectReaders(List<String> paths, int readers) {
    try {
      int wanted = (int) Math.round(Math.sqrt(readers));
      if (withFewerReplicas(paths, wanted).isEmpty()) {
        return;
      }
      // With more, the loss of a few DataNodes would leave HDFS short of replicas for good.
      wanted = Math.min(wanted, hdfs.client().getDataNodeStats(DatanodeReportType.LIVE).length / 2);
      List<String> raised = withFewerReplicas(paths, wanted);
      for (String path : raised) {
        hdfs.client().setReplication(hdfs.resolve(path), (short) wanted);
      }
      long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
      for (String path : raised) {
        while (System.nanoTime() - deadline < 0
            && SyncedFile.fewestReplicas(hdfs, path, wanted) < wanted) {
          Hdfs.pause(PAUSE_MILLIS);
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(PopularFiles.class)
          .warn("Cannot give {} more replicas, so {} readers will share a few.", paths, readers, e);
    }
  }

  private List<String> withFewerReplicas(List<String> paths, int replicas) throws IOException {
    List<String> fewer = new ArrayList<>();
    for (String path : paths) {
      if (hdfs.status(path).getReplication() < replicas) {
        fewer.add(path);
      }
    }
    return fewer;
  }
}
