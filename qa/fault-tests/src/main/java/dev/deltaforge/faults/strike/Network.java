package dev.deltaforge.faults.strike;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.oracle.Json;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Shell;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Comes between some daemons and all others, on the loopback device of a private namespace.
 *
 * <p>A packet is from the victims if its socket is in their cgroup, and to them if it goes to an
 * address that they listen on or have sent from. Clients still reach every server, so one that is
 * cut off has the chance to tell them something stale.
 */
public final class Network {
  private static final Pattern SOCKET =
      Pattern.compile(
          "^\\S+ +\\d+ +\\d+ +\\S*?(127[.\\d]+)?]?:(\\d+) .*pid=(\\d+),", Pattern.MULTILINE);
  private static final String RULES =
      """
      table ip %1$s {
        set theirs { type ipv4_addr . inet_service; flags dynamic; elements = { %2$s } }
        chain sent {
          type filter hook output priority 0
          tcp sport { %3$s } accept
          tcp dport { %3$s } accept
          meta cgroup %4$d add @theirs { ip saddr . tcp sport }
          meta cgroup %4$d ip daddr . tcp dport @theirs accept
          meta cgroup %4$d %5$s
          ip daddr . tcp dport @theirs %6$s
        }
      }""";
  private static final String DROP = "counter drop";
  private static final String LOSE = "numgen random mod 100 < 15 counter drop";
  private static final String QUEUE = "counter meta priority set 1:2 accept";

  private final Path cgroups;
  private final String clientPorts;
  private int lastId;

  /** What becomes of the packets that the victims send, and of those sent to them. */
  public enum Harm {
    PARTITION(DROP, DROP),
    CANNOT_SEND(DROP, "accept"),
    CANNOT_RECEIVE("accept", DROP),
    LOSS(LOSE, LOSE),
    /** Packets wait in the queue of a link of 1 Mbit/s. */
    DELAY(QUEUE, QUEUE);

    private final String outward;
    private final String inward;

    Harm(String outward, String inward) {
      this.outward = outward;
      this.inward = inward;
    }
  }

  public Network(Path folder, List<String> servers) {
    requireOwnNamespace();
    clientPorts =
        servers.stream().map(url -> "" + URI.create(url).getPort()).collect(joining(", "));
    cgroups = folder.resolve("cgroups");
    Shell.run("mount", "--mkdir", "-t", "cgroup", "-o", "net_cls", "none", cgroups);
    Shell.run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb");
    addQueue("1:2", "1mbit");
    addQueue("1:3", "8mbit");
    for (String way : List.of("1:4", "1:5")) {
      addQueue(way, "1gbit");
      Shell.run(
          "sh",
          "-c",
          "tc qdisc add dev lo parent $0 tbf rate 256kbit burst 16k latency 200ms",
          way);
    }
  }

  public static void requireOwnNamespace() {
    if (Shell.run("ip", "-o", "link", "show", "up").lines().count() != 1) {
      throw new IllegalStateException(
          "Network faults need a namespace of their own: use qa/fault-tests/isolated.");
    }
  }

  public Cure harm(Harm harm, List<Daemon> victims) {
    return harm(victims, clientPorts, harm.outward, harm.inward);
  }

  /** Leaves the victims 256 kbit/s each way, also toward the servers. It needs a small MTU. */
  public Cure throttle(List<Daemon> victims) {
    String queue = "counter meta priority set %s accept";
    return harm(victims, "1", queue.formatted("1:4"), queue.formatted("1:5"));
  }

  private Cure harm(List<Daemon> victims, String sparedPorts, String outward, String inward) {
    List<Long> pids = Signals.processesOf(victims).stream().map(ProcessHandle::pid).toList();
    String name = freshName();
    int id = nextId();
    Path cgroup = cgroup(id);
    move(pids, cgroup);
    String addresses = String.join(", ", addressesOf(pids, Shell.run("ss", "-Htanp")));
    load(RULES.formatted(name, addresses, sparedPorts, id, outward, inward));
    return () -> {
      long packets = packetsCounted(name);
      Shell.run("nft", "delete", "table", "ip", name);
      dissolve(cgroup);
      Missed.unless(packets > 0, "no packet came by");
    };
  }

  /** Returns a way to damage single links. */
  public Links links() {
    return new Links(this);
  }

  int nextId() {
    return ++lastId;
  }

  /** Makes a cgroup whose sockets a rule can match by {@code id}. */
  Path cgroup(int id) {
    Path cgroup = cgroups.resolve(freshName());
    Shell.run("sh", "-c", "mkdir $0 && echo $1 > $0/net_cls.classid", cgroup, id);
    return cgroup;
  }

  static String freshName() {
    return "fault_" + UUID.randomUUID().toString().substring(0, 8);
  }

  static void move(List<Long> pids, Path cgroup) {
    pids.forEach(
        pid -> Shell.attempt(Map.of(), "sh", "-c", "echo $1 > $0/cgroup.procs", cgroup, pid));
  }

  static void dissolve(Path cgroup) {
    Shell.run(
        "sh",
        "-c",
        "until rmdir $0; do for p in $(cat $0/cgroup.procs); do echo $p > $0/../cgroup.procs; done; done",
        cgroup);
  }

  static void load(String rules) {
    Shell.run("sh", "-c", "echo \"$0\" | nft -f -", rules);
  }

  static long packetsCounted(String table) {
    return Json.parse(Shell.run("nft", "-j", "list", "table", "ip", table))
        .findValues("packets")
        .stream()
        .mapToLong(JsonNode::asLong)
        .sum();
  }

  /** Returns the addresses of these processes in the output of {@code ss}, and never none. */
  static List<String> addressesOf(List<Long> pids, String sockets) {
    List<String> addresses = new ArrayList<>(List.of("127.0.0.1 . 1"));
    for (Matcher socket = SOCKET.matcher(sockets); socket.find(); ) {
      if (pids.contains(Long.valueOf(socket.group(3)))) {
        String host = socket.group(1) == null ? "127.0.0.1" : socket.group(1);
        addresses.add(host + " . " + socket.group(2));
      }
    }
    return addresses;
  }

  private static void addQueue(String id, String rate) {
    Shell.run(
        "tc", "class", "add", "dev", "lo", "parent", "1:", "classid", id, "htb", "rate", rate);
  }
}
