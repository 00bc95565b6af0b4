package dev.deltaforge.formats.export;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.Fingerprints;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.batch.StandIn;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.InputScan;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.formats.json.LastSent;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Writes what a damaged store still has of one input, as lines that a batch may hold. */
public final class ReadableLines implements AutoCloseable {
  private final Store store;
  private final String job;
  private final Input<?> input;
  private final InputScan scan;
  private final Shape.Struct shape;
  private final OutputStream file;
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private final JsonGenerator out;
  private final Fingerprints secret;
  private final Map<Shape.Struct, RowJson> renderers = new HashMap<>();
  private final RowReader in = new RowReader();
  private final RowWriter line = new RowWriter();
  private boolean hasLeftOutRevisits;
  private long count;

  /** {@code job} declares the input. */
  public ReadableLines(Store store, JobCode job, String input, OutputStream out)
      throws IOException {
    this.store = store;
    this.job = job.identity();
    this.input = job.input(Optional.of(input));
    file = out;
    this.out = RowJson.generator(out).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
    secret = new Fingerprints(store.secret());
    scan = InputScan.ofCurrent(store, State.EMPTY, this.job, this.input);
    shape = scan.shape();
  }

  /** Returns whether a part had a web archive's revisit, for which there is no line. */
  public boolean hasLeftOutRevisits() {
    return hasLeftOutRevisits;
  }

  /** Writes the upserts and deletes of a pending batch's parts, or throws at the first damage. */
  public void writeParts(List<Part> parts) {

    try (SegmentReader files = new SegmentReader(store.storage())) {
      BasisRecords.Reader bases = BasisRecords.of(store, input.name(), parts).open(files);
      for (Part part : parts) {
        try (var bodies = BodyReader.withBases(files, part, input, store, bases::append)) {
          writePart(files.cursor(part.index()), bodies, scan.open(files));
        }
      }
    }
  }

  private void writePart(Cursor index, BodyReader bodies, InputScan.Reader records) {
    RowWriter record = new RowWriter();
    for (int number = 0; index.next(); number++) {
      int keyEnd = keyEnd(index.row(), PartLayout.HEADER);
      Stamp stamp = PartLayout.stampOf(index.row(), keyEnd, index.length());
      if (PartLayout.isUpsert(index, keyEnd)) {
        record.truncate(0).writeFixed(0, Partitions.PREFIX);
        bodies.read(number, record);
        writeLine(
            records.asTableRow(record), stamp, StandIn.forNoiseIn(stamp, index.row(), keyEnd));
      } else if (PartLayout.kindOf(index.row(), keyEnd, index.length()) == PartLayout.Kind.DELETE) {
        writeDelete(
            Arrays.copyOfRange(index.row(), PartLayout.HEADER - Partitions.PREFIX, keyEnd), stamp);
      } else {
        hasLeftOutRevisits = true;
      }
    }
  }

  /** Returns how many lines it has written. */
  public long count() {
    return count;
  }

  Store store() {
    return store;
  }

  String job() {
    return job;
  }

  public Input<?> input() {
    return input;
  }

  /** Writes a kept record, given as a table's row, with its key's stamp and last line. */
  void writeRecord(byte[] row, Stamp stamp, Optional<StandIn> noise) {
    String field = input.orderField().orElse(Stamp.ARCHIVE_DATE);
    if (shape.names().contains(field)
        && stamp.hasValueOf(field)
        && !Stamp.heldBy(shape, in.reset(row, Partitions.PREFIX), field).hasValue()) {
      // The record must stay without the value, and takes it from this delete.
      line.truncate(0).writeFixed(0, Partitions.PREFIX);
      Scales.copyWithout(shape.first(input.keyFields()), in.reset(row, Partitions.PREFIX), line);
      writeDelete(line.toArray(), stamp);
    }
    writeLine(row, stamp, noise);
  }

  /** Returns the order value of the line that {@link #writeRecord} would write. */
  Stamp valueOf(byte[] row, Stamp stamp) {
    String field = input.orderField().orElse(Stamp.ARCHIVE_DATE);
    if (!shape.names().contains(field)) {
      return stamp;
    }
    Stamp held = Stamp.heldBy(shape, in.reset(row, Partitions.PREFIX), field);
    return stamp.isTime() && held.isOlderThan(stamp) ? stamp : held;
  }

  /** Writes the delete of a routed key. */
  void writeDelete(byte[] key, Stamp stamp) {
    line.truncate(0).writeBytes(key, Partitions.PREFIX, key.length);
    line.writeBoolean(true);
    Shape.Struct delete =
        OrderedLinesSink.plus(input.keyShape(), input.deleteMarker(), Shape.Scalar.BOOLEAN);
    if (KeyOrder.isSnapshotDate(stamp)) {
      line.writeBoolean(true);
      delete = OrderedLinesSink.bySnapshot(delete);
    }
    write(delete, input.orderField().orElse(Stamp.ARCHIVE_DATE), stamp, Optional.empty());
  }

  private void writeLine(byte[] row, Stamp stamp, Optional<StandIn> noise) {
    shape.skip(in.reset(row, Partitions.PREFIX));
    line.truncate(0).writeBytes(row, Partitions.PREFIX, in.position());
    String field = input.orderField().orElse(Stamp.ARCHIVE_DATE);
    if (shape.names().contains(field)) {
      // The record has its value, unless a web archive has since found it unchanged.
      Stamp held = Stamp.heldBy(shape, in.reset(row, Partitions.PREFIX), field);
      boolean isLater = stamp.hasValueOf(field) && stamp.isTime() && held.isOlderThan(stamp);
      write(shape, Stamp.ARCHIVE_DATE, isLater ? Stamp.ofTime(stamp.time()) : Stamp.NONE, noise);
    } else {
      write(shape, field, stamp, noise);
    }
  }

  /** Writes {@link #line}, with the stamp's value if that is of this field. */
  private void write(Shape.Struct fields, String field, Stamp stamp, Optional<StandIn> noise) {
    Shape.Struct whole = fields;
    if (stamp.hasValue() && stamp.hasValueOf(field)) {
      if (stamp.isTime()) {
        line.writeInstant(stamp.time());
      } else {
        line.writeLong(stamp.number());
      }
      whole =
          OrderedLinesSink.plus(
              fields, field, stamp.isTime() ? Shape.Scalar.INSTANT : Shape.Scalar.LONG);
    } else if (!field.equals(Stamp.ARCHIVE_DATE)) {
      line.writeBoolean(false);
      whole = OrderedLinesSink.plus(fields, field, new Shape.Maybe(Shape.Scalar.LONG));
    }
    try {
      RowJson json = renderers.computeIfAbsent(whole, RowJson::new);
      if (noise.isEmpty() || whole.names().stream().anyMatch(LastSent.FIELD::equalsIgnoreCase)) {
        json.write(line.bytes(), 0, out);
      } else {
        writeSealed(json, new LastSent(noise.get().sent(), noise.get().fields()));
      }
      out.writeRaw('\n');
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeSealed(RowJson json, LastSent noise) throws IOException {
    held.reset();
    try (JsonGenerator object = RowJson.generator(held)) {
      json.write(line.bytes(), 0, object);
    }
    out.flush();
    file.write(noise.addTo(held.toByteArray(), secret));
  }

  private int keyEnd(byte[] row, int start) {
    input.keyShape().skip(in.reset(row, start));
    return in.position();
  }

  @Override
  public void close() throws IOException {
    out.close();
    file.flush();
  }
}
