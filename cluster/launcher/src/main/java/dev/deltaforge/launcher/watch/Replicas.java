package dev.deltaforge.launcher.watch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.process.Probe;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * What is known of HDFS's replicas now. A NameNode goes on counting those of a DataNode for a
 * minute after it has gone, also when another has taken its name. So each DataNode that it counts
 * is asked.
 *
 * @param dataNodes how many answered, and have told the NameNode what their disks hold
 * @param hasDoubt whether the NameNode counts replicas on any other
 * @param shortBlocks how many blocks lack a replica. Where there is doubt, any of them may
 * @param undrained the hosts of the retired DataNodes whose replicas it still needs
 */
record Replicas(int dataNodes, boolean hasDoubt, int shortBlocks, List<String> undrained) {
  static final Replicas UNKNOWN = new Replicas(0, false, 0, List.of());
  private static final int STALE_SECONDS = 3;
  private static final int MOST_THREADS = 128;

  static Replicas of(Daemon activeNameNode, List<Daemon> retired)
      throws IOException, InterruptedException {
    ObjectNode live =
        Probe.parse(Probe.attribute(activeNameNode, "NameNode", "NameNodeInfo", "LiveNodes"))
            .deepCopy();
    int listed = live.size();
    List<String> undrained = new ArrayList<>();
    int silent = 0;
    for (Daemon leaving : retired) {
      JsonNode node = live.remove(leaving.address("data"));
      if (node != null && !node.path("adminState").asText().equals("Decommissioned")) {
        undrained.add(leaving.host());
      } else if (node != null && node.path("lastContact").asInt() >= STALE_SECONDS) {
        silent++;
      }
    }
    int there = countThere(live);
    // The list has one entry for each name, so only the count shows a namesake. And a node that is
    // too silent to be live stays stale until the NameNode has given up its replicas.
    boolean hasDoubt =
        Math.max(live.size(), number(activeNameNode, "NumLiveDataNodes") - (listed - live.size()))
                > there
            || number(activeNameNode, "NumStaleDataNodes") > silent;
    int shortBlocks =
        hasDoubt
            ? number(activeNameNode, "BlocksTotal")
            : number(activeNameNode, "LowRedundancyBlocks")
                + number(activeNameNode, "PendingReplicationBlocks");
    return new Replicas(there, hasDoubt, shortBlocks, undrained);
  }

  private static int number(Daemon nameNode, String name) throws IOException {
    return Probe.attribute(nameNode, "NameNode", "FSNamesystemState", name).asInt();
  }

  private static int countThere(JsonNode live) throws InterruptedException {
    List<Callable<Boolean>> questions =
        live.properties().stream().map(node -> (Callable<Boolean>) () -> isThere(node)).toList();
    ExecutorService threads = Executors.newFixedThreadPool(MOST_THREADS);
    try {
      int there = 0;
      for (Future<Boolean> answer : threads.invokeAll(questions)) {
        there += answer.get() ? 1 : 0;
      }
      return there;
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    } finally {
      threads.shutdownNow();
    }
  }

  /** Until a DataNode has sent its block report, the NameNode assumes the disk that it last had. */
  private static boolean isThere(Map.Entry<String, JsonNode> node) {
    String name = node.getKey();
    String host = name.substring(0, name.lastIndexOf(':'));
    String http = node.getValue().path("infoAddr").asText();
    int port = Integer.parseInt(http.substring(http.lastIndexOf(':') + 1));
    try {
      JsonNode links =
          Probe.parse(
              Probe.attribute(host, port, "DataNode", "DataNodeInfo", "BPServiceActorInfo"));
      long nameNodes =
          links.findValuesAsText("ActorState").stream().filter("RUNNING"::equals).count();
      JsonNode reports =
          Probe.attribute(host, port, "DataNode", "DataNodeActivity-*", "BlockReportsNumOps");
      // Until it has registered there, the active NameNode's entry is that of its predecessor.
      boolean knowsActive = links.findValuesAsText("NamenodeHaState").contains("active");
      return knowsActive && nameNodes > 0 && reports.asLong() >= nameNodes;
    } catch (IOException e) {
      return false;
    }
  }
}
