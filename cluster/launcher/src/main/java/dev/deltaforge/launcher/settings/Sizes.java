package dev.deltaforge.launcher.settings;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;

/** The settings that grow with a cluster. The description's own settings win over them. */
public record Sizes(int workers, int dataNodes, int workerCores) {
  public static Sizes of(ClusterFolder cluster) {
    Topology topology = cluster.topology();
    return new Sizes(
        topology.of(Role.WORKER).size(),
        topology.of(Role.DATANODE).size(),
        cluster.description().workerCores());
  }

  /** A DataNode serves its machine's tasks, and keeps the disk that goes with so many cores. */
  public String dataNodeJvm() {
    return "-Xmx%sm -XX:ActiveProcessorCount=%s"
        .formatted(256 + 128 * workerCores, Math.max(2, workerCores / 2));
  }

  public String masterJvm() {
    return "-Xmx%sm".formatted(768 + workers);
  }

  SettingsFile forHdfsClients() {
    SettingsFile settings =
        new SettingsFile()
            // A DataNode reserves a whole block for each open file, but each block costs heap.
            .set("dfs.blocksize", dataNodes > 100 ? "128m" : "32m");
    // Among so many disks, some three fail together. The longer pipeline slows each commit.
    return isLarge() ? settings.set("deltaforge.hdfs.metadata-replicas", 5) : settings;
  }

  SettingsFile forHdfsDaemons() {
    // Hadoop's usual rule.
    int handlers = isLarge() ? (int) (20 * Math.log(dataNodes)) : 32;
    // Safe mode would end once 63% of the DataNodes have reported, with most blocks still short.
    int extensionSeconds = isLarge() ? Math.min(300, 30 + dataNodes / 5) : 0;
    return new SettingsFile()
        .set("dfs.namenode.handler.count", handlers)
        .set("dfs.namenode.service.handler.count", handlers / 2)
        .set("dfs.namenode.safemode.extension", 1000 * extensionSeconds);
  }

  private boolean isLarge() {
    return dataNodes > Topology.MOST_OF_A_SMALL_CLUSTER;
  }
}
