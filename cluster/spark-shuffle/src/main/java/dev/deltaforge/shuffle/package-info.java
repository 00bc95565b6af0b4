/**
 * An optional shuffle for Spark 4.3 that survives missing links and lost workers. Spark loads it
 * through {@code spark.shuffle.manager}, {@code spark.shuffle.sort.io.plugin.class} and {@code
 * spark.plugins}. It decides only how long a fault delays a run, and never what the run computes.
 */
package dev.deltaforge.shuffle;
