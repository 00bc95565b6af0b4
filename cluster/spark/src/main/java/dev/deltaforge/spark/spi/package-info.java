/**
 * What optional modules implement, and all that they may know of the runner. They are found by
 * {@link java.util.ServiceLoader}, and only they may use Spark's private types.
 */
package dev.deltaforge.spark.spi;
