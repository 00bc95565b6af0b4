package dev.deltaforge.launcher;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Describes a cluster that is all on this machine, and small enough to share it. */
final class LoopbackDescription {
  private static final String HOST = "127.0.0.1";

  /** Spark repeats a slow task only on another host, so each worker has its own address. */
  private static final String WORKER_HOSTS = "127.0.1.[1-%s]";

  private static final int DEFAULT_WORKERS = 3;
  private static final int MOST_WORKERS = 250;

  /** With two lost, three are left to take a write. */
  private static final int LEAST_DATANODES = 5;

  // Here their compilers have no idle cores, and too little work comes to repay them.
  private static final String SERVER_JVM =
      "-Xmx2g -XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000"
          + " -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=200000";
  private static final String NAMENODE_JVM =
      "-Xmx1g -XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=0.1";

  private static final int LOWEST_PORT = 10_000;

  /** From here on, Linux picks ports for outgoing connections. */
  private static final int HIGHEST_PORT = 32_768;

  private static final int ATTEMPTS = 100;

  private LoopbackDescription() {}

  static Description fresh(OptionalInt wanted, OptionalInt zones) {
    int workers = wanted.orElse(DEFAULT_WORKERS);
    Description hosts = workers(workers, zones.isPresent());
    if (zones.isPresent()) {
      hosts = hosts.with(zones(zones.getAsInt()));
    }
    int ports = Math.max(workers, LEAST_DATANODES) * Topology.PORTS_A_SET;
    return Description.ofHosts(freePorts(ports), Map.of("control", HOST + "*3"))
        .with(
            Description.ofTuning(
                Map.of("spark.executor.memory", "1536m"),
                Map.of("server", SERVER_JVM, "namenode", NAMENODE_JVM)))
        .with(hosts);
  }

  static Description workers(int count, boolean hasZones) {
    Usage.require(
        count >= 1 && count <= MOST_WORKERS,
        "One machine can have 1 to %d workers.".formatted(MOST_WORKERS));
    int dataNodes = Math.max(count, LEAST_DATANODES);
    return Description.ofHosts(
        null,
        Map.of(
            "worker",
            WORKER_HOSTS.formatted(count),
            "datanode",
            hasZones ? WORKER_HOSTS.formatted(dataNodes) : HOST + "*" + dataNodes));
  }

  /** Deals out every address that a worker may get, so that the NameNodes know later ones too. */
  private static Description zones(int count) {
    Usage.require(
        count >= 1 && count <= MOST_WORKERS,
        "One machine can have 1 to %d zones.".formatted(MOST_WORKERS));
    Map<String, String> zones = new TreeMap<>();
    for (int i = 0; i < MOST_WORKERS; i++) {
      String hosts = (i < 3 ? "127.0.0." + (i + 1) + "," : "") + "127.0.1." + (i + 1);
      zones.merge("zone-" + (i % count + 1), hosts, (some, more) -> some + "," + more);
    }
    return Description.ofHosts(null, Map.of("control", "127.0.0.[1-3]"))
        .with(Description.ofZones(zones));
  }

  /** Picks at random, so that clusters that start at the same time seldom want the same. */
  private static int freePorts(int count) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST_PORT, HIGHEST_PORT - count);
      if (IntStream.range(first, first + count).allMatch(LoopbackDescription::isFree)) {
        return first;
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Found no %d free ports in a row. Nothing was started.".formatted(count));
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port)) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
