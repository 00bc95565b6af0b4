package dev.deltaforge.spark.shuffle;

import java.io.Serializable;

/** What one task put in one destination for a later stage: for how many shards, and how much. */
public record Traffic(int shards, long bytes) implements Serializable {}
