package dev.deltaforge.benchmarks.cluster;

import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Network;
import dev.deltaforge.faults.strike.Signals;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What strikes a tick. The leader is also Spark's driver, and a worker includes its executors. */
enum Failure {
  LEADER_KILLED,
  LEADER_FROZEN,
  /** From all other daemons. Its HTTP port stays open. */
  LEADER_CUT_OFF,
  WORKER_KILLED,
  WORKER_FROZEN,
  DATANODE_FROZEN,
  NAMENODE_FROZEN;

  /** Returns the daemon in charge, or for a role without one, another daemon in each trial. */
  Daemon victim(List<Daemon> daemons, int trial) {
    String role =
        switch (this) {
          case LEADER_KILLED, LEADER_FROZEN, LEADER_CUT_OFF -> "server";
          case WORKER_KILLED, WORKER_FROZEN -> "worker";
          case DATANODE_FROZEN -> "datanode";
          case NAMENODE_FROZEN -> "namenode";
        };
    List<Daemon> all = daemons.stream().filter(daemon -> daemon.role().equals(role)).toList();
    return all.stream().filter(Daemon::isInCharge).findFirst().orElse(all.get(trial % all.size()));
  }

  /** Only {@link #LEADER_CUT_OFF} needs the network. */
  Cure strike(Daemon victim, Optional<Network> network) {
    return switch (this) {
      case LEADER_KILLED, WORKER_KILLED -> Signals.kill(List.of(victim));
      case LEADER_CUT_OFF -> network.orElseThrow().harm(Network.Harm.PARTITION, List.of(victim));
      default -> Signals.freeze(List.of(victim));
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
