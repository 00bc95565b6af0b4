package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * What one task sent.
 *
 * @param twoHops which of its destinations take two hops
 */
public record Sent(List<Traffic> destinations, BitSet twoHops) implements Serializable {}
