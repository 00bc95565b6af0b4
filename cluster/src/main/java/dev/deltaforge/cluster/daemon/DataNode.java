package dev.deltaforge.cluster.daemon;

import dev.deltaforge.cluster.catchup.Disks;
import dev.deltaforge.cluster.description.Daemon;
import dev.deltaforge.cluster.description.Site;
import dev.deltaforge.cluster.process.JavaCommand;
import dev.deltaforge.cluster.process.Probe;
import dev.deltaforge.cluster.settings.HadoopSettings;
import java.io.IOException;

/** Keeps replicas of blocks. HDFS itself deals with one whose disk is old or empty. */
final class DataNode extends Program {
  DataNode(Site site, Daemon daemon) {
    super(site, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException {
    HadoopSettings.writeForDaemon(site, daemon);
    return JavaCommand.onHdfs(site, daemon)
        .tuned(JavaCommand.QUIET + " -Xmx384m -XX:ActiveProcessorCount=2")
        .arguments("org.apache.hadoop.hdfs.server.datanode.DataNode");
  }

  @Override
  public String state() throws IOException {
    String nameNodes =
        Probe.attribute(daemon, "DataNode", "DataNodeInfo", "BPServiceActorInfo").asText();
    if (!nameNodes.contains("RUNNING")) {
      throw new IOException("a NameNode to accept it");
    }
    return "serving";
  }
}
