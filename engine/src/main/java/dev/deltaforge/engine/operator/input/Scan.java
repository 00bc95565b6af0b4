package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import java.util.List;
import java.util.Map;

/**
 * Sends each pending line to its key's partition as: key, part, line, a partition of the lane that
 * has the part, and the fingerprint if it is an upsert.
 */
public record Scan(String input, Shape key, int sieve) implements Operator {
  /** The bytes of a part's place in the input's order, and of a line's in its part. */
  static final int ORDINAL = 4;

  @Override
  public String name() {
    return "scan " + input;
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
  public void run(Cursor nothing, Step step) {
    step.assignment()
        .parts()
        .getOrDefault(input, Map.of())
        .forEach((ordinal, part) -> scan(ordinal, part, step));
  }

  private void scan(int ordinal, Part part, Step step) {
    int keyStart = Parts.HEADER;
    RowReader in = new RowReader();
    RowWriter out = new RowWriter();
    int here = step.assignment().lanes().first(step.assignment().lane());
    for (Cursor line = step.reader().cursor(part.index()); line.next(); ) {
      key.skip(in.reset(line.row(), keyStart));
      Step.begin(out).writeBytes(line.row(), keyStart, in.position());
      step.route(out, out.length());
      out.writeFixed(ordinal, ORDINAL);
      out.writeBytes(line.row(), Partitions.PREFIX, keyStart);
      out.writeFixed(here, Partitions.PREFIX);
      out.writeBytes(line.row(), in.position(), line.length());
      step.send(sieve, out, 1);
    }
  }
}
