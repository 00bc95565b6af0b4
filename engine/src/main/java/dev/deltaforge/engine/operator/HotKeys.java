package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.sorted.Partitions;
import java.util.Arrays;

/**
 * Tells one sender which keys' rows are to be spread: those that are spread already, and those that
 * the sender finds so frequent that they would overload one lane.
 */
public final class HotKeys {

  /** Any key is spread whose rows, at this size each, would fill the memory of a task. */
  private static final long ROW_BYTES = 256;

  /**
   * Other lanes are taken to have as many rows of a key only if these came from so many records, or
   * keys of the sender's. What one of them makes, no other lane has.
   */
  private static final int FEWEST_SOURCES = 4;

  private final long[] spread;
  private final Step step;
  private final double leastShare;
  private final int partitions;
  private final long fewestRows;
  private final long fewestRowsALane;
  private long rows;

  // Each cell holds the key that leads there, and by how many rows it leads all its rivals.
  private final long[] leaders;
  private final int[] leads;
  private final byte[] sources;
  private final long[] lastSources;

  /** Takes the sorted hashes of the keys that are spread already. */
  public HotKeys(long[] spread, Step step, int mostSurvivors) {
    this.spread = spread;
    this.step = step;
    int lanes = step.assignment().lanes().count();
    this.partitions = step.assignment().lanes().partitions();
    this.fewestRows = fewestRows(step, mostSurvivors);
    this.fewestRowsALane = fewestRows / lanes;
    this.leastShare = step.thresholds().skew().toleratedSkew() / lanes;
    int cells = step.thresholds().skew().sketchCells();
    this.leaders = new long[cells];
    this.leads = new int[cells];
    this.sources = new byte[cells];
    this.lastSources = new long[cells];
  }

  /** Returns how many rows, over all lanes, make a key worth spreading. */
  public static long fewestRows(Step step, int mostSurvivors) {
    Thresholds.Skew skew = step.thresholds().skew();
    long survivors = (long) step.assignment().lanes().partitions() * mostSurvivors;
    return Math.min(
        Math.max(skew.hotRows(), skew.leastShrinkage() * survivors),
        step.memoryBytes() / ROW_BYTES);
  }

  /**
   * Counts one more row, whose key ends there, and routes it home. Returns whether it is to be
   * spread instead.
   */
  public boolean route(RowWriter row, int keyEnd) {
    long hash = Partitions.hash(row.bytes(), keyEnd);
    Partitions.place(row.bytes(), hash, partitions);
    return countsAsHot(hash) || Arrays.binarySearch(spread, hash) >= 0;
  }

  private boolean countsAsHot(long hash) {
    int cell = (int) hash & leaders.length - 1;
    rows++;
    if (leaders[cell] != hash) {
      if (--leads[cell] >= 0) {
        return false;
      }
      leaders[cell] = hash;
      leads[cell] = 0;
      sources[cell] = 0;
    }
    if (sources[cell] < FEWEST_SOURCES
        && (sources[cell] == 0 || lastSources[cell] != step.source())) {
      sources[cell]++;
      lastSources[cell] = step.source();
    }
    long lead = ++leads[cell];
    return lead >= (sources[cell] < FEWEST_SOURCES ? fewestRows : fewestRowsALane)
        && lead >= leastShare * rows;
  }
}
