/**
 * What a cluster adds to one machine: a runner on Spark, and a cache on each local disk. Nothing
 * imports this module; it is found through {@link java.util.ServiceLoader}.
 */
package dev.deltaforge.spark;
