package dev.deltaforge.launcher.daemon;

import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.HadoopSettings;
import dev.deltaforge.launcher.settings.Sizes;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Keeps replicas of blocks. HDFS itself deals with one whose disk is old or empty. */
final class DataNode extends Program {
  DataNode(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException {
    HadoopSettings.writeForDaemon(cluster, daemon);
    // The status waits for the count of block reports, which is otherwise up to 10 s old.
    DiskFiles.write(cluster.conf(daemon).resolve("hadoop-metrics2.properties"), "*.period=1\n");
    forgetFormatIfUnused();
    return JavaCommand.onHdfs(cluster, daemon)
        .tuned(JavaCommand.QUIET + " " + Sizes.of(cluster).dataNodeJvm())
        .tuned("-XX:CompileThresholdScaling=0.1")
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

  /** A DataNode never gets past a format that a full disk or a loss of power cut short. */
  private void forgetFormatIfUnused() throws IOException {
    Path format = cluster.data(daemon).resolve("current");
    if (Files.isDirectory(format) && !holdsABlock(format)) {
      DiskFiles.delete(format);
    }
  }

  private static boolean holdsABlock(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return files.anyMatch(file -> file.getFileName().toString().startsWith("blk_"));
    }
  }
}
