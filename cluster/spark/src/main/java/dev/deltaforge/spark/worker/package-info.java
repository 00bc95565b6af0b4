/**
 * What runs in an executor: its lasting resources, its maintenance, and one attempt of an engine's
 * task.
 */
package dev.deltaforge.spark.worker;
