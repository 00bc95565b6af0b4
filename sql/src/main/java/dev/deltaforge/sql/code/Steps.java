package dev.deltaforge.sql.code;

import dev.deltaforge.sql.code.RowType.Slot;
import dev.deltaforge.sql.plan.Expr;
import dev.deltaforge.sql.plan.Expr.Column;
import dev.deltaforge.sql.plan.Exprs;
import dev.deltaforge.sql.plan.Plan;
import dev.deltaforge.sql.plan.Plan.Aggregate;
import dev.deltaforge.sql.plan.Plan.Join;
import dev.deltaforge.sql.plan.Plan.Kind;
import dev.deltaforge.sql.plan.Plan.Scan;
import dev.deltaforge.sql.plan.Plan.Union;
import dev.deltaforge.sql.plan.Plan.Window;
import dev.deltaforge.sql.plan.Relation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Writes a plan as calls of the public API: each step once, with only the columns in use. */
final class Steps {
  private final Source source;
  private final Map<String, RowType> tables;
  private final Map<Plan, Set<Column>> wanted = new IdentityHashMap<>();
  private final Map<Plan, Data> written = new IdentityHashMap<>();

  private Steps(Source source, Map<String, RowType> tables) {
    this.source = source;
    this.tables = tables;
  }

  static Data write(Relation query, Source source, Map<String, RowType> tables) {
    var steps = new Steps(source, tables);
    steps.want(query.plan(), Expr.columnsOf(query.values()));
    return steps.dataOf(query.plan());
  }

  private void want(Plan plan, Set<Column> columns) {
    boolean isNew = !wanted.containsKey(plan);
    Set<Column> own = new HashSet<>(columns);
    own.retainAll(plan.columns());
    if (!wanted.computeIfAbsent(plan, it -> new HashSet<>()).addAll(own) && !isNew) {
      return;
    } else if (plan instanceof Union union) {
      union.branches().forEach(it -> want(it.plan(), Expr.columnsOf(valuesOf(union, it))));
      return;
    }
    Set<Column> used = Expr.columnsOf(plan.expressions());
    used.addAll(wanted.get(plan));
    plan.inputs().forEach(it -> want(it, used));
  }

  private List<Expr> valuesOf(Union union, Relation branch) {
    return wantedOf(union, union.made()).stream()
        .map(it -> branch.values().get(union.made().indexOf(it)))
        .toList();
  }

  private List<Column> wantedOf(Plan plan, Iterable<Column> among) {
    List<Column> columns = new ArrayList<>();
    among.forEach(columns::add);
    columns.retainAll(wanted.get(plan));
    return columns;
  }

  private Data dataOf(Plan plan) {
    if (!written.containsKey(plan)) {
      written.put(plan, writeAnew(plan));
    }
    return written.get(plan);
  }

  private Data writeAnew(Plan plan) {
    if (plan instanceof Scan scan) {
      return scan.table() == null
          ? new Data(
              source,
              source.let("pipeline.oneRow(%s)", source.step("one row")),
              new RowType("Unit", List.of()),
              List.of())
          : new Data(
              source,
              source.let("%s", Source.include(scan.table())),
              tables.get(scan.table()),
              scan.made());
    } else if (plan instanceof Union union) {
      return union(union);
    } else if (plan instanceof Join join) {
      return join(join);
    }
    Data input = dataOf(plan.inputs().get(0));
    if (plan instanceof Aggregate aggregate) {
      return new GroupSteps(aggregate, input).write(wantedOf(plan, plan.made()));
    } else if (plan instanceof Window window) {
      return new WindowSteps(window, input).write(wantedOf(plan, plan.columns()));
    }
    return input.filter(plan.expressions());
  }

  private Data union(Union union) {
    List<Column> made = wantedOf(union, union.made());
    List<List<Code>> values =
        union.branches().stream()
            .map(it -> dataOf(it.plan()).row().values(valuesOf(union, it)))
            .toList();
    List<Slot> slots = new ArrayList<>();
    for (Column column : made) {
      slots.add(
          new Slot(
              column.type(), values.stream().anyMatch(it -> it.get(slots.size()).nullable()), ""));
    }
    RowType type = source.record(slots);
    List<String> parts = new ArrayList<>();
    for (Relation branch : union.branches()) {
      parts.add(dataOf(branch.plan()).map(type, values.get(parts.size()), made).rows());
    }
    // In pairs, since a job may have only so many steps in a row.
    while (parts.size() > 1) {
      parts.add(source.let("%s.union(%s)", parts.remove(0), parts.remove(0)));
    }
    return new Data(source, parts.get(0), type, made);
  }

  /** A null key equals nothing. Unless its row is kept all the same, it is not even saved. */
  private Data join(Join join) {
    boolean keepsLeft = join.kind() == Kind.LEFT || join.kind() == Kind.ANTI;
    boolean isPaired = join.kind() == Kind.INNER || join.kind() == Kind.LEFT;
    Set<Column> saved = Expr.columnsOf(join.expressions());
    saved.addAll(wanted.get(join));
    Data left = side(join, 0, keepsLeft).narrowedTo(saved);
    Data right = isPaired ? side(join, 1, false).narrowedTo(saved) : side(join, 1, false);
    List<Code> leftKey = left.row().values(keysOf(join, 0));
    List<Code> rightKey = right.row().values(keysOf(join, 1));
    List<Slot> slots = new ArrayList<>();
    for (Expr equality : join.expressions()) {
      Code a = leftKey.get(slots.size());
      Code b = rightKey.get(slots.size());
      boolean nullable =
          equality instanceof Expr.Call ? keepsLeft && a.nullable() : a.nullable() || b.nullable();
      slots.add(new Slot(a.type(), nullable, ""));
    }
    RowType key = source.record(slots);
    String method =
        join.kind() == Kind.INNER ? "join" : join.kind().name().toLowerCase(Locale.ROOT) + "Join";
    String start =
        "%s.%s(%s, %s"
            .formatted(
                left.groupBy(key, leftKey),
                method,
                source.step("join"),
                right.groupBy(key, rightKey));
    if (!isPaired) {
      return left.with(source.let("%s)", start));
    }
    Map<Column, Code> both = right.at(keepsLeft ? "b.get()" : "b");
    if (keepsLeft) {
      both.replaceAll(
          (column, it) ->
              new Code(
                  "(b.isEmpty() ? %s : %s)".formatted(Code.nullOf(it.type()).java(), it.java()),
                  it.type(),
                  true));
    }
    both.putAll(left.at("a"));
    List<Column> made = wantedOf(join, join.columns());
    List<Code> values = new Expressions(source, both).values(made);
    RowType type = Data.recordOf(source, values);
    return new Data(
        source,
        source.let("%s, %s.class, (a, b) -> %s)", start, type.name(), type.make(values)),
        type,
        made);
  }

  private Data side(Join join, int side, boolean keepsNulls) {
    Data rows = dataOf(join.inputs().get(side));
    return rows.filter(
        join.expressions().stream()
            .filter(it -> it instanceof Expr.Call && !keepsNulls)
            .map(it -> it.operands().get(side))
            .filter(it -> rows.row().value(it).nullable())
            .map(it -> Exprs.not(Exprs.isNull(it)))
            .toList());
  }

  private static List<Expr> keysOf(Join join, int side) {
    return join.expressions().stream().map(it -> it.operands().get(side)).toList();
  }
}
