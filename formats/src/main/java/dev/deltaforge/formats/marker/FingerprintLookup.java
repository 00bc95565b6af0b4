package dev.deltaforge.formats.marker;

import java.nio.ByteBuffer;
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

  /** A key's current record: its fingerprint, and all but the last byte of its result's hash. */
  record Kept(long firstHalf, long secondHalf, long firstOfResult, long secondOfResult) {
    public static final int BYTES = 4 * Long.BYTES;

    public static Kept readFrom(ByteBuffer in) {
      return new Kept(in.getLong(), in.getLong(), in.getLong(), in.getLong() & ~0xFFL);
    }

    public void writeTo(ByteBuffer out) {
      out.putLong(firstHalf).putLong(secondHalf).putLong(firstOfResult).putLong(secondOfResult);
    }

    public boolean hasFingerprintAt(byte[] row, int from) {
      ByteBuffer in = ByteBuffer.wrap(row);
      return in.getLong(from) == firstHalf && in.getLong(from + Long.BYTES) == secondHalf;
    }

    public boolean hasResult(byte[] hash) {
      ByteBuffer in = ByteBuffer.wrap(hash);
      return in.getLong() == firstOfResult && (in.getLong() & ~0xFFL) == secondOfResult;
    }
  }

  /**
   * Returns for each probe a current record of the version's input, or null. Such a probe has a
   * hash of its key as its first half. The record may be another key's, and then matches nothing.
   */
  default Kept[] findByKey(long version, String input, List<Probe> probes) {
    return new Kept[probes.size()];
  }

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
