package dev.deltaforge.launcher.settings;

import static dev.deltaforge.launcher.description.Topology.NAME_SERVICE;
import static java.util.stream.Collectors.joining;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes what HDFS's daemons and clients read from their class path. */
public final class HadoopSettings {
  private HadoopSettings() {}

  /** For a client that someone waits on: it gives up on a silent daemon soon. */
  public static void writeForServer(ClusterFolder cluster, Path conf) throws IOException {
    write(cluster, shared(cluster).setAll(SettingsFile.defaults("hdfs-server")), conf);
  }

  /**
   * As {@link #writeForServer}, for a server that must answer nothing once its store is replaced.
   */
  public static void writeForFencedServer(ClusterFolder cluster, Path conf) throws IOException {
    write(
        cluster,
        shared(cluster)
            .setAll(SettingsFile.defaults("hdfs-server"))
            .set("deltaforge.hdfs.served-store", cluster.topology().storeUrl()),
        conf);
  }

  public static void writeForExecutor(ClusterFolder cluster, Path conf) throws IOException {
    write(cluster, shared(cluster), conf);
  }

  public static void writeForDaemon(ClusterFolder cluster, Daemon daemon) throws IOException {
    writeForDaemon(cluster, daemon, List.of());
  }

  /**
   * Hadoop refuses the whole journal if it cannot resolve the name of one JournalNode. So each of
   * the {@code nameless} gets an address at which nothing listens, and counts as one that is down.
   */
  public static void writeForDaemon(ClusterFolder cluster, Daemon daemon, List<Daemon> nameless)
      throws IOException {
    Path conf = cluster.conf(daemon);
    write(
        cluster,
        shared(cluster)
            .setAll(SettingsFile.defaults("hdfs-daemon"))
            .setAll(Sizes.of(cluster).forHdfsDaemons())
            .setAll(own(cluster, daemon, nameless)),
        conf);
    SettingsFile.defaults("hdfs-log").writeProperties(conf.resolve("log4j.properties"));
    // A daemon serves its status only if these folders exist, and the Maven jars have none.
    for (String pages : List.of("hdfs", "journal", "datanode", "static")) {
      Files.createDirectories(conf.resolve("webapps").resolve(pages));
    }
  }

  /** Hadoop reads its defaults for HDFS between the two files, so both say everything. */
  private static void write(ClusterFolder cluster, SettingsFile settings, Path conf)
      throws IOException {
    settings.described(cluster, "hadoop").writeXml(conf.resolve("core-site.xml"));
    settings.writeXml(conf.resolve("hdfs-site.xml"));
  }

  private static SettingsFile shared(ClusterFolder cluster) {
    if (!cluster.topology().hasHdfs()) {
      return new SettingsFile();
    }
    List<Daemon> nameNodes = cluster.topology().of(Role.NAMENODE);
    SettingsFile settings =
        new SettingsFile()
            .set("fs.defaultFS", "hdfs://" + NAME_SERVICE)
            .set("dfs.nameservices", NAME_SERVICE)
            .set("dfs.replication", Topology.REPLICAS)
            // HDFS does not sync a closed file unless told to. Clients trust the inbox by this.
            .set("dfs.datanode.synconclose", true)
            .set("dfs.client.use.datanode.hostname", true)
            .setAll(Sizes.of(cluster).forHdfsClients())
            .set(
                "dfs.client.failover.proxy.provider." + NAME_SERVICE,
                "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider")
            .set(
                "dfs.ha.namenodes." + NAME_SERVICE,
                nameNodes.stream().map(Daemon::name).collect(joining(",")));
    if (cluster.topology().hasSeveralZones()) {
      settings.set("deltaforge.hdfs.least-zones", 2);
    }
    for (Daemon nameNode : nameNodes) {
      String suffix = "." + NAME_SERVICE + "." + nameNode.name();
      Daemon controller = cluster.topology().partnerOf(nameNode, Role.FAILOVER);
      settings
          .set("dfs.namenode.rpc-address" + suffix, nameNode.address("rpc"))
          .set("dfs.namenode.servicerpc-address" + suffix, nameNode.address("service"))
          .set("dfs.namenode.http-address" + suffix, nameNode.address("http"))
          .set("dfs.ha.zkfc.port" + suffix, controller.port("rpc"));
    }
    return settings;
  }

  private static SettingsFile own(ClusterFolder cluster, Daemon daemon, List<Daemon> nameless) {
    Topology topology = cluster.topology();
    SettingsFile own =
        new SettingsFile().set("hadoop.tmp.dir", cluster.scratch(daemon).resolve("tmp"));
    return switch (daemon.role()) {
      case JOURNAL ->
          own.set("dfs.journalnode.edits.dir", cluster.data(daemon))
              .set("dfs.journalnode.rpc-address", daemon.address("rpc"))
              .set("dfs.journalnode.http-address", daemon.address("http"))
              .set("dfs.namenode.shared.edits.dir", journal(topology, nameless));
      case NAMENODE, FAILOVER -> {
        Daemon nameNode = topology.partnerOf(daemon, Role.NAMENODE);
        yield own.setAll(HostLists.of(cluster, nameNode).settings(topology))
            .set("dfs.ha.namenode.id", nameNode.name())
            .set("dfs.namenode.name.dir", cluster.data(nameNode).toUri())
            .set("dfs.namenode.shared.edits.dir", journal(topology, nameless))
            .set("ha.zookeeper.quorum", topology.zooKeepers());
      }
      case DATANODE ->
          own.set("dfs.datanode.data.dir", cluster.data(daemon).toUri())
              .set("dfs.datanode.hostname", daemon.host())
              .set("dfs.datanode.address", daemon.address("data"))
              .set("dfs.datanode.ipc.address", daemon.address("rpc"))
              .set("dfs.datanode.http.address", daemon.address("http"));
      default -> throw new IllegalArgumentException(daemon + " is no part of HDFS");
    };
  }

  private static String journal(Topology topology, List<Daemon> nameless) {
    return topology.of(Role.JOURNAL).stream()
        .map(one -> nameless.contains(one) ? "127.0.0.1:" + one.number() : one.address("rpc"))
        .collect(joining(";", "qjournal://", "/" + NAME_SERVICE));
  }
}
