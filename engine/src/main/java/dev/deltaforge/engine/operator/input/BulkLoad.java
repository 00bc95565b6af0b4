package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.BodyPacker;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import java.util.List;

/**
 * Takes small records into an empty input with one shuffle in place of three. No record can be
 * unchanged, so nothing is scanned or compared. {@link BodyFetch} sends every line to the {@link
 * Mapper} as its key, its part, its number, and an upsert's fingerprint and body. There, each key's
 * last line counts.
 */
final class BulkLoad {
  private static final int PLACE = 2 * PendingScan.ORDINAL;

  /** A single batch seldom repeats a key, so its records may be this many times as large. */
  private static final long LARGER_IN_ONE_BATCH = 16;

  private BulkLoad() {}

  /** Returns whether the {@link ChangeDetector} would only pick each key's last line. */
  static boolean suits(String input, PendingInput pending, Coordinator.Context run) {
    PendingOperations operations = pending.operations().get(input);
    List<Part> parts = pending.parts().get(input);
    long recordBytes =
        run.runner().thresholds().narrow().bulkRecordBytes()
            * (pending.batches().get(input).size() == 1 ? LARGER_IN_ONE_BATCH : 1);
    return run.base().segments(SetNames.records(input)).isEmpty()
        && run.base().segments(SetNames.quarantined(input)).isEmpty()
        && operations.marks().isEmpty()
        && !operations.mayHaveStamps()
        && parts.stream().allMatch(part -> part.markers() == null)
        && parts.stream().mapToLong(Part::rawBytes).sum()
            < recordBytes * parts.stream().mapToLong(Part::lines).sum();
  }

  /** Sends a part's lines, and counts each upsert as an insert. */
  static void send(
      BodyFetch fetch, int ordinal, Part part, BodyPacker packer, OperatorContext context) {
    RowReader in = new RowReader();
    RowWriter record = new RowWriter();
    RowWriter out = new RowWriter();
    InputChange found = InputChange.of(context);
    boolean packs = InputConfig.of(context).packs();
    long bytes = 0;
    Cursor line = context.reader().scan(part.index());
    try (BodyReader bodies =
        InputConfig.of(context).store().open(fetch.input(), part, context.reader())) {
      for (int number = 0; number < part.lines(); number++) {
        PendingScan.advance(line, part, number);
        fetch.key().skip(in.reset(line.row(), PartLayout.HEADER));
        OperatorContext.begin(out).writeBytes(line.row(), PartLayout.HEADER, in.position());
        context.route(out, out.length());
        out.writeFixed((long) ordinal << Integer.SIZE | number, PLACE);
        if (PartLayout.isUpsert(line, in.position())) {
          bodies.read(number, record.truncate(0));
          int placeEnd = out.length();
          out.writeBytes(record.bytes(), in.position() - PartLayout.HEADER, record.length());
          found.inserted++;
          bytes += out.length() - PLACE;
          if (packs) {
            packer.pack(out, placeEnd);
          }
        }
        context.send(fetch.mapper(), out, 1);
      }
    }
    found.add(MapWork.atMost(InputVolume.NONE, new InputVolume(bytes, 0)));
  }

  /** Turns the lines that a mapper receives into the records that it would otherwise be sent. */
  static final class LastLines extends Cursor {
    private final GroupCursor lines;
    private final InputChange result;
    private final RowWriter record = new RowWriter();

    LastLines(Cursor received, Shape key, InputChange result) {
      lines = new GroupCursor(received, key);
      this.result = result;
      weight = 1;
    }

    @Override
    public boolean next() {
      while (lines.nextKey()) {
        int keyEnd = lines.key().length();
        record.truncate(0).writeBytes(lines.key().bytes(), 0, keyEnd);
        while (lines.next()) {
          result.superseded += record.length() > keyEnd ? 1 : 0;
          record.truncate(keyEnd).writeBytes(lines.row(), keyEnd + PLACE, lines.length());
        }
        if (record.length() > keyEnd) {
          shared = common(row, 0, length, record.bytes(), 0, record.length());
          extend(shared, record.bytes(), shared, record.length() - shared);
          return true;
        }
      }
      return false;
    }
  }
}
