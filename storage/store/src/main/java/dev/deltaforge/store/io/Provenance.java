package dev.deltaforge.store.io;

/** What the marks in a folder show about its files. */
public sealed interface Provenance {
  Provenance ORIGINAL = new Original();
  Provenance TOUCHED = new Touched();

  /** They are the files that were marked, or have no mark. */
  record Original() implements Provenance {}

  /** They lie where they were marked, and probably only their owner or permissions have changed. */
  record Touched() implements Provenance {}

  /**
   * They are a copy.
   *
   * @param trace is the same for all who look at this copy, and differs for any other copy
   */
  record Copied(String trace) implements Provenance {}
}
