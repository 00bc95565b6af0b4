package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.cost.Volume;
import dev.deltaforge.engine.cost.Work;
import dev.deltaforge.engine.ingest.part.Bodies;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import java.util.List;

/** Reads the bodies that the sieve asked for, in file order, and sends each to its key. */
public record Fetch(Input<?> input, Shape key, int mapper) implements Operator {
  @Override
  public String name() {
    return "fetch " + input.name();
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public List<String> sets() {
    return List.of();
  }

  @Override
  public void run(Cursor requests, Step step) {
    RowReader in = new RowReader();
    RowWriter record = new RowWriter();
    for (boolean more = requests.next(); more; ) {
      int ordinal = partOf(requests, in);
      Part part = step.assignment().parts().get(input.name()).get(ordinal);
      try (Bodies bodies = new Bodies(step.reader(), part, input)) {
        for (; more && partOf(requests, in) == ordinal; more = requests.next()) {
          bodies.read((int) in.readFixed(Scan.ORDINAL), Step.begin(record));
          key.skip(in.reset(record.bytes(), Partitions.PREFIX));
          step.route(record, in.position());
          step.send(mapper, record, 1);
          step.findings().add(Work.atMost(Volume.NONE, new Volume(record.length(), 0)));
        }
      }
    }
  }

  /** Leaves {@code in} before the request's line. */
  private static int partOf(Cursor request, RowReader in) {
    return (int) in.reset(request.row(), Partitions.PREFIX).readFixed(Scan.ORDINAL);
  }
}
