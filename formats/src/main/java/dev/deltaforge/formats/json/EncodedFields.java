package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.RowWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The fields of a converted line that came with their declared types, and so need not be text. They
 * lie between the line's JSON object, which has the other fields, and its line feed.
 *
 * <p>The first byte counts them. Each has its number in the record (1 byte), its length (3 bytes)
 * and its value as the record's codec writes it. These bytes never leave the process.
 */
public final class EncodedFields {
  private static final VarHandle HEADERS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int LENGTH_BITS = 24;

  private final RowWriter bytes = new RowWriter();
  private int start;

  /** Starts on a line. */
  public void clear() {
    bytes.truncate(0).writeByte(0);
  }

  /** Returns where to append the next field's value, which must be shorter than 16 MiB. */
  public RowWriter begin() {
    bytes.writeFixed(0, Integer.BYTES);
    start = bytes.length();
    return bytes;
  }

  /** Ends that value, and says which field it fills. */
  public void end(int field) {
    HEADERS.set(
        bytes.bytes(), start - Integer.BYTES, field << LENGTH_BITS | bytes.length() - start);
    bytes.bytes()[0]++;
  }

  /** Returns what goes into the line. */
  public RowWriter bytes() {
    return bytes;
  }

  /** Adds the fields that come next to the object that has just been read. */
  static void read(JsonScanner in, ObjectEncoder object) {
    for (int left = in.bytes()[in.position++] & 0xFF; left > 0; left--) {
      int header = (int) HEADERS.get(in.bytes(), in.position);
      int length = header & (1 << LENGTH_BITS) - 1;
      in.position += Integer.BYTES + length;
      object.fill(header >>> LENGTH_BITS, in.bytes(), in.position - length, in.position);
      in.encoded += length;
      in.objects++;
    }
    in.charge(0);
  }
}
