package dev.deltaforge.formats.marker;

import java.util.BitSet;
import java.util.List;

/** Says which of some records a version has. Thread-safe. */
public interface FingerprintLookup {
  /**
   * One record that is asked about. Its fingerprint covers its key.
   *
   * @param bytes its size, which tells what an answer is worth
   */
  record Probe(int partition, long firstHalf, long secondHalf, int bytes) {}

  /** Returns the positions of the probes that surely are current records of the version's input. */
  BitSet find(long version, String input, List<Probe> probes);

  /** Returns whether a call waits for other processes, and so should ask about many records. */
  default boolean isRemote() {
    return false;
  }

  /** Returns the size below which no record would be looked up. */
  default int leastBytes() {
    return 0;
  }
}
