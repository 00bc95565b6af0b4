package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Order;
import dev.deltaforge.sql.Plan.Window;
import dev.deltaforge.sql.RowType.Slot;
import java.util.ArrayList;
import java.util.List;

/** Writes a ranking. Its rows become records whose fields sort as its ORDER BY asks. */
final class WindowSteps {
  /** The engine keeps the rows of a top as one value. */
  private static final int LARGEST_TOP = 10_000;

  private final Window step;
  private final Data input;
  private final Source source;
  private final List<Expr> fields = new ArrayList<>();
  private final List<Slot> slots = new ArrayList<>();

  WindowSteps(Window step, Data input) {
    this.step = step;
    this.input = input;
    source = input.source();
  }

  Data write(List<Column> wanted) {
    for (Order by : step.order()) {
      // An empty Optional is the least.
      if (input.row().value(by.value()).nullable() && by.nullsFirst() == by.descending()) {
        add(Exprs.isNull(by.value()), by.descending());
      }
      add(by.value(), by.descending());
    }
    int ordered = fields.size();
    step.partition().forEach(it -> add(it, false));
    wanted.stream().filter(it -> it != step.rank()).forEach(it -> add(it, false));
    RowType sorted = source.record(slots);
    List<Code> keyValues = step.partition().stream().map(it -> read(sorted, it)).toList();
    Data rows = input.map(sorted, input.row().values(fields), List.of());
    String groups = rows.groupBy(source.recordOf(keyValues), keyValues);

    Code rank = Code.of("(long) rank", Type.BIGINT);
    var values = wanted.stream().map(it -> it == step.rank() ? rank : read(sorted, it)).toList();
    RowType made = source.recordOf(values);
    String call;
    if (step.function().equals("ROW_NUMBER") && 0 < step.limit() && step.limit() <= LARGEST_TOP) {
      // Without their ranks, a new leader changes two rows and not all.
      call =
          "top(%s, %s, %s.class, r -> r".formatted(source.step("top"), step.limit(), sorted.name())
              + (wanted.contains(step.rank())
                      ? ", %s.class, (k, rank, r) -> %s)"
                      : ").map(%s.class, r -> %s)")
                  .formatted(made.name(), made.make(values));
    } else {
      StringBuilder peers =
          new StringBuilder(Boolean.toString(!step.function().equals("ROW_NUMBER")));
      for (int i = 0; i < ordered; i++) {
        peers.append(" && Values.same(%s, %s)".formatted(sorted.read("a", i), sorted.read("b", i)));
      }
      call =
          "reduceWhole(%s, %s.class, (k, rows, out) -> ".formatted(source.step("rank"), made.name())
              + "Values.rank(rows, (a, b) -> %s, %s, "
                  .formatted(peers, step.function().equals("DENSE_RANK"))
              + "%sL, (r, rank) -> out.accept(%s)))".formatted(step.limit(), made.make(values));
    }
    return new Data(source, source.let(groups + "." + call), made, wanted);
  }

  private void add(Expr value, boolean descending) {
    if (!fields.contains(value)) {
      fields.add(value);
      Code code = input.row().value(value);
      slots.add(new Slot(code.type(), code.nullable(), descending ? "@Descending " : ""));
    }
  }

  private Code read(RowType sorted, Expr field) {
    return sorted.read("r", fields.indexOf(field));
  }
}
