/**
 * How blocks get from one stage's tasks to another's.
 *
 * <p>A task packs its blocks into <i>bundles</i>, each for one shard of one stage. A bundle is one
 * record of a Spark shuffle. Many small bundles take two hops, so that no task fetches from every
 * sender, and all others take one. If the whole stage sent very little, the driver has copies, and
 * ships those with the next stage's tasks instead.
 *
 * <p>All that one task sent to one shard takes the same path and comes from one attempt. The first
 * of two hops is made by a {@link Relay} stage, or as an {@link InlineRelay} by a stage that runs
 * anyway.
 */
package dev.deltaforge.spark.shuffle;
