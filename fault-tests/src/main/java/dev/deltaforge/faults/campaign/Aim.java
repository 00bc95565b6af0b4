package dev.deltaforge.faults.campaign;

import dev.deltaforge.faults.product.Daemon;

/** A kind of daemon. */
public enum Aim {
  LEADING_SERVER("server", true),
  OTHER_SERVER("server", false),
  ACTIVE_NAMENODE("namenode", true),
  STANDBY_NAMENODE("namenode", false),
  FAILOVER_CONTROLLER("failover", null),
  JOURNAL("journal", null),
  LEADING_ZOOKEEPER("zookeeper", true),
  OTHER_ZOOKEEPER("zookeeper", false),
  DATANODE("datanode", null),
  ACTIVE_MASTER("master", true),
  WORKER("worker", null),
  EXECUTOR("executor", null);

  private final String role;
  private final Boolean inCharge;

  Aim(String role, Boolean inCharge) {
    this.role = role;
    this.inCharge = inCharge;
  }

  boolean isSingle() {
    return Boolean.TRUE.equals(inCharge) || this == STANDBY_NAMENODE;
  }

  boolean hasRoleOf(Aim other) {
    return role.equals(other.role);
  }

  boolean fits(Daemon daemon) {
    return daemon.role().equals(role) && (inCharge == null || inCharge == daemon.isInCharge());
  }
}
