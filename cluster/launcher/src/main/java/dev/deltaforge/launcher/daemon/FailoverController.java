package dev.deltaforge.launcher.daemon;

import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.HadoopSettings;
import dev.deltaforge.launcher.settings.ZooKeeperSettings;
import java.io.IOException;

/** Makes the NameNode beside it active, if that is healthy and wins the election. */
final class FailoverController extends Program {
  private static final int FORMATTED_ALREADY = 2;

  FailoverController(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException, InterruptedException {
    awaitZooKeeper();
    HadoopSettings.writeForDaemon(cluster, daemon);
    int outcome = command().arguments("-formatZK", "-nonInteractive").run();
    if (outcome != 0 && outcome != FORMATTED_ALREADY) {
      throw new IOException("a place for the election in ZooKeeper");
    }
    return command().tuned(JavaCommand.QUIET + " -Xmx96m");
  }

  @Override
  public String state() throws IOException {
    Probe.say(daemon, "rpc", "");
    return "watching " + cluster.topology().partnerOf(daemon, Role.NAMENODE);
  }

  private JavaCommand command() throws IOException {
    return JavaCommand.onHdfs(cluster, daemon)
        .options(ZooKeeperSettings.writeLogin(cluster, daemon))
        .arguments("org.apache.hadoop.hdfs.tools.DFSZKFailoverController");
  }
}
