package dev.deltaforge.formats.export;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.InputScan;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Writes what a damaged store still has of one input, as lines that a batch may hold. */
public final class ReadableLines implements AutoCloseable {
  private final Store store;
  private final String job;
  private final Input<?> input;
  private final JsonGenerator out;
  private final Map<Shape.Struct, RowJson> renderers = new HashMap<>();
  private final RowReader in = new RowReader();
  private final RowWriter line = new RowWriter();
  private boolean hasLeftOutRevisits;

  /** {@code job} declares the input. */
  public ReadableLines(Store store, JobCode job, String input, OutputStream out)
      throws IOException {
    this.store = store;
    this.job = job.identity();
    this.input = job.input(Optional.of(input));
    this.out = RowJson.generator(out);
  }

  /** Returns whether a part had a web archive's revisit, for which there is no line. */
  public boolean hasLeftOutRevisits() {
    return hasLeftOutRevisits;
  }

  /** Writes the upserts and deletes of a pending batch's parts, or throws at the first damage. */
  public void writeParts(List<Part> parts) {
    InputScan scan = InputScan.ofCurrent(store, State.EMPTY, job, input);
    try (SegmentReader files = new SegmentReader(store.storage())) {
      BasisRecords.Reader bases = BasisRecords.of(store, input.name(), parts).open(files);
      for (Part part : parts) {
        try (var bodies = BodyReader.withBases(files, part, input, store, bases::append)) {
          writePart(files.cursor(part.index()), bodies, scan.shape(), scan.open(files));
        }
      }
    }
  }

  private void writePart(
      Cursor index, BodyReader bodies, Shape.Struct shape, InputScan.Reader records) {
    RowWriter record = new RowWriter();
    for (int number = 0; index.next(); number++) {
      int keyEnd = keyEnd(index.row(), PartLayout.HEADER);
      Stamp stamp = PartLayout.stampOf(index.row(), keyEnd, index.length());
      if (PartLayout.isUpsert(index, keyEnd)) {
        record.truncate(0).writeFixed(0, Partitions.PREFIX);
        bodies.read(number, record);
        writeRecord(shape, records.asTableRow(record), stamp);
      } else if (PartLayout.kindOf(index.row(), keyEnd, index.length()) == PartLayout.Kind.DELETE) {
        line.truncate(0).writeBytes(index.row(), PartLayout.HEADER, keyEnd);
        line.writeBoolean(true);
        write(
            OrderedLinesSink.plus(input.keyShape(), input.deleteMarker(), Shape.Scalar.BOOLEAN),
            input.orderField().orElse(Stamp.ARCHIVE_DATE),
            stamp);
      } else {
        hasLeftOutRevisits = true;
      }
    }
  }

  /**
   * Writes each readable record of a version, and returns the partitions of which not even all keys
   * can be read.
   *
   * @param lost takes the key of each other record that is damaged, as a JSON object
   */
  public List<Integer> writeRecords(State state, Consumer<byte[]> lost) {
    List<Integer> damaged = new ArrayList<>();
    InputScan scan = InputScan.ofCurrent(store, state, job, input);
    for (int partition = 0; partition < store.partitions(); partition++) {
      int own = partition;
      Damage.foundBy(() -> writePartition(state, scan.within(own, own), own, lost))
          .ifPresent(damage -> damaged.add(own));
    }
    return damaged;
  }

  private void writePartition(State state, InputScan scan, int partition, Consumer<byte[]> lost) {
    try (SegmentReader files = new SegmentReader(store.storage())) {
      ZSetCursor rows = files.set(state.segments(SetNames.records(input.name())));
      ZSetCursor stamps = files.set(state.segments(SetNames.order(input.name())));
      InputScan.Reader records = scan.open(files);
      for (rows.selectPartition(partition); rows.next(); ) {
        int keyEnd = keyEnd(rows.row(), Partitions.PREFIX);
        Stamp stamp =
            stamps.select(rows.row(), keyEnd).next()
                ? Stamp.read(stamps.row(), keyEnd, stamps.length())
                : Stamp.NONE;
        InputScan.Reader reader = records;
        Optional<byte[]> row = Damage.unlessDamaged(() -> reader.asTableRow(reader.recordOf(rows)));
        if (row.isPresent()) {
          writeRecord(scan.shape(), row.get(), stamp);
        } else {
          lost.accept(RowJson.render(input.keyShape(), rows.row()));
          // A reader that failed stands nowhere.
          records = scan.open(files);
        }
      }
    }
  }

  private void writeRecord(Shape.Struct shape, byte[] row, Stamp stamp) {
    shape.skip(in.reset(row, Partitions.PREFIX));
    line.truncate(0).writeBytes(row, Partitions.PREFIX, in.position());
    String field = input.orderField().orElse(Stamp.ARCHIVE_DATE);
    if (shape.names().contains(field)) {
      // The record has its value, unless a web archive has since found it unchanged.
      Stamp held = Stamp.heldBy(shape, in.reset(row, Partitions.PREFIX), field);
      boolean isLater = stamp.hasValueOf(field) && stamp.isTime() && held.isOlderThan(stamp);
      write(shape, Stamp.ARCHIVE_DATE, isLater ? Stamp.ofTime(stamp.time()) : Stamp.NONE);
    } else {
      write(shape, field, stamp);
    }
  }

  /** Writes {@link #line}, with the stamp's value if that is of this field. */
  private void write(Shape.Struct shape, String field, Stamp stamp) {
    Shape.Struct whole = shape;
    if (stamp.hasValue() && stamp.hasValueOf(field)) {
      if (stamp.isTime()) {
        line.writeInstant(stamp.time());
      } else {
        line.writeLong(stamp.number());
      }
      whole =
          OrderedLinesSink.plus(
              shape, field, stamp.isTime() ? Shape.Scalar.INSTANT : Shape.Scalar.LONG);
    } else if (!field.equals(Stamp.ARCHIVE_DATE)) {
      line.writeBoolean(false);
      whole = OrderedLinesSink.plus(shape, field, new Shape.Maybe(Shape.Scalar.LONG));
    }
    try {
      renderers.computeIfAbsent(whole, RowJson::new).write(line.bytes(), 0, out);
      out.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int keyEnd(byte[] row, int start) {
    input.keyShape().skip(in.reset(row, start));
    return in.position();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
