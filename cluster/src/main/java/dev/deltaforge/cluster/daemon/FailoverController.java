package dev.deltaforge.cluster.daemon;

import dev.deltaforge.cluster.catchup.Disks;
import dev.deltaforge.cluster.description.Daemon;
import dev.deltaforge.cluster.description.Role;
import dev.deltaforge.cluster.description.Site;
import dev.deltaforge.cluster.process.JavaCommand;
import dev.deltaforge.cluster.process.Probe;
import dev.deltaforge.cluster.settings.HadoopSettings;
import dev.deltaforge.cluster.settings.ZooKeeperSettings;
import java.io.IOException;

/** Makes the NameNode beside it active, if that is healthy and wins the election. */
final class FailoverController extends Program {
  private static final int FORMATTED_ALREADY = 2;

  FailoverController(Site site, Daemon daemon) {
    super(site, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException, InterruptedException {
    awaitZooKeeper();
    HadoopSettings.writeForDaemon(site, daemon);
    int outcome = command().arguments("-formatZK", "-nonInteractive").run();
    if (outcome != 0 && outcome != FORMATTED_ALREADY) {
      throw new IOException("a place for the election in ZooKeeper");
    }
    return command().tuned(JavaCommand.QUIET + " -Xmx96m");
  }

  @Override
  public String state() throws IOException {
    Probe.say(daemon, "rpc", "");
    return "watching " + site.topology().partnerOf(daemon, Role.NAMENODE);
  }

  private JavaCommand command() throws IOException {
    return JavaCommand.onHdfs(site, daemon)
        .options(ZooKeeperSettings.writeLogin(site, daemon))
        .arguments("org.apache.hadoop.hdfs.tools.DFSZKFailoverController");
  }
}
