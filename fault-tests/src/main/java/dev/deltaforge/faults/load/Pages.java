package dev.deltaforge.faults.load;

/** The sizes of the pages that a load writes. */
public enum Pages {
  /** A few hundred bytes each, so all stay inline in the store. */
  SMALL,

  /**
   * Half are small, and half have 3 KB. Those go to blob files, and the first crawl has enough of
   * them to train a dictionary.
   */
  MIXED
}
