/**
 * How blocks get from one stage's tasks to another's.
 *
 * <p>A task packs its blocks into <i>parcels</i>, each for one lane of one stage, and writes them
 * all to Spark's shuffle. Once the stage has ended the driver knows how much there is, and picks
 * the way: with the tasks' descriptions if it is very little, in two hops if it is many small
 * pieces, and else straight from each sender. All that one task sent to one lane goes the same way
 * and comes from one attempt. The first of two hops is made by a {@link Relay} stage, or in {@link
 * Transit} by a stage that runs anyway.
 */
package dev.deltaforge.spark.exchange;
