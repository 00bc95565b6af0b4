package dev.deltaforge.spark.worker;

/** Where tasks read the store's files from. */
public enum Reads {
  CACHED,

  /** As {@link #CACHED}, and the files that a task writes are discarded. */
  CACHED_WITHOUT_WRITES,
  /** From the store itself, so that damage there shows. */
  ORIGINALS
}
