package dev.deltaforge.launcher.daemon;

import dev.deltaforge.errors.Product;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.process.Processes;
import dev.deltaforge.launcher.settings.HadoopSettings;
import dev.deltaforge.launcher.settings.SparkSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Starts an executor for the leading server while it has large work. That inherits its environment.
 */
final class SparkWorker extends Program {
  SparkWorker(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException, InterruptedException {
    // A worker that finds no master waits 5 to 15 s before it asks again.
    awaitAny(Role.MASTER, SparkMaster.ACTIVE::equals, "a Spark master");
    Processes.of(cluster).executorsOf(daemon).forEach(ProcessHandle::destroyForcibly);
    Path scratch = cluster.scratch(daemon);
    DiskFiles.delete(scratch.resolve("shuffle"));
    Path conf = cluster.conf(daemon);
    HadoopSettings.writeForExecutor(cluster, conf);
    // These two make Spark take the folder for an installation.
    Path empty = Files.createDirectories(conf.resolve("jars"));
    DiskFiles.write(conf.resolve("RELEASE"), Product.RELEASE);
    return SparkMaster.command(cluster, daemon, "dev.deltaforge.standalone.PacedWorker")
        .tuned("-Xmx128m")
        .environment("JAVA_HOME", System.getProperty("java.home"))
        .environment("SPARK_HOME", conf)
        // Spark puts this folder on the class path, ahead of the jars.
        .environment("SPARK_CONF_DIR", empty)
        .environment("SPARK_SCALA_VERSION", "2.13")
        .environment(
            "SPARK_DIST_CLASSPATH", JavaCommand.sparkLibraries() + File.pathSeparator + conf)
        .environment("SPARK_LOCAL_DIRS", scratch.resolve("shuffle"))
        .environment("DELTAFORGE_FILES_DIR", scratch)
        .environment("DELTAFORGE_CACHE_DIR", scratch.resolve("cache"))
        .environment(SparkSettings.EXECUTOR_PORT, daemon.port("executor"))
        // Cores limit the number of executors, so memory need not.
        .arguments("--cores", cluster.description().workerCores(), "--memory", "1t")
        .arguments("--work-dir", scratch.resolve("executors"), cluster.topology().sparkUrl());
  }

  /** Each executor reads these as it starts. */
  @Override
  List<String> neededFiles() {
    return List.of("conf/jars", "conf/RELEASE", "conf/core-site.xml", "conf/hdfs-site.xml");
  }

  @Override
  public String state() throws IOException {
    checkRelease();
    if (Probe.get(daemon, "/json/").path("masterurl").asText().isEmpty()) {
      throw new IOException("a Spark master to accept it");
    }
    return "registered";
  }
}
