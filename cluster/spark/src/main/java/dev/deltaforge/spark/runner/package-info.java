/**
 * The driver's side: one long-lived Spark application for a store, in which each stage of a
 * workflow is one job. Spark schedules, retries, speculates, and remakes lost output.
 */
package dev.deltaforge.spark.runner;
