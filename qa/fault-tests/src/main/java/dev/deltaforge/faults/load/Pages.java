package dev.deltaforge.faults.load;

import java.util.List;

/** The sizes of the pages that a load writes. */
public enum Pages {
  /** A few hundred bytes each, so all stay inline in the store. */
  SMALL,

  /**
   * A third are small, and a third have 3 KB. Those go to blob files, and the first crawl has
   * enough of them to train a dictionary. The rest have 12 KB that most changes leave alone, so
   * those changes are kept as differences.
   */
  MIXED,

  /**
   * Small ones with a new token at each fetch, which the job is told to ignore. The checker accepts
   * any such token in the kept input.
   */
  NOISY;

  /** Returns the options with which the job is deployed. */
  public List<String> options() {
    return this == NOISY ? List.of("--param=noise=ignore") : List.of();
  }
}
