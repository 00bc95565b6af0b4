package dev.deltaforge.launcher.daemon;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.settings.HadoopSettings;
import dev.deltaforge.launcher.settings.SparkSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How clients reach a cluster. */
public final class ClientAccess {
  private ClientAccess() {}

  public static List<String> servers(ClusterFolder cluster) {
    String scheme = usesTls(cluster) ? "https://" : "http://";
    return cluster.topology().of(Role.SERVER).stream()
        .map(server -> scheme + server.address("http"))
        .toList();
  }

  /** Returns the variables with which commands on {@code host} reach the servers and the store. */
  public static Map<String, String> operatorEnvironment(ClusterFolder cluster, String host)
      throws IOException {
    Topology topology = cluster.topology();
    Path conf = writeOperatorSettings(cluster, host);
    // Saved variables outlive a loss of power, and no daemon's start writes these files again.
    for (String file : List.of("core-site.xml", "hdfs-site.xml", SparkSettings.FILE, ".")) {
      DiskFiles.sync(conf.resolve(file));
    }
    Map<String, String> variables = new LinkedHashMap<>();
    variables.put("DELTAFORGE_SERVERS", String.join(",", servers(cluster)));
    variables.put("DELTAFORGE_STORE", topology.storeUrl());
    variables.put("DELTAFORGE_SPARK", topology.sparkUrl());
    variables.put("HADOOP_CONF_DIR", conf.toString());
    variables.put("SPARK_CONF_DIR", conf.toString());
    // These executors run the bundled Spark, so a driver must not take another that the shell
    // names.
    variables.put("SPARK_HOME", "");
    variables.putAll(tokens(cluster));
    if (!topology.isOnLoopback()) {
      variables.put("DELTAFORGE_TOKEN", token(cluster, "ADMIN"));
    }
    return variables;
  }

  /** Writes the settings that {@link #operatorEnvironment} names, and returns their folder. */
  public static Path writeOperatorSettings(ClusterFolder cluster, String host) throws IOException {
    Path conf = cluster.folder().resolve("scratch/operator/conf");
    HadoopSettings.writeForServer(cluster, conf);
    SparkSettings.writeForOperator(cluster, conf, host);
    return conf;
  }

  /** Returns the servers' tokens by the names of their variables. Loopback needs none. */
  static Map<String, String> tokens(ClusterFolder cluster) {
    Map<String, String> tokens = new LinkedHashMap<>();
    if (!cluster.topology().isOnLoopback()) {
      for (String right : List.of("READ", "WRITE", "ADMIN")) {
        tokens.put("DELTAFORGE_" + right + "_TOKEN", token(cluster, right));
      }
    }
    return tokens;
  }

  static String token(ClusterFolder cluster, String right) {
    return cluster.secret().password("token " + right);
  }

  static boolean usesTls(ClusterFolder cluster) {
    return cluster.description().serveOptions().stream().anyMatch(word -> word.startsWith("--tls"));
  }
}
