package dev.deltaforge.formats.json;

/**
 * The ways in which releases have made records of the same bytes. The log knows a batch only by a
 * hash of its records, so a repeat is read in each way. To change what a file gives, add one here,
 * and give new receipts another mark.
 */
public enum Reading {
  PRESENT,
  /** Release 0.1 kept no decimal's scale, and had a simpler reader of web archives. */
  FIRST_RELEASE,
  /**
   * A page without a declared encoding was UTF-8 or windows-1252. Up to here, a Parquet MAP gave a
   * record none of its fields.
   */
  WITHOUT_GUESSES,
  /**
   * A response without a body emptied its page, and Russian was often guessed to be the
   * Macintosh's. Up to here, the binaries of a Parquet struct were taken for Base64 in a map.
   */
  WITH_EMPTY_PAGES,
  /** A request counted only if it was next to its response. Such receipts have the present mark. */
  WITH_NEAREST_REQUESTS;

  /** Returns what starts a line of this reading, among those of others. It is never stored. */
  public char digit() {
    return (char) ('0' + ordinal());
  }
}
