/**
 * Where tasks run: how many shards there are, which worker each prefers, and what each worker
 * should cache on its disk.
 *
 * <p>Placement decides only speed. It is a function of the workers' names, so a new leader finds
 * the caches where the old one left them.
 */
package dev.deltaforge.spark.placement;
