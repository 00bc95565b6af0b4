package dev.deltaforge.formats.export;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.InputScan.KeptOrder;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes the records of an input that is ordered by a field which they do not declare, with each
 * key's value as a last column. That is text, since a value may be a time or a number.
 */
final class OrderedParquetSink implements RowSink {
  private final String field;
  private final Shape.Struct shape;
  private final Shape.Struct keyShape;
  private final SegmentReader reader;
  private final ZSetCursor stamps;
  private final ParquetSink file;
  private final RowReader in = new RowReader();
  private final RowWriter key = new RowWriter();
  private final RowWriter extended = new RowWriter();

  OrderedParquetSink(Table table, KeptOrder order, FileIO files, OutputStream out)
      throws IOException {
    field = order.field();
    shape = table.shape();
    keyShape = shape.first(table.keyFields());
    reader = new SegmentReader(files);
    stamps = reader.set(order.stamps());
    Shape.Struct columns =
        OrderedLinesSink.plus(shape, field, new Shape.Maybe(Shape.Scalar.STRING));
    file =
        new ParquetSink(new Table(table.name(), columns, table.keyFields(), table.digest()), out);
  }

  @Override
  public void add(byte[] row) throws IOException {
    key.truncate(0).writeBytes(row, 0, Partitions.PREFIX);
    Scales.copyWithout(keyShape, in.reset(row, Partitions.PREFIX), key);
    Stamp stamp =
        stamps.select(key.bytes(), key.length()).next()
            ? Stamp.read(stamps.row(), key.length(), stamps.length())
            : Stamp.NONE;
    shape.skip(in.reset(row, Partitions.PREFIX));
    extended.truncate(0).writeBytes(row, 0, in.position());
    extended.writeBoolean(stamp.hasValueOf(field));
    if (stamp.hasValueOf(field)) {
      extended.writeString(stamp.toString());
    }
    file.add(extended.bytes());
  }

  @Override
  public void finish() throws IOException {
    file.finish();
  }

  @Override
  public void close() {
    file.close();
    reader.close();
  }
}
