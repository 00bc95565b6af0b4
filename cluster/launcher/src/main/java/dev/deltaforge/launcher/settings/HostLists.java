package dev.deltaforge.launcher.settings;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** The zones and the retired DataNodes, in files that a running NameNode reads again. */
public record HostLists(Path zones, Path retired) {
  public static HostLists of(ClusterFolder cluster, Daemon nameNode) {
    Path conf = cluster.conf(nameNode);
    return new HostLists(conf.resolve("zones.properties"), conf.resolve("retired"));
  }

  public void write(Topology topology) throws IOException {
    DiskFiles.write(
        zones,
        topology.zoneByHost().entrySet().stream()
            .map(host -> host.getKey() + "=/" + host.getValue() + "\n")
            .collect(Collectors.joining()));
    // A NameNode knows a DataNode by the address from which it calls.
    DiskFiles.write(
        retired,
        topology.retired(Role.DATANODE).stream()
            .map(it -> (topology.isOnLoopback() ? "127.0.0.1" : it.host()) + ":" + it.port("data"))
            .collect(Collectors.joining("\n")));
  }

  /** HDFS then gives each replica its own zone, and refuses a DataNode of an unknown zone. */
  SettingsFile settings(Topology topology) {
    SettingsFile settings = new SettingsFile().set("dfs.hosts.exclude", retired);
    return topology.zoneByHost().isEmpty()
        ? settings
        : settings
            .set("net.topology.node.switch.mapping.impl", "dev.deltaforge.hdfs.ZoneMapping")
            .set("deltaforge.zones", zones)
            .set("dfs.block.replicator.classname", "dev.deltaforge.hdfs.ZonePlacement")
            .set("dfs.namenode.reject-unresolved-dn-topology-mapping", true);
  }
}
