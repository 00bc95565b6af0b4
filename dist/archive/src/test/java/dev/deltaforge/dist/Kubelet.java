package dev.deltaforge.dist;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Stands in for the agent of one node. It runs each pod that the scheduler gives it as a process
 * with a loopback address of its own, and reports on it. It restarts nothing.
 */
final class Kubelet {
  private static final String NODE =
      """
      apiVersion: v1
      kind: Node
      metadata: {name: only, labels: {kubernetes.io/hostname: only}}
      status:
        capacity: {cpu: %d, memory: 64Gi, pods: 100}
        conditions: [{type: Ready, status: "True"}]
      """;
  private static final String RUNNING =
      """
      status: {phase: Running, podIP: %s}""";
  private static final String READY =
      """
      status: {conditions: [{type: Ready, status: "True"}]}""";
  private static final String ENDED =
      """
      status:
        phase: Failed
        containerStatuses: [{name: %s, state: {terminated: {exitCode: %d}}}]""";

  private final ControlPlane cluster;
  private final TeamCluster team;
  private final Image image;
  private final Path folder;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final FutureTask<Void> loop = new FutureTask<>(this::run);
  private volatile boolean isStopped;

  Kubelet(ControlPlane cluster, TeamCluster team, Image image, Path folder) {
    this.cluster = cluster;
    this.team = team;
    this.image = image;
    this.folder = folder;
  }

  static String nameOf(JsonNode pod) {
    return pod.at("/metadata/name").asText();
  }

  static String addressOf(JsonNode pod) {
    return pod.at("/status/podIP").asText();
  }

  void start(int cores) throws Exception {
    cluster.kubectl("create", "--filename=" + cluster.write(NODE.formatted(cores)));
    cluster.kubectl("taint", "node", "only", "node.kubernetes.io/not-ready-");
    new Thread(loop, "kubelet").start();
  }

  Process processOf(JsonNode pod) {
    return processes.get(nameOf(pod));
  }

  /** As {@link TeamCluster#await}, but it fails at once if this agent has. */
  void await(Callable<Boolean> condition) throws Exception {
    TeamCluster.await(() -> loop.isDone() || condition.call());
    if (loop.isDone()) {
      loop.get();
    }
  }

  void stop() throws InterruptedException, ExecutionException {
    isStopped = true;
    loop.get();
  }

  private Void run() throws Exception {
    while (!isStopped) {
      List<JsonNode> pods = cluster.pods("");
      Set<String> gone = new HashSet<>(processes.keySet());
      for (JsonNode pod : pods) {
        gone.remove(nameOf(pod));
        if (pod.get("spec").has("nodeName")) {
          tend(pod);
        }
      }
      gone.forEach(name -> processes.get(name).destroyForcibly());
      Thread.sleep(500);
    }
    return null;
  }

  private void tend(JsonNode pod) throws Exception {
    Process process = processOf(pod);
    JsonNode deadline = pod.at("/metadata/deletionTimestamp");
    if (deadline.isTextual()) {
      if (process == null || !process.isAlive()) {
        cluster.kubectl("delete", "pod", nameOf(pod), "--force", "--ignore-not-found");
      } else if (Instant.now().isAfter(Instant.parse(deadline.asText()))) {
        process.destroyForcibly();
      } else {
        process.destroy();
      }
    } else if (process == null) {
      String address = "127.0.8." + (1 + processes.size());
      ProcessBuilder command =
          new PodCommand(cluster, pod, address).prepare(image, folder.resolve(address));
      processes.put(nameOf(pod), team.start(nameOf(pod), command));
      report(pod, RUNNING.formatted(address));
    } else if (pod.at("/status/phase").asText().equals("Running")) {
      JsonNode container = pod.at("/spec/containers/0");
      if (!process.isAlive()) {
        report(pod, ENDED.formatted(container.get("name"), process.exitValue()));
      } else if (!pod.at("/status/conditions").findValuesAsText("type").contains("Ready")
          && passesProbes(container, addressOf(pod))) {
        report(pod, READY);
      }
    }
  }

  private static boolean passesProbes(JsonNode container, String address) {
    try {
      for (JsonNode probe : container.findValues("httpGet")) {
        JsonNode port = container.at("/ports/0");
        String url =
            "http://%s:%s%s"
                .formatted(address, port.get("containerPort"), probe.get("path").asText());
        var call = (HttpURLConnection) URI.create(url).toURL().openConnection();
        call.setReadTimeout(3000);
        if (!probe.get("port").equals(port.get("name")) || call.getResponseCode() != 200) {
          return false;
        }
      }
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** The pod may have been deleted meanwhile. */
  private void report(JsonNode pod, String status) throws Exception {
    Product.Outcome outcome =
        cluster.attempt(
            "kubectl", "patch", "pod", nameOf(pod), "--subresource=status", "--patch=" + status);
    if (!outcome.err().contains("NotFound")) {
      outcome.text();
    }
  }
}
