/**
 * Where tasks run: how many lanes there are, which worker is home to each, and what each should
 * keep on its disk.
 *
 * <p>Placement decides only speed. It is a function of the workers' names, so a new leader finds
 * the caches where the old one left them.
 */
package dev.deltaforge.spark.placement;
