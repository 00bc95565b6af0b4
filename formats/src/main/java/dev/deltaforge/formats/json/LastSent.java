package dev.deltaforge.formats.json;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.deltaforge.engine.batch.Fingerprints;
import dev.deltaforge.engine.batch.StandIn;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.LongStream;

/**
 * The hashes of a line that was noise, as a salvage passes them on with the record that stands in
 * for it. They are the last field of that record's JSON line: {@code "HASHES#SEAL"}.
 *
 * <p>The seal hashes all that precedes it with the store's secret. So the field is ignored like any
 * other in an edited line, in a producer's, and in another store.
 *
 * @param sent as in {@link StandIn}
 * @param fields as in {@link StandIn}
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record LastSent(long sent, long[] fields) {
  /** The field's name. */
  public static final String FIELD = "_deltaforge_sent";

  private static final HexFormat HEX = HexFormat.of();
  private static final int DIGITS = 2 * Long.BYTES;
  private static final String END = "\"}";
  private static final int SEAL_LENGTH = 1 + 2 * FINGERPRINT + END.length();

  /** Returns a JSON object, which must have a field already, with this one at its end. */
  public byte[] addTo(byte[] object, Fingerprints secret) {
    StringBuilder field = new StringBuilder(",\"" + FIELD + "\":\"" + HEX.toHexDigits(sent));
    LongStream.of(fields).mapToObj(HEX::toHexDigits).forEach(field::append);
    int open = object.length - 1;
    int sealStart = open + field.length();
    byte[] line = Arrays.copyOf(object, sealStart + SEAL_LENGTH);
    System.arraycopy(field.toString().getBytes(US_ASCII), 0, line, open, field.length());
    System.arraycopy(sealOf(line, 0, sealStart, secret), 0, line, sealStart, SEAL_LENGTH);
    return line;
  }

  /** Returns what {@link #addTo} has added to a line, or null. */
  static LastSent in(byte[] line, int start, int end, Fingerprints secret) {
    int sealStart = end - SEAL_LENGTH;
    if (sealStart <= start || line[sealStart] != '#') {
      return null;
    }
    int from = sealStart;
    while (from > start && HexFormat.isHexDigit(line[from - 1])) {
      from--;
    }
    if (sealStart - from < DIGITS
        || !Arrays.equals(
            line, sealStart, end, sealOf(line, start, sealStart, secret), 0, SEAL_LENGTH)) {
      return null;
    }
    String digits = new String(line, from, sealStart - from, US_ASCII);
    long[] all = new long[digits.length() / DIGITS];
    Arrays.setAll(all, i -> HexFormat.fromHexDigitsToLong(digits, i * DIGITS, (i + 1) * DIGITS));
    return new LastSent(all[0], Arrays.copyOfRange(all, 1, all.length));
  }

  /** It is the half of the hash that no fingerprint shows. */
  private static byte[] sealOf(byte[] line, int from, int to, Fingerprints secret) {
    byte[] hash = secret.add(line, from, to).finish();
    return ("#" + HEX.formatHex(hash, FINGERPRINT, 2 * FINGERPRINT) + END).getBytes(US_ASCII);
  }
}
