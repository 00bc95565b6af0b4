package dev.deltaforge.engine.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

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
   * Returns a line's stamp as it is stored. An upsert's also says that it came since the change.
   */
  public Stamp stampOf(Stamp sent, boolean isUpsert) {
    long mask = mask();
    long[] validators = new long[sent.validators().length + (isUpsert ? 1 : 0)];
    Arrays.setAll(
        validators,
        i -> mask ^ (i < sent.validators().length ? sent.validators()[i] : FETCHED_SINCE));
    return sent.withValidators(validators);
  }

  /** Returns whether the key's record was sent by a line that came since the change. */
  public boolean precedes(KeyOrder key) {
    return Arrays.stream(key.validators()).anyMatch(it -> it == (mask() ^ FETCHED_SINCE));
  }

  private long mask() {
    return Hashing.xxh3_64().hashLongToLong(deployment) << KIND_BITS;
  }
}
