package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes all attempts of a task lay out their output alike: the first to propose which destinations
 * take two hops decides for them all.
 *
 * <p>Attempts send equivalent rows, but perhaps not the same bytes, so near a threshold they could
 * choose differently. If one replaced the other between the two hops, a shard would get that task's
 * rows twice, or not at all. Thread-safe.
 */
public final class HopChoices {
  /** Is answered with the destinations that take two hops. */
  public record Proposal(long stage, int shard, BitSet twoHops) implements Serializable {}

  private final Map<Long, Map<Integer, BitSet>> byStage = new ConcurrentHashMap<>();

  /** Call it before the stage's first task starts. */
  public void open(long stage) {
    byStage.put(stage, new ConcurrentHashMap<>());
  }

  /** Call it once nobody will read that stage's output. */
  public void close(long stage) {
    byStage.remove(stage);
  }

  public BitSet decide(Proposal proposal) {
    return byStage
        .getOrDefault(proposal.stage(), new HashMap<>())
        .computeIfAbsent(proposal.shard(), first -> proposal.twoHops());
  }
}
