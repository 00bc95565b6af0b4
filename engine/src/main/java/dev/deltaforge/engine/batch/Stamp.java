package dev.deltaforge.engine.batch;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.text.ScalarText;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;

/**
 * What a line says about itself besides its record: its order value, and its validators. Either may
 * be missing. Each key keeps the stamp of the line that won.
 *
 * <p>Values compare only if they are of one field, and are both times or both numbers. The time of
 * a web archive's record belongs to no field, and compares with any time.
 *
 * <p>A validator is an opaque hash, like an ETag, by which a {@linkplain PartLayout.Kind#TOUCH
 * touch} names the record that it confirms.
 *
 * <p>A stamp is stored as a hash of the field's name (4 bytes), the nanoseconds or the kind of
 * value (4), the seconds or the number (8), and the validators (8 each). Part of the store's
 * format.
 */
public final class Stamp implements Serializable {
  private static final long serialVersionUID = 1;
  private static final int NUMBER = -1;
  private static final int NO_VALUE = -2;
  private static final int ANY_FIELD = 0;

  /** How many bytes a stamp without validators takes. */
  public static final int VALUE_BYTES = 16;

  private static final long[] NO_VALIDATORS = {};

  /** The stamp of a line without a value or a validator. */
  public static final Stamp NONE = new Stamp(ANY_FIELD, NO_VALUE, 0, NO_VALIDATORS);

  /** A time that is further ahead than this would freeze its key. */
  public static final Duration MOST_AHEAD = Duration.ofDays(1);

  /** The field in which a line of any input may give a web archive's date, as an export does. */
  public static final String ARCHIVE_DATE = "_deltaforge_fetched";

  /** The field in which an exported delete says that its value is a snapshot's date. */
  public static final String BY_SNAPSHOT = "_deltaforge_snapshot";

  private final int field;
  private final int nanos;
  private final long whole;
  private final long[] validators;

  /** What a value is. */
  public enum Kind {
    TIME,
    NUMBER;

    public Kind other() {
      return this == TIME ? NUMBER : TIME;
    }
  }

  private Stamp(int field, int nanos, long whole, long[] validators) {
    this.field = field;
    this.nanos = nanos;
    this.whole = whole;
    this.validators = validators;
  }

  /** Returns the stamp of a time that a format gives by itself, in no field. */
  public static Stamp ofTime(Instant time) {
    return new Stamp(ANY_FIELD, time.getNano(), time.getEpochSecond(), NO_VALIDATORS);
  }

  public static Stamp ofTime(String field, Instant time) {
    return new Stamp(field.hashCode(), time.getNano(), time.getEpochSecond(), NO_VALIDATORS);
  }

  public static Stamp ofNumber(String field, long number) {
    return new Stamp(field.hashCode(), NUMBER, number, NO_VALIDATORS);
  }

  /** Returns the stamp of a time or a whole number, or {@link #NONE} for any other text. */
  public static Stamp parse(String field, String text) {
    try {
      if (text.indexOf(':') >= 0) {
        return ofTime(field, ScalarText.instantOf(text));
      }
      // pandas writes 7.0 for a whole number in a column that has nulls.
      int end = text.length() - (text.endsWith(".0") ? 2 : 0);
      return ofNumber(field, Long.parseLong(text, 0, end, 10));
    } catch (DateTimeException | NumberFormatException e) {
      return NONE;
    }
  }

  /** Returns the value that a record of this shape holds in a field, or {@link #NONE}. */
  public static Stamp heldBy(Shape.Struct shape, RowReader record, String field) {
    int index = shape.names().indexOf(field);
    shape.first(index).skip(record);
    return valueOf(field, shape.fields().get(index).shape(), record);
  }

  private static Stamp valueOf(String field, Shape shape, RowReader in) {
    if (shape instanceof Shape.Reversed reversed) {
      in.invert();
      return valueOf(field, reversed.value(), in);
    } else if (shape instanceof Shape.Maybe maybe) {
      return in.readBoolean() ? valueOf(field, maybe.value(), in) : NONE;
    }
    return shape instanceof Shape.Scalar scalar ? parse(field, ScalarText.read(scalar, in)) : NONE;
  }

  /** Reads what {@link #appendTo} wrote. */
  public static Stamp read(byte[] row, int from, int to) {
    ByteBuffer in = ByteBuffer.wrap(row);
    int count = (to - from - VALUE_BYTES) / Long.BYTES;
    long[] validators = count == 0 ? NO_VALIDATORS : new long[count];
    for (int i = 0; i < count; i++) {
      validators[i] = in.getLong(from + VALUE_BYTES + i * Long.BYTES);
    }
    return new Stamp(
        in.getInt(from),
        in.getInt(from + Integer.BYTES),
        in.getLong(from + Long.BYTES),
        validators);
  }

  public void appendTo(RowWriter row) {
    row.writeFixed(field, Integer.BYTES);
    row.writeFixed(nanos, Integer.BYTES);
    row.writeFixed(whole, Long.BYTES);
    for (long validator : validators) {
      row.writeFixed(validator, Long.BYTES);
    }
  }

  /** Returns the same value with these validators, whose array it takes over. */
  public Stamp withValidators(long... others) {
    return new Stamp(field, nanos, whole, others);
  }

  public boolean isEmpty() {
    return !hasValue() && validators.length == 0;
  }

  public boolean hasValue() {
    return nanos != NO_VALUE;
  }

  /** Returns whether it has a value that may stand in this field. */
  public boolean hasValueOf(String name) {
    return hasValue() && (field == ANY_FIELD || field == name.hashCode());
  }

  /** Returns whether its value is the date of a web archive's record. */
  public boolean isArchiveDate() {
    return hasValue() && field == ANY_FIELD;
  }

  /** Returns the kind of its value, which it must have. */
  public Kind kind() {
    return isTime() ? Kind.TIME : Kind.NUMBER;
  }

  public boolean isTime() {
    return nanos >= 0;
  }

  /** Returns the value, which must be a time. */
  public Instant time() {
    return Instant.ofEpochSecond(whole, nanos);
  }

  /** Returns the value, which must be a number. */
  public long number() {
    return whole;
  }

  /** Returns whether both have values that compare, and this one's is the lesser. */
  public boolean isOlderThan(Stamp other) {
    return hasValue()
        && other.hasValue()
        && isTime() == other.isTime()
        && (field == other.field || field == ANY_FIELD || other.field == ANY_FIELD)
        && (whole != other.whole ? whole < other.whole : nanos < other.nanos);
  }

  /** The caller must not change the array. */
  public long[] validators() {
    return validators;
  }

  @Override
  public boolean equals(Object object) {
    return object instanceof Stamp other
        && whole == other.whole
        && nanos == other.nanos
        && field == other.field
        && Arrays.equals(validators, other.validators);
  }

  @Override
  public int hashCode() {
    return Objects.hash(field, nanos, whole, Arrays.hashCode(validators));
  }

  /** Returns the value as a person would write it. */
  @Override
  public String toString() {
    return isTime() ? time().toString() : hasValue() ? Long.toString(whole) : "no value";
  }
}
