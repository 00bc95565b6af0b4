package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.schema.BatchSchema;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;

/**
 * Reads the current or the quarantined records that a version keeps of one input, in the input's
 * newest schema, or in that of an earlier job if it has a field that was dropped. It can be cut by
 * partitions and sent to a task; the caller walks the stored rows.
 */
public final class InputScan implements Serializable {
  private static final long serialVersionUID = 1;

  private final String input;
  private final boolean ofQuarantined;
  private final InputSchema schema;
  private final Shape.Struct shape;
  private final List<BlobFile> blobs;

  private final KeptOrder order;

  /**
   * What it takes to write an ordered input's stamps as lines.
   *
   * @param quarantined the records whose keys have stamps, but are neither current nor deleted
   */
  public record KeptOrder(
      String field, String deleteMarker, List<Segment> stamps, List<Segment> quarantined)
      implements Serializable {
    /** Returns whether the input is not ordered, and has only the dates of web archives. */
    public boolean isOfArchives() {
      return field.equals(Stamp.ARCHIVE_DATE);
    }

    KeptOrder within(int first, int last) {
      return new KeptOrder(
          field,
          deleteMarker,
          stamps.stream().filter(it -> it.overlaps(first, last)).toList(),
          quarantined.stream().filter(it -> it.overlaps(first, last)).toList());
    }
  }

  private InputScan(
      String input,
      boolean ofQuarantined,
      InputSchema schema,
      Shape.Struct shape,
      List<BlobFile> blobs,
      KeptOrder order) {
    this.shape = shape;
    this.order = order;
    this.input = input;
    this.ofQuarantined = ofQuarantined;
    this.schema = schema;
    this.blobs = blobs;
  }

  /** {@code job} is the identity of the job that declares the input. */
  public static InputScan ofCurrent(Store store, State state, String job, Input<?> input) {
    InputSchema schema = new BatchSchema(store, job, input).preview();
    List<Segment> stamps = state.segments(SetNames.order(input.name()));
    List<Segment> quarantined = state.segments(SetNames.quarantined(input.name()));
    String field = input.orderField().orElse(Stamp.ARCHIVE_DATE);
    KeptOrder order =
        stamps.isEmpty() && input.orderField().isEmpty()
            ? null
            : new KeptOrder(field, input.deleteMarker(), stamps, quarantined);
    return new InputScan(
        input.name(),
        false,
        schema,
        schema.hasAllFieldsOf(input.shape()) ? schema.current() : input.shape(),
        state.blobFiles(SetNames.records(input.name())),
        order);
  }

  /** As {@link #ofCurrent}. */
  public static InputScan ofQuarantined(Store store, State state, String job, Input<?> input) {
    InputSchema schema = new BatchSchema(store, job, input).preview();
    return new InputScan(
        input.name(),
        true,
        schema,
        schema.current(),
        state.blobFiles(SetNames.quarantined(input.name())),
        null);
  }

  /** Returns the fields that every record is read as. */
  public Shape.Struct shape() {
    return shape;
  }

  /** Returns the share of the partitions from {@code first} to {@code last}. */
  public InputScan within(int first, int last) {
    List<BlobFile> own = blobs.stream().filter(file -> file.overlaps(first, last)).toList();
    return new InputScan(
        input, ofQuarantined, schema, shape, own, order == null ? null : order.within(first, last));
  }

  /** Returns how many bytes it has to read besides the segments. */
  public long bodyBytes() {
    return BlobFile.usageOf(blobs).bytes();
  }

  /** Returns the order of the current records, if the input is ordered or has a stamp. */
  public Optional<KeptOrder> order() {
    return Optional.ofNullable(order);
  }

  public Reader open(SegmentReader files) {
    return new Reader(files);
  }

  /** Takes stored rows, best in ascending order. For one thread. Each call reuses its buffer. */
  public final class Reader {
    private final Shape.Struct key = schema.key();
    private final RecordDecoder decoder = new RecordDecoder(schema, shape, key);
    private final BlobReader bodies;
    private final RowReader in = new RowReader();
    private final RowWriter record = new RowWriter();
    private final RowWriter row = new RowWriter();

    private Reader(SegmentReader files) {
      bodies = new BlobReader(files, blobs, RecordDecoder.namer(input, key));
    }

    /** Returns the record as it was written, which is what a set's content digest covers. */
    public RowWriter recordOf(Cursor stored) {
      return ofQuarantined
          ? QuarantinedRow.readRecord(stored, bodies, record)
          : bodies.read(stored.row(), stored.length(), record);
    }

    /** Returns a record's partition and all its fields, like a row of a table. */
    public byte[] asTableRow(RowWriter read) {
      key.skip(in.reset(read.bytes(), Partitions.PREFIX));
      RowWriter fields = decoder.fieldsOf(read, in.position());
      row.truncate(0).writeBytes(read.bytes(), 0, Partitions.PREFIX);
      row.writeBytes(fields.bytes(), 0, fields.length());
      return row.bytes();
    }
  }
}
