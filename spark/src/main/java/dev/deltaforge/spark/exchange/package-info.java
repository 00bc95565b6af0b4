/**
 * How blocks get from one stage's tasks to another's.
 *
 * <p>A task packs its blocks into <i>parcels</i>, each for one lane of one stage, and writes them
 * all to Spark's shuffle: for two hops if they are many small pieces, and else for one. If the
 * whole stage sent very little, the driver has copies, and hands those over with the next tasks
 * instead. All that one task sent to one lane goes the same way and comes from one attempt. The
 * first of two hops is made by a {@link Relay} stage, or in {@link Transit} by a stage that runs
 * anyway.
 */
package dev.deltaforge.spark.exchange;
