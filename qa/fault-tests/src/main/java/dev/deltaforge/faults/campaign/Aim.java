package dev.deltaforge.faults.campaign;

import dev.deltaforge.faults.product.Daemon;

/** A kind of daemon. */
public enum Aim {
  LEADING_SERVER("server", Rank.IN_CHARGE),
  OTHER_SERVER("server", Rank.OTHER),
  ACTIVE_NAMENODE("namenode", Rank.IN_CHARGE),
  STANDBY_NAMENODE("namenode", Rank.OTHER),
  FAILOVER_CONTROLLER("failover", Rank.ANY),
  JOURNAL("journal", Rank.ANY),
  LEADING_ZOOKEEPER("zookeeper", Rank.IN_CHARGE),
  OTHER_ZOOKEEPER("zookeeper", Rank.OTHER),
  DATANODE("datanode", Rank.ANY),
  ACTIVE_MASTER("master", Rank.IN_CHARGE),
  WORKER("worker", Rank.ANY),
  EXECUTOR("executor", Rank.ANY),

  INGEST("ingest", Rank.ANY);

  private enum Rank {
    IN_CHARGE,
    OTHER,
    ANY
  }

  private final String role;
  private final Rank rank;

  Aim(String role, Rank rank) {
    this.role = role;
    this.rank = rank;
  }

  boolean isExecutor() {
    return this == EXECUTOR;
  }

  boolean isSingle() {
    return rank == Rank.IN_CHARGE || this == STANDBY_NAMENODE;
  }

  boolean hasRoleOf(Aim other) {
    return role.equals(other.role);
  }

  boolean fits(Daemon daemon) {
    return daemon.role().equals(role)
        && (rank == Rank.ANY || rank == (daemon.isInCharge() ? Rank.IN_CHARGE : Rank.OTHER));
  }
}
