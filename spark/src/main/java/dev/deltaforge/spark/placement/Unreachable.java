package dev.deltaforge.spark.placement;

/** A task could not fetch from a peer. It is not known yet which of the two is at fault. */
public final class Unreachable extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String peer;

  public Unreachable(String peer, Throwable cause) {
    super("Cannot fetch from executor %s: %s".formatted(peer, cause));
    this.peer = peer;
  }

  String peer() {
    return peer;
  }
}
