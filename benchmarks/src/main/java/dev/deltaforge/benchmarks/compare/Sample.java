package dev.deltaforge.benchmarks.compare;

import dev.deltaforge.benchmarks.meter.Cost;

/**
 * One measurement.
 *
 * @param load the line of the report that it belongs to
 * @param keptBytes on disk afterwards
 * @param clientCoreS of the client, if that was a process of its own; not a part of {@code cost}
 */
record Sample(String load, Cost cost, long keptBytes, double clientCoreS) {}
