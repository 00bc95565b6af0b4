package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.Shape.Scalar;
import dev.deltaforge.api.codec.Utf8Validator;
import dev.deltaforge.formats.json.EncodedFields;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * A flat column that has its field's own type, so that its values go from their pages straight into
 * {@link EncodedFields}. It converts nothing and refuses nothing: a value that may not fit, such as
 * a null or bad UTF-8, is written as JSON, whose reader has the rules.
 */
final class ParquetColumn {
  private static final int USUAL_PRECISION = 38;

  /** Beyond this, values go with the JSON, whose buffer does not outlast the row. */
  static final int MOST_ENCODED_BYTES = 256 << 10;

  private final ColumnDescriptor column;
  private final PrimitiveTypeName stored;
  private final LogicalTypeAnnotation meaning;
  private final int field;
  private final Scalar scalar;
  private final boolean isOptional;
  private final EncodedFields encoded;
  private final Conversion line;
  private final ColumnReader reader;

  /** Takes a column that {@link #fits} the field with this number and shape. */
  ParquetColumn(
      ColumnDescriptor column, PageReader pages, int field, Shape shape, Conversion line) {
    this.column = column;
    this.field = field;
    this.line = line;
    encoded = line.encoded;
    reader = new ColumnReaderImpl(column, pages, new PrimitiveConverter() {}, null);
    stored = column.getPrimitiveType().getPrimitiveTypeName();
    meaning = column.getPrimitiveType().getLogicalTypeAnnotation();
    isOptional = shape instanceof Shape.Maybe;
    scalar = (Scalar) shape.plain();
  }

  static boolean fits(Type column, Shape field) {
    return column.isPrimitive()
        && !column.isRepetition(Type.Repetition.REPEATED)
        && (field instanceof Shape.Maybe maybe ? maybe.value() : field) instanceof Scalar scalar
        && typesOf(column).contains(scalar);
  }

  private static List<Scalar> typesOf(Type column) {
    LogicalTypeAnnotation meaning = column.getLogicalTypeAnnotation();
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return decimal.getPrecision() <= USUAL_PRECISION ? List.of(Scalar.DECIMAL) : List.of();
    } else if (meaning instanceof DateLogicalTypeAnnotation) {
      return List.of(Scalar.DATE);
    } else if (meaning instanceof TimestampLogicalTypeAnnotation) {
      return List.of(Scalar.INSTANT);
    } else if (meaning instanceof UUIDLogicalTypeAnnotation) {
      return List.of(Scalar.UUID);
    } else if (meaning != null
        && !(meaning instanceof StringLogicalTypeAnnotation)
        && !(meaning instanceof IntLogicalTypeAnnotation integer && integer.isSigned())) {
      return List.of();
    }
    return switch (column.asPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> List.of(Scalar.BOOLEAN);
      case INT32, INT64 -> List.of(Scalar.INT, Scalar.LONG);
      case FLOAT -> List.of(Scalar.FLOAT);
      case DOUBLE -> List.of(Scalar.DOUBLE);
      case BINARY, FIXED_LEN_BYTE_ARRAY -> List.of(Scalar.STRING, Scalar.BYTES);
      case INT96 -> List.of(Scalar.INSTANT);
    };
  }

  /** Adds the next value to the encoded fields, or else to the row's object. */
  void writeNext(ParquetValues values, JsonGenerator object) throws IOException {
    int level = reader.getCurrentDefinitionLevel();
    if (level == column.getMaxDefinitionLevel()) {
      writeValue(values, object);
    } else if (level != 0) {
      throw new IOException("a page is corrupt");
    } else if (!isOptional) {
      named(object).writeNull();
    }
    reader.consume();
  }

  void skip() {
    if (reader.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()) {
      reader.skip();
    }
    reader.consume();
  }

  private void writeValue(ParquetValues values, JsonGenerator object) throws IOException {
    switch (scalar) {
      case BOOLEAN -> begin().writeBoolean(reader.getBoolean());
      case FLOAT -> begin().writeFloat(reader.getFloat());
      case DOUBLE -> begin().writeDouble(reader.getDouble());
      case DATE -> begin().writeDate(values.dateOf(integer()));
      case UUID -> begin().writeUuid(ParquetValues.uuidOf(reader.getBinary()));
      case INSTANT ->
          begin()
              .writeInstant(
                  stored == PrimitiveTypeName.INT96
                      ? values.instantOf(reader.getBinary())
                      : values.instantOf(integer(), (TimestampLogicalTypeAnnotation) meaning));
      case INT, LONG -> {
        long value = integer();
        if (scalar == Scalar.INT && value != (int) value) {
          named(object).writeNumber(value);
          return;
        }
        begin().writeLong(value);
      }
      case DECIMAL, STRING, BYTES -> {
        if (stored == PrimitiveTypeName.INT32 || stored == PrimitiveTypeName.INT64) {
          begin()
              .writeDecimal(
                  BigDecimal.valueOf(
                      integer(), ((DecimalLogicalTypeAnnotation) meaning).getScale()));
        } else if (!tryToEncode(reader.getBinary())) {
          values.writeBytes(reader.getBinary(), meaning, scalar, named(object));
          return;
        }
      }
    }
    encoded.end(field);
  }

  private boolean tryToEncode(Binary value) throws IOException {
    line.charge(value.length());
    int room =
        scalar == Scalar.DECIMAL ? USUAL_PRECISION : MOST_ENCODED_BYTES - encoded.bytes().length();
    if (value.length() > room) {
      return false;
    }
    byte[] bytes = value.getBytesUnsafe();
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      begin().writeDecimal(ParquetValues.decimalOf(bytes, decimal));
    } else if (scalar == Scalar.BYTES) {
      begin().writeBinary(bytes);
    } else if (Utf8Validator.isValid(bytes)) {
      begin().writeUtf8(bytes, 0, bytes.length);
    } else {
      return false;
    }
    return true;
  }

  private long integer() {
    return stored == PrimitiveTypeName.INT32 ? reader.getInteger() : reader.getLong();
  }

  private RowWriter begin() {
    RowWriter out = encoded.begin();
    if (isOptional) {
      out.writeBoolean(true);
    }
    return out;
  }

  private JsonGenerator named(JsonGenerator object) throws IOException {
    object.writeFieldName(column.getPath()[0]);
    return object;
  }
}
