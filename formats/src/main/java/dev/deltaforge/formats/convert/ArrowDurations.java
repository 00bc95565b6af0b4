package dev.deltaforge.formats.convert;

import dev.deltaforge.api.codec.Shape;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;

/**
 * Refuses a duration that is not in microseconds. Parquet has no such type, so Arrow's writers save
 * a bare count and note its unit in the footer. pandas picks that unit anew for each file.
 */
final class ArrowDurations {
  /** A corrupt schema can name one field many times over. */
  private int fieldsLeft;

  private ArrowDurations(int mostFields) {
    fieldsLeft = mostFields;
  }

  /** Checks the columns that fill {@code wanted}, given the keys and values of a footer. */
  static void check(Map<String, String> footer, Shape.Struct wanted) throws IOException {
    String noted = footer.get("ARROW:schema");
    if (noted == null) {
      return;
    }
    ByteBuffer message = Base64.getMimeDecoder().decode(StandardCharsets.US_ASCII.encode(noted));
    // Its length comes first, and since Arrow 0.15 a marker before that.
    message.position(message.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
    ArrowDurations durations = new ArrowDurations(message.limit());
    for (int i = 0; i < schema.fieldsLength(); i++) {
      durations.checkMember(schema.fields(i), wanted, "");
    }
  }

  private void checkMember(Field member, Shape.Struct record, String above) throws IOException {
    count();
    for (Shape.Field declared : record.fields()) {
      if (declared.name().equalsIgnoreCase(member.name())) {
        checkValue(member, declared.shape().plain(), above + member.name());
      }
    }
  }

  private void checkValue(Field field, Shape wanted, String column) throws IOException {
    count();
    if (field.typeType() == Type.Duration) {
      short unit = ((Duration) field.type(new Duration())).unit();
      if (unit != TimeUnit.MICROSECOND) {
        throw new IOException(
            """
            its column '%s' is a duration in %sS, which a number cannot tell. Write it in \
            microseconds, as with pandas' dt.as_unit("us"), or as an integer"""
                .formatted(column, TimeUnit.name(unit)));
      }
    }
    for (int i = 0; i < field.childrenLength(); i++) {
      if (field.typeType() == Type.Struct_ && wanted instanceof Shape.Struct record) {
        checkMember(field.children(i), record, column + ".");
      } else {
        // A map's parts have any names, so all below it count as read.
        boolean isList = wanted instanceof Shape.Many || wanted instanceof Shape.SetOf;
        checkValue(field.children(i), isList ? ParquetValues.elementOf(wanted) : null, column);
      }
    }
  }

  private void count() throws IOException {
    if (--fieldsLeft < 0) {
      throw new IOException("it is corrupt: its Arrow schema has no end");
    }
  }
}
