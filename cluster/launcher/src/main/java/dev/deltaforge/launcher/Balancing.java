package dev.deltaforge.launcher;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.settings.HadoopSettings;
import java.io.IOException;
import java.nio.file.Path;

/** Gives new or emptied DataNodes their share of the data. */
public record Balancing(ClusterFolder cluster) {
  /** No daemon has this number, so the tools get a folder and a log of their own. */
  private static final Daemon TOOL = new Daemon(Role.DATANODE, 0, "localhost", 0);

  public Path log() {
    return cluster.log(TOOL);
  }

  public void run() throws IOException, InterruptedException {
    Usage.require(
        cluster.topology().hasHdfs(),
        "This cluster's store is on S3, so there is nothing to balance.");
    HadoopSettings.writeForDaemon(cluster, TOOL);
    // What was written while a zone was away stays in two zones until HDFS is asked. A lost block
    // of state makes this tool fail, and is no reason to stop.
    var unused = tool().arguments("org.apache.hadoop.hdfs.tools.DFSck", "/", "-replicate").run();
    if (tool().arguments("dev.deltaforge.hdfs.Rebalancer").run() != 0) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The data is not balanced yet, and none was lost. See %s, and try again."
              .formatted(log()));
    }
  }

  private JavaCommand tool() {
    return JavaCommand.onHdfs(cluster, TOOL);
  }
}
