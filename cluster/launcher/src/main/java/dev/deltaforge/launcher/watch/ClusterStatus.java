package dev.deltaforge.launcher.watch;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.launcher.description.ClusterFolder;
import java.util.List;
import java.util.Map;

/**
 * How a cluster is, as seen from one machine.
 *
 * @param problems what keeps it from being {@code healthy}
 * @param blocksShortOfReplicas what HDFS has yet to copy. The cluster works meanwhile, and so
 *     counts as healthy, but no further disk should be taken away. While HDFS counts on a DataNode
 *     that may be gone, it is all blocks, and the cluster is not healthy
 * @param processes those that run on this machine, executors included
 * @param others the daemons that are stopped, and the control daemons of other machines
 */
public record ClusterStatus(
    boolean healthy,
    List<String> problems,
    List<String> servers,
    String store,
    String spark,
    int liveDatanodes,
    int liveWorkers,
    int blocksShortOfReplicas,
    List<Entry> processes,
    List<Entry> others) {

  /**
   * One process.
   *
   * @param state such as {@code active}, {@code standby}, {@code leader} or {@code stopped}
   * @param zone null if the description has no zones
   * @param folder null, like {@code log}, for a daemon of another machine
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      String name,
      String role,
      Long pid,
      String state,
      String host,
      String zone,
      Map<String, Integer> ports,
      String folder,
      String log) {}

  public static ClusterStatus of(ClusterFolder cluster) throws InterruptedException {
    return new HealthCheck(cluster).status();
  }
}
