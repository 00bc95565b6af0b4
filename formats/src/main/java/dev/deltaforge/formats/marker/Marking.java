package dev.deltaforge.formats.marker;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.formats.marker.FingerprintLookup.Kept;
import dev.deltaforge.formats.marker.FingerprintLookup.Probe;
import dev.deltaforge.zset.Partitions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Decides which lines of one upload become markers, and keeps their basis. Thread-safe. */
public final class Marking {
  /** Makes no markers. */
  public static final Marking NONE =
      new Marking(
          null,
          null,
          "",
          1,
          Integer.MAX_VALUE,
          () -> 0,
          basis -> {},
          () -> {},
          null,
          InputFunction.NONE);

  /** A long upload follows the newest version, since only that one keeps its fingerprints. */
  static final long BASIS_NANOS = 1_000_000_000;

  private final FingerprintLookup lookup;
  private final SeenLines seen;
  private final String input;
  private final int partitions;
  private final int leastBytes;
  private final boolean isRemote;
  private final LongSupplier head;
  private final LongConsumer lease;
  private final Runnable renewal;
  private final Hasher64 keyHash;
  private final InputFunction function;
  private long basis = -1;
  private long chosenNanos;

  /**
   * Starts on an upload.
   *
   * @param head returns the number of a published version, best the newest, or 0 for no markers
   * @param lease is told of each basis that a part has begun to use
   * @param renewal prolongs any lease that the batch has
   * @param keyHash null unless records are looked up by key, as for an input that has a function
   * @param function the one under which noise may be ignored, if it exists
   */
  Marking(
      FingerprintLookup lookup,
      SeenLines seen,
      String input,
      int partitions,
      int leastBytes,
      LongSupplier head,
      LongConsumer lease,
      Runnable renewal,
      Hasher64 keyHash,
      InputFunction function) {
    this.keyHash = keyHash;
    this.function = function;
    this.lookup = lookup;
    this.seen = seen;
    this.input = input;
    this.partitions = partitions;
    this.leastBytes = lookup == null ? leastBytes : Math.max(leastBytes, lookup.leastBytes());
    isRemote = lookup != null && lookup.isRemote();
    this.head = head;
    this.lease = lease;
    this.renewal = renewal;
  }

  public String input() {
    return input;
  }

  /** Notes that the upload goes on, so that its batch's earlier markers keep their basis. */
  public void renew() {
    renewal.run();
  }

  /**
   * Returns the lines that this process has parsed. It is null for {@link #NONE}, and on a cluster,
   * where a line seldom comes to the same process twice.
   */
  public SeenLines seen() {
    return isRemote ? null : seen;
  }

  /** Returns whether a record of this size may become a marker. */
  public boolean isWorthAsking(int recordBytes) {
    return recordBytes >= leastBytes;
  }

  /** Returns the basis for a new part, or 0 if it can have no markers. */
  public synchronized long chooseBasis() {
    if (basis < 0 || System.nanoTime() - chosenNanos > BASIS_NANOS) {
      basis = head.getAsLong();
      chosenNanos = System.nanoTime();
    }
    return basis;
  }

  /** As {@link FingerprintLookup#isRemote}. */
  public boolean isRemote() {
    return isRemote;
  }

  /** Returns the probe for a record of so many bytes, given its row of a part's index. */
  public Probe probeOf(byte[] row, int keyEnd, int recordBytes) {
    byte[] routed = Arrays.copyOfRange(row, PartLayout.HEADER - Partitions.PREFIX, keyEnd);
    Partitions.route(routed, routed.length, partitions);
    if (isByKey()) {
      long hash = keyHash.hashBytesToLong(row, PartLayout.HEADER, keyEnd - PartLayout.HEADER);
      return new Probe(Partitions.of(routed), hash, 0, recordBytes);
    }
    ByteBuffer fingerprint = ByteBuffer.wrap(row, keyEnd, PartLayout.FINGERPRINT);
    return new Probe(
        Partitions.of(routed), fingerprint.getLong(), fingerprint.getLong(), recordBytes);
  }

  /** Returns the positions of the probes whose lines may be markers with this basis. */
  public BitSet find(long version, List<Probe> probes) {
    return lookup.find(version, input, probes);
  }

  /** Returns whether probes are for {@link #findByKey}, and not for {@link #find}. */
  public boolean isByKey() {
    return keyHash != null;
  }

  /** As {@link FingerprintLookup#findByKey}. */
  public Kept[] findByKey(long version, List<Probe> probes) {
    return lookup.findByKey(version, input, probes);
  }

  /** Returns the function under which lines may become noise markers, if it exists. */
  public InputFunction function() {
    return function;
  }

  /** Notes that a part has got its first marker. */
  public void keep(long version) {
    lease.accept(version);
  }
}
