package dev.deltaforge.store;

import dev.deltaforge.errors.Usage;

/**
 * How much this process lets wait, and takes on at once. The processes of one store may differ in
 * all of these.
 *
 * @param backlog with so many batches pending, no further batch with lines is accepted
 * @param runBatches the most batches that a version adds, unless a later one must correct them
 * @param runBytesPerCore the most bytes of records that one core gets in a run, or in a slice of
 *     one
 * @param listedBatches a version that adds more batches names their range, and not their ids
 * @param manifestItems the most segments, blob files and notes in one manifest
 * @param parts as {@code backlog}, for the pending batches' parts. A run takes half as many
 */
public record Limits(
    long backlog,
    long runBatches,
    long runBytesPerCore,
    long listedBatches,
    long manifestItems,
    long parts) {
  /** A run that fails goes on to all pending batches, and then needs about 1.7 KB for each. */
  private static final int HEAP_PER_BATCH = 2500;

  private static final long HEAP_AT_REST = 64 << 20;
  private static final long LEAST_BACKLOG = 1000;

  /** By default, a folder on HDFS holds little more than so many uploads. */
  private static final long MOST_BACKLOG = 1_000_000;

  /** Returns the limits that suit the heap, but for those that system properties set. */
  public static Limits ofThisProcess() {
    // Setting deltaforge.backlog: the most pending batches. By default one for each 2.5 KB of heap
    // beyond 64 MiB, from 1,000 to a million.
    // Setting deltaforge.run-batches: the most batches in one version. By default half of the
    // backlog.
    // Setting deltaforge.run-bytes-per-core: the most bytes of records for each core in one run or
    // slice. By default 16 GiB.
    // Setting deltaforge.listed-batches: a version with more batches names their range, and not
    // their ids. By default 1,000.
    // Setting deltaforge.manifest-items: the most items in a manifest. By default 4,096.
    long fitting = (Runtime.getRuntime().maxMemory() - HEAP_AT_REST) / HEAP_PER_BATCH;
    long backlog = setting("backlog", Math.max(LEAST_BACKLOG, Math.min(MOST_BACKLOG, fitting)));
    long runBatches = setting("run-batches", backlog - backlog / 2);
    return new Limits(
        backlog,
        runBatches,
        setting("run-bytes-per-core", 16L << 30),
        setting("listed-batches", 1000),
        setting("manifest-items", 4096),
        Math.max(Math.max(LEAST_BACKLOG, fitting), Math.max(backlog, 2 * runBatches)));
  }

  /** Returns the most bytes of records in a run on so many cores. */
  public long runBytes(int cores) {
    return (long) ((double) runBytesPerCore * cores);
  }

  private static long setting(String name, long otherwise) {
    String text = System.getProperty("deltaforge." + name, Long.toString(otherwise));
    Usage.require(
        text.matches("[1-9][0-9]{0,17}"),
        "-Ddeltaforge.%s must be a whole number above 0, not '%s'.".formatted(name, text));
    return Long.parseLong(text);
  }
}
