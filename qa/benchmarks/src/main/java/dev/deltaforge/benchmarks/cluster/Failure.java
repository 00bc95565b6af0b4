package dev.deltaforge.benchmarks.cluster;

import java.util.Locale;

/** What strikes a tick. A worker or a leader is struck with all the daemons of its machine. */
enum Failure {
  WORKER_KILLED,
  WORKER_FROZEN,
  LEADER_KILLED,
  LEADER_FROZEN,
  /** From all other daemons. Its HTTP port stays open. */
  LEADER_CUT_OFF,
  NAMENODE_FROZEN,
  /** A worker's writes stall for two seconds at a time. */
  SLOW_DISK,
  /** A worker's link has 256 kbit/s each way. */
  SLOW_LINK,
  /** Its machines fall silent, and come back with empty disks. */
  ZONE_LOST;

  /** Returns whether the machine works on, so that the fault can last for several ticks. */
  boolean isSlowness() {
    return this == SLOW_DISK || this == SLOW_LINK;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
