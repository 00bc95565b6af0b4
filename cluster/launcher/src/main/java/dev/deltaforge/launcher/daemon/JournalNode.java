package dev.deltaforge.launcher.daemon;

import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.HadoopSettings;
import java.io.IOException;

/** Keeps one copy of the NameNodes' journal. */
final class JournalNode extends Program {
  JournalNode(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException {
    catchUp(disks);
    HadoopSettings.writeForDaemon(cluster, daemon);
    return JavaCommand.onHdfs(cluster, daemon)
        .tuned(JavaCommand.QUIET + " -Xmx256m")
        .arguments("org.apache.hadoop.hdfs.qjournal.server.JournalNode");
  }

  /** One that has just started adds nothing to a majority until the next segment begins. */
  @Override
  public String state() throws IOException {
    String journal = "Journal-" + Topology.NAME_SERVICE;
    if (Probe.attribute(daemon, "JournalNode", journal, "BatchesWritten").asLong() == 0) {
      throw new IOException("its first edits");
    }
    return "serving";
  }
}
