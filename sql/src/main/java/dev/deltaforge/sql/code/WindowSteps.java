package dev.deltaforge.sql.code;

import dev.deltaforge.sql.code.RowType.Slot;
import dev.deltaforge.sql.plan.Expr;
import dev.deltaforge.sql.plan.Expr.Column;
import dev.deltaforge.sql.plan.Exprs;
import dev.deltaforge.sql.plan.Plan.Order;
import dev.deltaforge.sql.plan.Plan.Window;
import dev.deltaforge.sql.plan.Type;
import java.util.ArrayList;
import java.util.List;

/** Writes a window. Its rows become records whose fields sort as its ORDER BY asks. */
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
    step.ties().forEach(it -> add(it, false));
    step.partition().forEach(it -> add(it, false));
    step.arguments().forEach(it -> add(it, false));
    wanted.stream().filter(it -> it != step.result()).forEach(it -> add(it, false));
    RowType sorted = source.record(slots);
    List<Code> keyValues = step.partition().stream().map(it -> read(sorted, "r", it)).toList();
    Data rows = input.map(sorted, input.row().values(fields), List.of());
    String groups = rows.groupBy(Data.recordOf(source, keyValues), keyValues);

    boolean isTop = step.limit() <= LARGEST_TOP;
    Type type = step.result().type();
    Code result =
        isTop
            ? Code.of("(long) value", type)
            : new Code("((%s) value)".formatted(type.java()), type, !step.arguments().isEmpty());
    List<Code> values =
        wanted.stream().map(it -> it == step.result() ? result : read(sorted, "r", it)).toList();
    RowType made = Data.recordOf(source, values);
    if (isTop) {
      String top =
          "%s.top(%s, %s, %s.class, r -> r"
              .formatted(groups, source.step("top"), step.limit(), sorted.name());
      // Without their ranks, a new leader changes two rows and not all.
      String rest =
          wanted.contains(step.result())
              ? "%s, %s.class, (k, value, r) -> %s)"
              : "%s).map(%s.class, r -> %s)";
      return new Data(source, source.let(rest, top, made.name(), made.make(values)), made, wanted);
    }
    StringBuilder peers = new StringBuilder("true");
    for (int i = 0; i < ordered; i++) {
      peers.append(
          " && Values.same(%s, %s)"
              .formatted(sorted.read("a", i).java(), sorted.read("b", i).java()));
    }
    String all =
        source.let(
            "%s.reduceWhole(%s, %s.class, (k, rows, out) -> new Windows<%s>(rows, (a, b) -> %s, (r, value) -> { %sout.accept(%s); }).%s)",
            groups,
            source.step("window"),
            made.name(),
            sorted.name(),
            peers,
            step.limit() < Long.MAX_VALUE ? "if ((Long) value <= " + step.limit() + "L) " : "",
            made.make(values),
            Expressions.fill(
                step.function(),
                step.arguments().stream()
                    .map(it -> "r -> " + read(sorted, "r", it).java())
                    .toList()));
    return new Data(source, all, made, wanted);
  }

  private void add(Expr value, boolean descending) {
    if (!fields.contains(value)) {
      fields.add(value);
      Slot slot = Slot.of(input.row().value(value));
      slots.add(descending ? slot.with("@Descending") : slot);
    }
  }

  private Code read(RowType sorted, String row, Expr field) {
    return sorted.read(row, fields.indexOf(field));
  }
}
