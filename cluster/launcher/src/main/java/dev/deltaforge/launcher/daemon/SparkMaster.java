package dev.deltaforge.launcher.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.Sizes;
import dev.deltaforge.launcher.settings.SparkSettings;
import dev.deltaforge.launcher.settings.ZooKeeperSettings;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Allocates workers to the leading server. A run that is under way does not need it. */
public final class SparkMaster extends Program {
  public static final String ACTIVE = "alive";

  public SparkMaster(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException {
    awaitZooKeeper();
    return command(cluster, daemon, "org.apache.spark.deploy.master.Master")
        .tuned(Sizes.of(cluster).masterJvm())
        .options(ZooKeeperSettings.writeLogin(cluster, daemon));
  }

  @Override
  public String state() throws IOException {
    return Probe.get(daemon, "/json/status/").path("status").asText().toLowerCase(Locale.ROOT);
  }

  public int liveWorkers() throws IOException {
    return Probe.get(daemon, "/json/aliveworkers/").path("aliveworkers").asInt();
  }

  /** Returns the workers of the description that this master gives no executors. */
  public List<Daemon> missingWorkers() throws IOException {
    Set<String> live = new HashSet<>();
    for (JsonNode worker : Probe.get(daemon, "/json/workers/").path("workers")) {
      if (worker.path("state").asText().equals("ALIVE")) {
        live.add(worker.path("host").asText() + ":" + worker.path("port").asText());
      }
    }
    return cluster.topology().of(Role.WORKER).stream()
        .filter(worker -> !live.contains(worker.address("rpc")))
        .toList();
  }

  /** Returns what the commands of a master and of a worker share. */
  static JavaCommand command(ClusterFolder cluster, Daemon daemon, String mainClass)
      throws IOException {
    SparkSettings.writeForDaemon(cluster, cluster.conf(daemon));
    return JavaCommand.onSpark(cluster, daemon)
        .tuned(JavaCommand.QUIET + " -XX:ActiveProcessorCount=2")
        .logging("org.apache.spark.deploy")
        .environment("SPARK_LOCAL_IP", daemon.host())
        .environment("SPARK_PUBLIC_DNS", daemon.host())
        .arguments(mainClass, "--host", daemon.host(), "--port", daemon.port("rpc"))
        .arguments("--webui-port", daemon.port("http"))
        .arguments("--properties-file", cluster.conf(daemon).resolve(SparkSettings.FILE));
  }
}
