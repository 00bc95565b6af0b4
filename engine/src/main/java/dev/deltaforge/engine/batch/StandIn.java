package dev.deltaforge.engine.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * Says that a kept record stands in for another: for a line that was taken for noise, or for that
 * line without the fields of a job that waited. Each is known by the first half of its fingerprint.
 * It is stored before the validators of a {@link Stamp}, after a constant. Part of the store's
 * format.
 *
 * @param live the line that was sent, in the fields of the job that was live then
 * @param liveFields a hash of those fields, or 0 if it has no others
 * @param fields the {@link FieldHashes} of a line that was noise, or none
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record StandIn(long kept, long sent, long live, int liveFields, long... fields) {
  static final StandIn NONE = new StandIn(0, 0, 0, 0);

  /** Is followed by the first two components. */
  private static final long SHORT = 0x5374616E64496E00L;

  /** Is followed by the first three, a long of the fourth and the number of fields, and those. */
  private static final long LONG = SHORT + 1;

  private static final int SHORT_LENGTH = 3;
  private static final int FIRST_FIELD = 5;

  /** That of a touch says only which fields the live job had as it came. */
  public static StandIn ofTouch(int liveFields) {
    return new StandIn(0, 0, 0, liveFields);
  }

  /** Returns a stored stamp as its line gave it. */
  public static Stamp removedFrom(Stamp stored) {
    return in(stored).removeFrom(stored);
  }

  /** Returns that of a stored stamp, if the record with this fingerprint stands in for noise. */
  public static Optional<StandIn> forNoiseIn(Stamp stored, byte[] row, int fingerprintStart) {
    long record = ByteBuffer.wrap(row).getLong(fingerprintStart);
    return Optional.of(in(stored)).filter(it -> it.isNoise() && it.kept == record);
  }

  static StandIn in(Stamp stored) {
    long[] all = stored.validators();
    if (all.length >= FIRST_FIELD && all[0] == LONG) {
      long[] fields = Arrays.copyOfRange(all, FIRST_FIELD, FIRST_FIELD + (int) all[4]);
      return new StandIn(all[1], all[2], all[3], (int) (all[4] >> Integer.SIZE), fields);
    }
    return all.length >= SHORT_LENGTH && all[0] == SHORT
        ? new StandIn(all[1], all[2], all[2], 0)
        : NONE;
  }

  boolean isNoise() {
    return kept != sent;
  }

  /** Returns the stamp as it is stored. */
  public Stamp addTo(Stamp stamp) {
    if (length() == 0) {
      return stamp;
    }
    long[] all = new long[length() + stamp.validators().length];
    all[0] = length() == SHORT_LENGTH ? SHORT : LONG;
    all[1] = kept;
    all[2] = sent;
    if (all[0] == LONG) {
      all[3] = live;
      all[4] = (long) liveFields << Integer.SIZE | fields.length;
      System.arraycopy(fields, 0, all, FIRST_FIELD, fields.length);
    }
    System.arraycopy(stamp.validators(), 0, all, length(), stamp.validators().length);
    return stamp.withValidators(all);
  }

  /** Undoes {@link #addTo}. */
  Stamp removeFrom(Stamp stored) {
    long[] all = stored.validators();
    return length() == 0
        ? stored
        : stored.withValidators(Arrays.copyOfRange(all, length(), all.length));
  }

  private int length() {
    if (live != sent || liveFields != 0 || fields.length > 0) {
      return FIRST_FIELD + fields.length;
    }
    return isNoise() ? SHORT_LENGTH : 0;
  }
}
