package dev.deltaforge.launcher.settings;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes a ZooKeeper server's settings, and the login that its peers and clients need. */
public final class ZooKeeperSettings {
  private static final String LOGINS =
      """
      Server { %1$s user_deltaforge="%2$s"; };
      QuorumServer { %1$s user_deltaforge="%2$s"; };
      Client { %1$s username="deltaforge" password="%2$s"; };
      QuorumLearner { %1$s username="deltaforge" password="%2$s"; };
      """;

  private ZooKeeperSettings() {}

  /** Returns the file that it wrote. */
  public static Path writeForServer(ClusterFolder cluster, Daemon daemon) throws IOException {
    SettingsFile settings =
        SettingsFile.defaults("zookeeper")
            .set("dataDir", cluster.data(daemon))
            .set("clientPortAddress", daemon.host())
            .set("clientPort", daemon.port("client"));
    for (Daemon member : cluster.topology().of(Role.ZOOKEEPER)) {
      settings.set(
          "server." + member.number(), member.address("quorum") + ":" + member.port("election"));
    }
    Path file = cluster.conf(daemon).resolve("zoo.cfg");
    settings.described(cluster, "zookeeper").writeProperties(file);
    DiskFiles.write(cluster.data(daemon).resolve("myid"), daemon.number() + "\n");
    return file;
  }

  /** Returns the JVM options with which every ZooKeeper client in a process logs in. */
  public static List<String> writeLogin(ClusterFolder cluster, Daemon daemon) throws IOException {
    Path file = cluster.conf(daemon).resolve("jaas.conf");
    String module = "org.apache.zookeeper.server.auth.DigestLoginModule required";
    DiskFiles.write(file, LOGINS.formatted(module, cluster.secret().password("zookeeper")));
    return List.of("-Djava.security.auth.login.config=" + file, "-Dzookeeper.fips-mode=false");
  }
}
