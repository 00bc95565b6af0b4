/**
 * The connections of resident workers, and how a small run's blocks travel over them.
 *
 * <p>All that one attempt sends to one shard of one stage is a {@link Piece}. An attempt that ends
 * pushes its pieces towards the workers that are expected to need them, and keeps a copy. A push
 * only saves time: the driver tells each task which pieces are its input, and has the copy sent of
 * any that did not arrive.
 */
package dev.deltaforge.spark.exchange;
