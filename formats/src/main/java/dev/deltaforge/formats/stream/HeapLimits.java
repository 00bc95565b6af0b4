package dev.deltaforge.formats.stream;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/**
 * The largest things that a process takes in. Only one of a kind is in memory at a time, and all
 * its copies on the way to the store must fit the heap.
 */
public record HeapLimits(long heapBytes) {
  /** Room for 65 MiB of text in which every byte is escaped as six. */
  public static final int LONGEST_LINE = 400 << 20;

  /** What five copies of the largest record take. */
  private static final long LARGEST_COPIES = 660 << 20;

  public static HeapLimits ofThisProcess() {
    return new HeapLimits(Runtime.getRuntime().maxMemory());
  }

  /** Returns whether a refusal says that a process with a larger heap might take the batch. */
  public static boolean areTheCauseOf(DeltaForgeException refusal) {
    return refusal.getMessage().contains("a larger heap");
  }

  int longestLine() {
    return (int)
        Math.min(LONGEST_LINE, Math.max(heapBytes / 8, heapBytes / 4 * 3 - LARGEST_COPIES));
  }

  /** Returns from what size on a record is encoded only in the turn of a very long line. */
  public long largeRecord() {
    return Math.max(FieldChunker.LARGE_RECORD, heapBytes / 256);
  }

  /** Returns from what size on the copies of a record leave no room for large Parquet pages. */
  long hugeRecord() {
    return heapBytes / 24;
  }

  /** Returns how large a record may be once it is encoded, which may be far more than its line. */
  public long largestRecord() {
    // Its last few bytes must not refuse a line that is short enough.
    return longestLine() + 4096L;
  }

  /**
   * Returns how many small objects the checks may make of one record. Unlike text, they never
   * shrink.
   */
  public long mostObjects() {
    return heapBytes / 64;
  }

  /** Returns how far back a zstd stream may refer. That memory lies outside the heap. */
  long zstdWindow() {
    return Math.max(128 << 20, heapBytes / 3);
  }

  /** Throws unless a page of a web archive may have so many bytes. */
  public void checkPage(long bytes) {
    check(bytes, heapBytes / 12, "a page of a web archive");
  }

  /** Throws unless the footer and the pages that are read together may take so many bytes. */
  public void checkParquetPages(long bytes) {
    check(bytes, heapBytes / 5 * 2, "the pages of a Parquet file");
  }

  /** Throws unless a row, as objects and as JSON, may take so many bytes. */
  public void checkRow(long bytes, String format) {
    check(bytes, Math.min(heapBytes / 4, 4L * LONGEST_LINE), "a row of a " + format + " file");
  }

  private void check(long bytes, long most, String what) {
    if (bytes > most) {
      throw new BatchRefusedException(
          ErrorCode.BAD_INPUT,
          """
          Cannot accept the batch: %s would take over %d MiB of memory, which is too much for a heap \
          of %d MiB. None of the batch was accepted. Unless the file is corrupt, make that smaller, \
          or give the process a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g."""
              .formatted(what, most >> 20, heapBytes >> 20));
    }
  }
}
