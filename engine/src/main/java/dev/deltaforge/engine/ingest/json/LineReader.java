package dev.deltaforge.engine.ingest.json;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.BodyEncoder;
import dev.deltaforge.engine.schema.InputSchema;

/** Reads JSON Lines from an array, as upserts and deletes of one input. For one thread. */
public final class LineReader {
  /** How many bytes, of any value, the array must have after the last line's line feed. */
  public static final int PADDING = Long.BYTES;

  /** Room for a text of 64 MiB and a key of 1 MiB, even if every byte of them takes two. */
  static final int LARGEST_RECORD = 132 << 20;

  private final Scanner in;
  private final int end;
  private final ObjectEncoder object;
  private final String markerName;
  private final byte[] deleteMarker;
  private final KeyScales keyScales;
  private final BodyEncoder bodies;
  private final Shape rest;
  private final int keyFields;
  private final int fields;
  private ObjectEncoder.Flag delete;
  private int line;
  private int start;

  /** Reads the first {@code length} bytes, the last of which is a line feed. */
  public LineReader(Input<?> input, InputSchema schema, byte[] bytes, int length) {
    this(input.deleteMarker(), new BodyEncoder(schema), bytes, length);
  }

  /** Reads accepted upserts again, with an encoder that many short-lived readers share. */
  public static LineReader ofUpserts(BodyEncoder bodies, byte[] bytes, int length) {
    return new LineReader(null, bodies, bytes, length);
  }

  private LineReader(String markerName, BodyEncoder bodies, byte[] bytes, int length) {
    Shape.Struct shape = bodies.schema().current();
    this.bodies = bodies;
    in = new Scanner(bytes);
    end = length;
    object = new ObjectEncoder(shape);
    this.markerName = markerName;
    deleteMarker = markerName == null ? null : ObjectEncoder.encoded(markerName);
    keyFields = bodies.schema().keyFields();
    fields = shape.fields().size();
    keyScales = new KeyScales(shape, bodies.schema().key());
    rest = new Shape.Struct(shape.fields().subList(keyFields, fields));
  }

  /** Reads the next line that is not blank, and returns whether there is one. */
  public boolean next() {
    while (in.position < end) {
      line++;
      start = in.position;
      if (in.take('\n')) {
        continue;
      }
      if (in.peek() != '{') {
        in.skipValue();
        throw new BadLineException("is not a JSON object");
      }
      delete = object.read(in, deleteMarker);
      if (!in.take('\n')) {
        throw in.expected("the end of the line");
      }
      return true;
    }
    return false;
  }

  /** Returns how many lines it has begun to read, blank ones included. */
  public int line() {
    return line;
  }

  /** Returns where the line starts in the array. */
  public int start() {
    return start;
  }

  /** Returns the line's length without its line feed. */
  public int length() {
    return in.position - 1 - start;
  }

  /**
   * Returns whether the line is a delete, or throws if its marker is no boolean. {@link #next} does
   * not check that, since it also reads the lines that release 0.1 accepted with such a marker.
   */
  public boolean isDelete() {
    if (delete == ObjectEncoder.Flag.NOT_A_BOOLEAN) {
      throw new MisfitException("is not true or false").within(markerName);
    }
    return delete == ObjectEncoder.Flag.TRUE;
  }

  /** Appends the line's key fields, as {@link KeyScales} stores them. */
  public void writeKey(RowWriter out) {
    int keyStart = out.length();
    object.write(0, keyFields, out);
    keyScales.drop(out, keyStart);
  }

  /** Appends the other fields of an upsert as they are stored, and then any scales of its key. */
  public void writeRest(RowWriter out) {
    int restStart = out.length();
    object.write(keyFields, fields, out);
    bodies.encode(out, restStart);
    keyScales.appendExact(object, keyFields, out);
  }

  /** Appends the other fields of an upsert as release 0.1 did, which kept no decimal's scale. */
  public void writeRestWithoutScales(RowWriter out) {
    int restStart = out.length();
    object.write(keyFields, fields, out);
    if (Scales.occurIn(rest)) {
      Scales.drop(rest, out, restStart);
    }
  }

  static BadLineException tooLarge() {
    return new BadLineException("holds a record of over " + (LARGEST_RECORD >> 20) + " MiB");
  }
}
