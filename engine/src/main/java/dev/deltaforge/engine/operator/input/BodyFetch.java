package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.BodyPacker;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Reads the bodies that the {@link ChangeDetector} asked for, in file order, and sends each to its
 * key. A request that ends in a {@link QuarantineNote} is for a record that is to be quarantined.
 */
public record BodyFetch(InputLayout input, Shape key, int mapper, int quarantine)
    implements Operator {
  private static final int REQUEST = Partitions.PREFIX + 2 * PendingScan.ORDINAL;

  /** Fills {@code out} with the request for a scanned line, which is given without its key. */
  static RowWriter request(RowWriter line, RowWriter out) {
    OperatorContext.begin(out).writeBytes(line.bytes(), 0, 2 * PendingScan.ORDINAL);
    Partitions.set(out.bytes(), ByteBuffer.wrap(line.bytes()).getChar(2 * PendingScan.ORDINAL));
    return out;
  }

  @Override
  public String name() {
    return "fetch " + input.name();
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public Role role() {
    return Role.READS_RECORDS;
  }

  @Override
  public List<String> sets() {
    return List.of();
  }

  @Override
  public void run(Cursor requests, OperatorContext context) {
    InputConfig config = InputConfig.of(context);
    BodyPacker packer = new BodyPacker(context, config.store());
    if (config.isBulk()) {
      config
          .parts()
          .forEach((ordinal, part) -> BulkLoad.send(this, ordinal, part, packer, context));
    }
    InputChange found = InputChange.of(context);
    RowReader in = new RowReader();
    RowWriter record = new RowWriter();
    PackedRecords packed = new PackedRecords(this, context);
    for (boolean more = requests.next(); more; ) {
      int ordinal = partOf(requests, in);
      Part part = config.parts().get(ordinal);
      try (BodyReader bodies = config.store().open(input, part, context.reader())) {
        for (; more && partOf(requests, in) == ordinal; more = requests.next()) {
          int line = (int) in.readFixed(PendingScan.ORDINAL);
          int sent = requests.length() > REQUEST ? 0 : packed.tryToSend(part, bodies, line);
          if (sent > 0) {
            found.add(MapWork.atMost(InputVolume.NONE, new InputVolume(sent, 0)));
            continue;
          }
          bodies.read(line, OperatorContext.begin(record));
          key.skip(in.reset(record.bytes(), Partitions.PREFIX));
          context.route(record, in.position());
          if (requests.length() > REQUEST) {
            record.writeBytes(requests.row(), REQUEST, requests.length());
            context.send(quarantine, record, 1);
          } else {
            found.add(MapWork.atMost(InputVolume.NONE, new InputVolume(record.length(), 0)));
            if (config.packs()) {
              packer.pack(record, in.position());
            }
            context.send(mapper, record, 1);
          }
        }
      }
    }
  }

  /** Leaves {@code in} before the request's line. */
  private static int partOf(Cursor request, RowReader in) {
    return (int) in.reset(request.row(), Partitions.PREFIX).readFixed(PendingScan.ORDINAL);
  }
}
