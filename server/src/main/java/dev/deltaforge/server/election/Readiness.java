package dev.deltaforge.server.election;

/** How well a follower could take over, from the best to the worst. */
public enum Readiness {
  /** It has executors of its own, and has warmed them as far as it can. */
  WARM,
  WARMING,
  COLD,
  /** It has just lost the lead, or no executor came when it asked. */
  DOUBTFUL
}
