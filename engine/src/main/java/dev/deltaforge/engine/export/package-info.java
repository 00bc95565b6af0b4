/**
 * Writes the tables of one version as files that other programs read: JSON Lines or Parquet.
 *
 * <p>A table is cut by partition into shards, which tasks write side by side, so no table passes
 * through one heap. A table's folder appears whole or not at all, and only once the digests of its
 * shards add up to its own.
 */
package dev.deltaforge.engine.export;
