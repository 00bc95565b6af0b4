/**
 * What a cluster adds to one machine: a runner on Spark, a cache on each local disk, and storage on
 * HDFS. Nothing imports this module; it is found through {@link java.util.ServiceLoader}.
 */
package dev.deltaforge.spark;
