package dev.deltaforge.engine.batch;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Says that a kept record stands in for a line that was taken for noise. Each is known by the first
 * half of its fingerprint. It is stored before the validators of a {@link Stamp}, after a constant.
 * Part of the store's format.
 */
public record StandIn(long kept, long sent) {
  static final StandIn NONE = new StandIn(0, 0);

  private static final long MARK = 0x5374616E64496E00L;
  private static final int LONGS = 3;

  static StandIn in(Stamp stored) {
    long[] all = stored.validators();
    return all.length >= LONGS && all[0] == MARK ? new StandIn(all[1], all[2]) : NONE;
  }

  /** Returns the stamp as it is stored. */
  public Stamp addTo(Stamp stamp) {
    return kept == sent
        ? stamp
        : stamp.withValidators(
            LongStream.concat(LongStream.of(MARK, kept, sent), LongStream.of(stamp.validators()))
                .toArray());
  }

  /** Undoes {@link #addTo}. */
  Stamp removeFrom(Stamp stored) {
    long[] all = stored.validators();
    return kept == sent
        ? stored
        : stored.withValidators(Arrays.copyOfRange(all, LONGS, all.length));
  }
}
