package dev.deltaforge.formats.export;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.InputScan.KeptOrder;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes an ordered input as lines that give another store the same records and the same order:
 * each record with its key's value, and a delete for each key whose delete is remembered. The
 * records must come in the order of their keys.
 */
final class OrderedLinesSink implements RowSink {
  private final KeptOrder order;
  private final Shape.Struct shape;
  private final Shape.Struct keyShape;
  private final boolean isDeclared;
  private final int endPartition;
  private final SegmentReader reader;
  private final ZSetCursor stamps;
  private final ZSetCursor quarantined;
  private final JsonGenerator out;
  private final RowJson plain;
  private final WithValue records;
  private final WithValue deletes;
  private final WithValue deletesBySnapshot;
  private final RowReader in = new RowReader();
  private final RowWriter key = new RowWriter();
  private final RowWriter line = new RowWriter();

  /** Where {@link #stamps} stands. It has no row left at {@link #endPartition}. */
  private int partition;

  private int stampKeyEnd;

  /** Renders rows that end in an order value. */
  private record WithValue(RowJson time, RowJson number, RowJson none) {
    WithValue(Shape.Struct shape, String field) {
      this(
          new RowJson(plus(shape, field, Shape.Scalar.INSTANT)),
          new RowJson(plus(shape, field, Shape.Scalar.LONG)),
          new RowJson(plus(shape, field, new Shape.Maybe(Shape.Scalar.LONG))));
    }
  }

  OrderedLinesSink(Split split, KeptOrder order, FileIO files, OutputStream stream)
      throws IOException {
    this.order = order;
    shape = split.table().shape();
    keyShape = shape.first(split.table().keyFields());
    isDeclared = shape.names().contains(order.field());
    out = RowJson.generator(stream);
    plain = new RowJson(shape);
    records = new WithValue(shape, isDeclared ? Stamp.ARCHIVE_DATE : order.field());
    // The marker comes first, which is how RowCount tells a delete from a record.
    List<Shape.Field> delete = new ArrayList<>(keyShape.fields());
    delete.add(0, new Shape.Field(order.deleteMarker(), Shape.Scalar.BOOLEAN));
    deletes = new WithValue(new Shape.Struct(delete), order.field());
    deletesBySnapshot = new WithValue(bySnapshot(new Shape.Struct(delete)), order.field());
    reader = new SegmentReader(files);
    stamps = reader.set(order.stamps());
    quarantined = reader.set(order.quarantined());
    partition = split.first();
    endPartition = split.end();
    stamps.selectPartition(partition);
    nextStamp();
  }

  @Override
  public void add(byte[] row) throws IOException {
    key.truncate(0).writeBytes(row, 0, Partitions.PREFIX);
    Scales.copyWithout(keyShape, in.reset(row, Partitions.PREFIX), key);
    while (compareStampToKey() < 0) {
      passStampWithoutRecord();
    }
    boolean hasStamp = compareStampToKey() == 0;
    Stamp value = hasStamp && hasValue() ? stamp() : Stamp.NONE;
    if (isDeclared) {
      Stamp held =
          Stamp.heldBy(shape, new RowReader().reset(row, Partitions.PREFIX), order.field());
      if (value.hasValue() && !held.hasValue()) {
        // The record must stay without the value, and takes it from this delete.
        writeDelete();
      }
      if (value.isTime() && held.isOlderThan(value)) {
        beginLine(row);
        writeWithValue(records);
      } else {
        write(plain, row);
      }
    } else if (value.hasValue()) {
      beginLine(row);
      writeWithValue(records);
    } else if (order.isOfArchives()) {
      write(plain, row);
    } else {
      beginLine(row);
      line.writeBoolean(false);
      write(records.none, line.bytes());
    }
    if (hasStamp) {
      nextStamp();
    }
  }

  @Override
  public void finish() throws IOException {
    while (partition < endPartition) {
      passStampWithoutRecord();
    }
    out.close();
  }

  @Override
  public void close() {
    reader.close();
  }

  private int compareStampToKey() {
    return partition == endPartition
        ? 1
        : Arrays.compareUnsigned(stamps.row(), 0, stampKeyEnd, key.bytes(), 0, key.length());
  }

  private void passStampWithoutRecord() throws IOException {
    if (hasValue() && !quarantined.select(stamps.row(), stampKeyEnd).next()) {
      writeDelete();
    }
    nextStamp();
  }

  private void nextStamp() {
    while (partition < endPartition && !stamps.next()) {
      // Files that later partitions need are opened again.
      reader.close();
      if (++partition < endPartition) {
        stamps.selectPartition(partition);
      }
    }
    if (partition < endPartition) {
      keyShape.skip(in.reset(stamps.row(), Partitions.PREFIX));
      stampKeyEnd = in.position();
    }
  }

  private void beginLine(byte[] row) {
    shape.skip(in.reset(row, Partitions.PREFIX));
    line.truncate(0).writeBytes(row, 0, in.position());
  }

  private boolean hasValue() {
    return stamp().hasValueOf(order.field());
  }

  private Stamp stamp() {
    return Stamp.read(stamps.row(), stampKeyEnd, stamps.length());
  }

  private void writeDelete() throws IOException {
    OperatorContext.begin(line).writeBoolean(true);
    line.writeBytes(stamps.row(), Partitions.PREFIX, stampKeyEnd);
    if (KeyOrder.isSnapshotDate(stamp())) {
      line.writeBoolean(true);
      writeWithValue(deletesBySnapshot);
    } else {
      writeWithValue(deletes);
    }
  }

  static Shape.Struct bySnapshot(Shape.Struct delete) {
    return plus(delete, Stamp.BY_SNAPSHOT, Shape.Scalar.BOOLEAN);
  }

  private void writeWithValue(WithValue json) throws IOException {
    Stamp stamp = stamp();
    if (stamp.isTime()) {
      line.writeInstant(stamp.time());
    } else {
      line.writeLong(stamp.number());
    }
    write(stamp.isTime() ? json.time : json.number, line.bytes());
  }

  private void write(RowJson json, byte[] row) throws IOException {
    json.write(row, out);
    out.writeRaw('\n');
  }

  static Shape.Struct plus(Shape.Struct shape, String name, Shape last) {
    return new Shape.Struct(
        Stream.concat(shape.fields().stream(), Stream.of(new Shape.Field(name, last))).toList());
  }
}
