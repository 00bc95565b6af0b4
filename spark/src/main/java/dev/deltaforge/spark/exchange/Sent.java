package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * What one task sent.
 *
 * @param twoHops which of its trays take two hops, unless they go through the driver
 */
public record Sent(List<Traffic> trays, BitSet twoHops) implements Serializable {}
