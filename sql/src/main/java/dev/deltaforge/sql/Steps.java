package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Aggregate;
import dev.deltaforge.sql.Plan.Join;
import dev.deltaforge.sql.Plan.Kind;
import dev.deltaforge.sql.Plan.Scan;
import dev.deltaforge.sql.Plan.Union;
import dev.deltaforge.sql.Plan.Window;
import dev.deltaforge.sql.RowType.Slot;
import java.util.ArrayList;
import java.util.Collection;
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

  private List<Column> wantedOf(Plan plan, Collection<Column> among) {
    return among.stream().filter(wanted.get(plan)::contains).toList();
  }

  private Data dataOf(Plan plan) {
    if (!written.containsKey(plan)) {
      written.put(plan, writeAnew(plan));
    }
    return written.get(plan);
  }

  private Data writeAnew(Plan plan) {
    if (plan == Scan.ONE_ROW) {
      String row = source.let("pipeline.oneRow(%s)", source.step("one row"));
      return new Data(source, row, new RowType("Unit", List.of()), List.of());
    } else if (plan instanceof Scan scan) {
      String rows = source.let(Source.include(scan.table()));
      return new Data(source, rows, tables.get(scan.table()), scan.made());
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
      boolean nullable = values.stream().anyMatch(it -> it.get(slots.size()).nullable());
      slots.add(new Slot(column.type(), nullable, ""));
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
    List<Code> leftKey = left.row().values(Exprs.sides(join.expressions(), 0));
    List<Code> rightKey = right.row().values(Exprs.sides(join.expressions(), 1));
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
        "%s.%s(%s, ".formatted(left.groupBy(key, leftKey), method, source.step("join"))
            + right.groupBy(key, rightKey);
    if (!isPaired) {
      return left.with(source.let(start + ")"));
    }
    Map<Column, Code> both = right.at(keepsLeft ? "b.get()" : "b");
    if (keepsLeft) {
      both.replaceAll((column, it) -> it.unless("b.isEmpty()"));
    }
    both.putAll(left.at("a"));
    List<Column> made = wantedOf(join, join.columns());
    List<Code> values = new Expressions(source, both).values(made);
    RowType type = source.recordOf(values);
    String rows = source.let("%s, %s.class, (a, b) -> %s)", start, type.name(), type.make(values));
    return new Data(source, rows, type, made);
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
}
