/** What a process needs of its machine: a scratch folder, and threads. */
package dev.deltaforge.spark.host;
