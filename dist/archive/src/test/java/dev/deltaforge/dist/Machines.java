package dev.deltaforge.dist;

import static dev.deltaforge.dist.Product.await;
import static dev.deltaforge.dist.Product.system;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The machines of the cluster that {@code conf} describes, each a loopback address and a node. */
final class Machines {
  final Path conf;
  private final Path folder;
  private final Product product;
  private final Map<String, Process> nodes = new TreeMap<>();

  Machines(Path folder, Product product) {
    this.folder = folder;
    this.product = product;
    conf = folder.resolve("conf");
  }

  void start(Product release, List<String> hosts, String... options) throws Exception {
    for (String host : hosts) {
      ProcessBuilder node =
          release.command(
              "node", conf.resolve("cluster.toml"), "--host", host, "--dir", home(host));
      node.command().addAll(List.of(options));
      var log = ProcessBuilder.Redirect.appendTo(folder.resolve(host + ".log").toFile());
      nodes.put(host, node.redirectErrorStream(true).redirectOutput(log).start());
    }
  }

  void stop(List<String> hosts) throws Exception {
    hosts.forEach(host -> nodes.get(host).destroy());
    for (String host : hosts) {
      nodes.remove(host).waitFor();
    }
  }

  void stopAll() throws Exception {
    List<String> all = List.copyOf(nodes.keySet());
    signal("CONT", all);
    stop(all);
  }

  /** Kills every process of these machines, and empties their disks. */
  void lose(List<String> hosts) throws Exception {
    List<Long> pids = signal("KILL", hosts);
    for (long pid : pids) {
      Product.kill(pid);
    }
    for (String host : hosts) {
      nodes.remove(host).waitFor();
      system("rm", "-r", home(host));
    }
  }

  /** Signals every process of these machines at once, and returns their ids. */
  List<Long> signal(String name, List<String> hosts) throws Exception {
    List<Long> pids =
        hosts.stream()
            .map(host -> nodes.get(host).toHandle())
            .flatMap(node -> Stream.concat(Stream.of(node), node.descendants()))
            .map(ProcessHandle::pid)
            .toList();
    List<String> kill = new ArrayList<>(List.of("kill", "-" + name));
    pids.forEach(pid -> kill.add(pid.toString()));
    // One of them may just have ended.
    Product.outcomeOf(new ProcessBuilder(kill), folder);
    return pids;
  }

  /** Edits the description, which all machines share. */
  void describe(String regex, String replacement) throws Exception {
    Path file = conf.resolve("cluster.toml");
    Files.writeString(file, Files.readString(file).replaceFirst(regex, replacement));
  }

  ClusterStatus status() throws Exception {
    return new ClusterStatus(product.run("cluster", "status", conf).json());
  }

  void awaitHealth() throws Exception {
    await(
        () -> {
          ClusterStatus now = status();
          return now.healthy() && now.json().get("blocks_short_of_replicas").asInt() == 0;
        });
  }

  JsonNode activeNameNode() throws Exception {
    return status()
        .json()
        .get("others")
        .valueStream()
        .filter(it -> it.get("role").asText().equals("namenode"))
        .filter(it -> it.get("state").asText().equals("active"))
        .findAny()
        .orElseThrow();
  }

  Path home(String host) {
    return folder.resolve(host);
  }
}
