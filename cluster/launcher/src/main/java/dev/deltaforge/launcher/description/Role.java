package dev.deltaforge.launcher.description;

import java.util.List;
import java.util.Locale;

/** The kinds of daemon. Their order fixes their ports, so it must never change. */
public enum Role {
  ZOOKEEPER("client", "quorum", "election"),
  JOURNAL("rpc", "http"),
  NAMENODE("rpc", "http", "service"),
  /** Watches the NameNode beside it, and represents it in the election. */
  FAILOVER("rpc"),
  DATANODE("rpc", "http", "data"),
  MASTER("rpc", "http"),
  WORKER("rpc", "http", "executor"),
  SERVER("http", "driver", "blocks"),
  /** Takes uploads and small runs on a worker's machine. */
  INGEST("http", "tasks");

  /**
   * The last port of a role is spare, for an executor or a driver that starts while the one before
   * it still holds the usual port.
   */
  static final int PORTS_EACH = 4;

  private final List<String> ports;

  Role(String... ports) {
    this.ports = List.of(ports);
  }

  /** Returns where its ports start in a set. Two executors need the master's spare ports too. */
  int firstPort() {
    if (this == INGEST) {
      // A larger set would move the ports of clusters that exist, so it takes one that is unused.
      return FAILOVER.firstPort() + 1;
    }
    return (1 + ordinal()) * PORTS_EACH - (this == WORKER ? 2 : 0);
  }

  List<String> ports() {
    return ports;
  }

  boolean isOfHdfs() {
    return this == JOURNAL || this == NAMENODE || this == FAILOVER || this == DATANODE;
  }

  /** Returns whether the daemon keeps anything that must outlast it. */
  boolean isDurable() {
    return this == ZOOKEEPER || this == JOURNAL || this == NAMENODE || this == DATANODE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
