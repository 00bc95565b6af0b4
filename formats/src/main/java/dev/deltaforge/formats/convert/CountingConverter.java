package dev.deltaforge.formats.convert;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.Converter;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.GroupType;

/** Tells what each part of a row will take in the heap, before another converter builds it. */
final class CountingConverter extends GroupConverter {
  private static final int GROUP_BYTES = 48;
  private static final int FIELD_BYTES = 48;
  private static final int VALUE_BYTES = 48;

  private final GroupConverter inner;
  private final LongConsumer charge;
  private final Converter[] fields;

  CountingConverter(GroupType type, GroupConverter inner, LongConsumer charge) {
    this.inner = inner;
    this.charge = charge;
    fields = new Converter[type.getFieldCount()];
    Arrays.setAll(
        fields,
        i ->
            type.getType(i).isPrimitive()
                ? new Value(inner.getConverter(i).asPrimitiveConverter())
                : new CountingConverter(
                    type.getType(i).asGroupType(),
                    inner.getConverter(i).asGroupConverter(),
                    charge));
  }

  @Override
  public Converter getConverter(int field) {
    return fields[field];
  }

  @Override
  public void start() {
    charge.accept(GROUP_BYTES + (long) FIELD_BYTES * fields.length);
    inner.start();
  }

  @Override
  public void end() {
    inner.end();
  }

  private final class Value extends PrimitiveConverter {
    private final PrimitiveConverter to;

    Value(PrimitiveConverter to) {
      this.to = to;
    }

    /** It is copied, or it would keep its whole page in memory. */
    @Override
    public void addBinary(Binary value) {
      charge.accept(2L * VALUE_BYTES + value.length());
      byte[] copy = new byte[value.length()];
      value.toByteBuffer().get(copy);
      to.addBinary(Binary.fromConstantByteArray(copy));
    }

    @Override
    public void addBoolean(boolean value) {
      charge.accept(VALUE_BYTES);
      to.addBoolean(value);
    }

    @Override
    public void addDouble(double value) {
      charge.accept(VALUE_BYTES);
      to.addDouble(value);
    }

    @Override
    public void addFloat(float value) {
      charge.accept(VALUE_BYTES);
      to.addFloat(value);
    }

    @Override
    public void addInt(int value) {
      charge.accept(VALUE_BYTES);
      to.addInt(value);
    }

    @Override
    public void addLong(long value) {
      charge.accept(VALUE_BYTES);
      to.addLong(value);
    }
  }
}
