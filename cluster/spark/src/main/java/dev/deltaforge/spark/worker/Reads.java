package dev.deltaforge.spark.worker;

/** Where tasks read the store's files from. */
public enum Reads {
  CACHED,
  /** From the store itself, so that damage there shows. */
  ORIGINALS
}
