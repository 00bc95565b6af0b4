package dev.deltaforge.engine.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Drops an input's validators when a deployment changes its function, without a pass over them. A
 * validator may name a fetch that was taken for noise, and a revisit of that fetch would confirm
 * the earlier page for ever. So from then on validators are stored under a mask, and match none
 * from before, whatever a rollback restores. Part of the store's format.
 *
 * @param deployment as {@code InputFunction#since}
 */
public record FunctionChange(long deployment) {
  /** A validator's lowest bits tell its kind, and no archive has this one. */
  private static final int KIND_BITS = 16;

  private static final long FETCHED_SINCE = 24;

  /**
   * Returns a line's stamp as it is stored. An upsert's also has a mark that it came since the
   * change. While another function waits, a fetch is stored for both, and a revisit is for the live
   * one alone.
   */
  public Stamp stampOf(Stamp sent, PartLayout.Kind kind, FunctionChange waiting) {
    if (KeyOrder.isSnapshotDate(sent)) {
      return sent;
    }
    boolean isUpsert = kind == PartLayout.Kind.UPSERT;
    LongStream live = masked(sent, isUpsert);
    return sent.withValidators(
        (equals(waiting) || kind == PartLayout.Kind.TOUCH
                ? live
                : LongStream.concat(live, waiting.masked(sent, isUpsert)))
            .toArray());
  }

  private LongStream masked(Stamp sent, boolean isUpsert) {
    long mask = mask();
    LongStream mark =
        isUpsert && deployment > 0 ? LongStream.of(FETCHED_SINCE) : LongStream.empty();
    return LongStream.concat(LongStream.of(sent.validators()), mark).map(it -> it ^ mask);
  }

  /** Returns whether a line's validator is only the mark of some change. */
  static boolean isMark(long validator) {
    return (validator & ((1 << KIND_BITS) - 1)) == FETCHED_SINCE;
  }

  static boolean areOnlyMarks(long[] validators) {
    return validators.length == 0 || LongStream.of(validators).allMatch(FunctionChange::isMark);
  }

  /** Returns whether the key's record was sent by a line that came since the change. */
  public boolean precedes(KeyOrder key) {
    return Arrays.stream(key.validators()).anyMatch(it -> it == (mask() ^ FETCHED_SINCE));
  }

  private long mask() {
    return deployment == 0 ? 0 : Hashing.xxh3_64().hashLongToLong(deployment) << KIND_BITS;
  }
}
