package dev.deltaforge.spark.shuffle;

import java.io.Serializable;

/** What one task put in one destination for a later stage. */
public final class Traffic implements Serializable {
  private static final long serialVersionUID = 1;

  /** How many shards it sent to. */
  final int shards;

  final long bytes;

  /** A copy of all its bundles, in frames, or null if they are too big for the driver. */
  final byte[] bundles;

  Traffic(int shards, long bytes, byte[] bundles) {
    this.shards = shards;
    this.bytes = bytes;
    this.bundles = bundles;
  }
}
