package dev.deltaforge.launcher.daemon;

import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.ZooKeeperSettings;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Elects the active NameNode, the Spark master and the leading server. Spark brings its jars. */
final class ZooKeeper extends Program {
  private static final Pattern MODE = Pattern.compile("Mode: (\\w+)");

  ZooKeeper(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException {
    catchUp(disks);
    return JavaCommand.onSpark(cluster, daemon)
        .tuned(JavaCommand.QUIET + " -Xmx256m -XX:ActiveProcessorCount=2")
        .tuned("-Dzookeeper.jmx.log4j.disable=true")
        .logging("org.apache.zookeeper.server.quorum.QuorumPeer")
        .options(ZooKeeperSettings.writeLogin(cluster, daemon))
        .arguments("org.apache.zookeeper.server.quorum.QuorumPeerMain")
        .arguments(ZooKeeperSettings.writeForServer(cluster, daemon));
  }

  @Override
  public String state() throws IOException {
    Matcher mode = MODE.matcher(Probe.say(daemon, "client", "srvr"));
    if (!mode.find()) {
      throw new IOException("a quorum of its peers");
    }
    return mode.group(1);
  }

  /**
   * A peer that has promised a later epoch refuses this leader for ever, and a promise must never
   * fall. Only another election, which outbids every voter's promise, lets it back in.
   */
  @Override
  public Optional<String> reasonToRestart(Disks disks) throws IOException {
    if (!state().equals("leader")) {
      return Optional.empty();
    }
    // Every disk must answer, or the daemon could not start again.
    long promised = 0;
    for (Daemon peer : cluster.topology().peersOf(daemon)) {
      promised = Math.max(promised, disks.inventory(peer).promised());
    }
    return promised > disks.inventory(daemon).promised()
        ? Optional.of("a peer refuses its lead, having promised epoch " + promised)
        : Optional.empty();
  }
}
