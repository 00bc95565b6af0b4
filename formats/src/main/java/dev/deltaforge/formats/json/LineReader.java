package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.Fingerprints;
import dev.deltaforge.engine.batch.OriginalFormat;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.engine.schema.InputSchema;
import java.util.function.Consumer;

/** Reads JSON Lines from an array, as upserts and deletes of one input. For one thread. */
public final class LineReader extends RecordReader {
  /** How many bytes, of any value, the array must have after the last line's line feed. */
  public static final int PADDING = OriginalFormat.PADDING;

  private static final String BYTE_ORDER_MARK = "\357\273\277";

  private final JsonScanner in;
  private final int end;
  private final byte[] bytes;
  private int start;
  private LineReader again;
  private boolean hasEncodedFields;

  /** Reads the first {@code length} bytes, the last of which is a line feed. */
  public LineReader(Input<?> input, InputSchema schema, byte[] bytes, int length) {
    this(input.deleteMarker(), new BodyEncoder(schema), bytes, length);
    in.strictness = LineValidation.of(input);
    object.readFor(input.shape());
    input.orderField().ifPresent(object::orderBy);
  }

  /** Returns one for {@link #readAgain}, with an encoder that many short-lived readers share. */
  public static LineReader ofUpserts(BodyEncoder bodies, byte[] bytes, int length) {
    return new LineReader(null, bodies, bytes, length);
  }

  private LineReader(String markerName, BodyEncoder bodies, byte[] bytes, int length) {
    super(markerName, bodies);
    in = new JsonScanner(bytes);
    this.bytes = bytes;
    end = length;
  }

  /** Says whether each line has {@link EncodedFields}. */
  public LineReader withEncodedFields(boolean has) {
    hasEncodedFields = has;
    return this;
  }

  @Override
  public void readAsWritten(boolean matchesAnyCase) {
    in.matchesAnyCase = matchesAnyCase;
  }

  /** Has it report the names that it ignores for their case, in words that follow a file's name. */
  public void warnTo(Consumer<String> warnings) {
    in.warnings = warnings;
  }

  /** Returns whether an input's JSON Lines may spell names in any letter case. */
  public static boolean matchesAnyCase(Input<?> input) {
    return !LineValidation.isMarked(input, CaseSensitive.class);
  }

  /** Has it skip the long strings that the recognizer knows, and returns that of each line. */
  public LongString skipKnownStrings(LongString.Recognizer recognizer) {
    in.longString = new LongString(recognizer);
    object.skipKnownStrings(bodies.schema().keyFields(), bodies.schema().current(), in);
    return in.longString;
  }

  /** Appends an upsert's fields but for its long string, or throws as {@link #writeRest} would. */
  public void writeBesideLongString(RowWriter out) {
    object.writeBeside(in.longString, out);
  }

  /** As {@link #writeRest}, for an upsert that it has read before, and that starts here. */
  public void writeRestAgain(int lineStart, RowWriter out) {
    if (again == null) {
      again = ofUpserts(bodies, bytes, end).withEncodedFields(hasEncodedFields);
    }
    again.readAgain(lineStart, rules());
    again.writeRest(out);
  }

  /** Reads the accepted upsert that starts here, by the {@link PartLayout} rules that it had. */
  public void readAgain(int lineStart, int rules) {
    in.matchesAnyCase = rules >= PartLayout.MATCHES_ANY_CASE;
    in.position = lineStart;
    next();
  }

  /** Returns the {@link PartLayout} rules by which the line must be read again. */
  public int rules() {
    return in.matchesAnyCase ? PartLayout.MATCHES_ANY_CASE : PartLayout.KEEPS_SCALES;
  }

  @Override
  public void readAsAccepted() {
    in.strictness = LineValidation.ACCEPTED;
  }

  @Override
  public void chargeTo(RecordMemory memory) {
    in.memory = memory;
  }

  /** Release 0.1 took a line with any other marker for an upsert. */
  @Override
  public boolean isDelete() {
    return in.strictness == LineValidation.ACCEPTED
        ? object.flag() == ObjectEncoder.Flag.TRUE
        : super.isDelete();
  }

  @Override
  public Stamp stamp() {
    try {
      return object.stamp();
    } catch (TypeMismatchException e) {
      if (in.strictness != LineValidation.ACCEPTED) {
        throw e;
      }
      // The line was accepted before its input was ordered by this field.
      return Stamp.NONE;
    }
  }

  @Override
  public boolean next() {
    while (in.position < end) {
      line++;
      start = in.position;
      if (in.take('\n')) {
        continue;
      }
      if (in.peek() != '{') {
        if (in.isAt(BYTE_ORDER_MARK)) {
          // Files that were joined have one at any line. The line starts again after it.
          in.position += BYTE_ORDER_MARK.length();
          line--;
          continue;
        }
        in.skipValue();
        throw new BadLineException("is not a JSON object");
      }
      in.encoded = 0;
      in.objects = 0;
      if (in.longString != null) {
        in.longString.forget();
      }
      object.read(in);
      if (hasEncodedFields) {
        EncodedFields.read(in, object);
      }
      if (!in.take('\n')) {
        throw in.expected(
            bytes[in.position - 1] == '\r'
                ? "a line feed after the carriage return"
                : "the end of the line");
      }
      return true;
    }
    return false;
  }

  /** Returns what a salvage has added to the line, or null. */
  public LastSent lastSent(Fingerprints secret) {
    return LastSent.in(bytes, start, start + length(), secret);
  }

  /** Returns where the line starts in the array. */
  public int start() {
    return start;
  }

  /** Returns the line's length without its line feed. */
  public int length() {
    return in.position - 1 - start;
  }
}
