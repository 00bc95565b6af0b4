package dev.deltaforge.engine.state;

import dev.deltaforge.store.model.State;

/** Names the sets that have a meaning beyond one step. */
public final class Sets {
  private static final String INPUT = "input/";

  private Sets() {}

  /**
   * The current records of an input: partition, key, fingerprint, and then the other fields or, if
   * those are large, a {@link dev.deltaforge.store.blob.BlobPointer} to them.
   */
  public static String records(String input) {
    return INPUT + input;
  }

  /** The same without bodies: partition, key, fingerprint, a hash of what the record maps to. */
  public static String fingerprints(String input) {
    return "fingerprints/" + input;
  }

  /** Returns whether the set is kept input, from which all others can be made again. */
  public static boolean isPrecious(String set) {
    return set.startsWith(INPUT);
  }

  /** Returns how many records all inputs keep. */
  public static long recordsIn(State state) {
    return state.sets().keySet().stream()
        .filter(Sets::isPrecious)
        .mapToLong(set -> state.digest(set).rows())
        .sum();
  }
}
