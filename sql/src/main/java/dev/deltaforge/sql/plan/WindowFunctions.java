package dev.deltaforge.sql.plan;

import dev.deltaforge.sql.plan.Expr.Column;
import dev.deltaforge.sql.plan.Plan.Order;
import dev.deltaforge.sql.plan.Plan.Window;
import dev.deltaforge.sql.syntax.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.rel.RelFieldCollation.NullDirection;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowExclusion;
import org.apache.calcite.sql.SqlKind;

/** Plans one call with an OVER clause. */
final class WindowFunctions {
  private final RexOver over;
  private final RexWindow window;
  private final String name;
  private final List<Expr> partition;
  private final List<Expr> arguments;
  private final List<Order> order = new ArrayList<>();
  private final List<Expr> ties;
  private Plan plan;

  /** Takes all the values that later steps can see, as ties. */
  WindowFunctions(RexOver over, Function<RexNode, Expr> value, List<Expr> ties) {
    this.over = over;
    this.ties = ties;
    window = over.getWindow();
    name = over.getAggOperator().getName().replace("$SUM0", "SUM");
    partition = window.partitionKeys.stream().map(value).toList();
    arguments = over.getOperands().stream().map(value).toList();
    for (RexFieldCollation by : window.orderKeys) {
      order.add(
          new Order(
              value.apply(by.left),
              by.getDirection().isDescending(),
              by.getNullDirection() == NullDirection.FIRST));
    }
    if (over.ignoreNulls() || window.getExclude() != RexWindowExclusion.EXCLUDE_NO_OTHER) {
      throw Refusal.ofFunction(name, " with IGNORE NULLS or EXCLUDE");
    }
  }

  /** Returns the same rows, with the call's value. */
  Relation addTo(Plan rows) {
    plan = rows;
    Expr value =
        switch (name) {
          case "ROW_NUMBER" -> sorted(Window.ROW_NUMBER, Type.BIGINT);
          case "RANK" -> sorted("rank()", Type.BIGINT);
          case "DENSE_RANK" -> sorted("denseRank()", Type.BIGINT);
          case "LAG", "LEAD" -> neighbour();
          default -> aggregate();
        };
    if (over.getAggOperator().getKind() == SqlKind.SUM0) {
      value = Exprs.coalesce(value, Exprs.of(0));
    }
    return new Relation(plan, List.of(Exprs.cast(value, Type.of(over.getType()))));
  }

  private Expr neighbour() {
    Type type = Type.of(over.getType());
    return sorted(
        "%s(%dL, $0, $1)"
            .formatted(
                name.equals("LAG") ? "lag" : "lead",
                arguments.size() > 1 ? countIn(over.getOperands().get(1)) : 1),
        type,
        Exprs.cast(arguments.get(0), type),
        arguments.size() > 2 ? Exprs.cast(arguments.get(2), type) : Exprs.nullOf(type));
  }

  private Expr aggregate() {
    if (arguments.size() > 1) {
      throw Refusal.ofFunction(name);
    }
    Expr argument = arguments.isEmpty() ? Expr.TRUE : arguments.get(0);
    boolean fromFirst = window.getLowerBound().isUnboundedPreceding();
    boolean toOwn = window.getUpperBound().isCurrentRow();
    if (fromFirst
        && (window.getUpperBound().isUnboundedFollowing()
            || (toOwn && !window.isRows() && order.isEmpty()))) {
      var aggregates = new Aggregates();
      Expr value =
          Aggregates.valueOf(
              name, argument, (fold, it) -> aggregates.add(fold, it, over.isDistinct()));
      Relation groups = aggregates.groupBy(new Relation(plan, partition));
      List<Expr> keys = new ArrayList<>();
      partition.forEach(it -> keys.add(Exprs.same(it, groups.values().get(keys.size()))));
      plan = Filters.join(List.of(plan, groups.plan()), keys);
      return value;
    } else if (over.isDistinct()
        || !toOwn
        || !(fromFirst || (window.isRows() && window.getLowerBound().isPreceding()))) {
      throw Refusal.of("This window's frame, or DISTINCT in it,", "OVER");
    }
    String frame =
        fromFirst
            ? "running(" + !window.isRows()
            : "sliding(" + countIn(window.getLowerBound().getOffset()) + "L";
    return Aggregates.valueOf(
        name,
        argument,
        (fold, it) ->
            sorted("%s, \"%s\", $0)".formatted(frame, fold), Aggregates.typeOf(fold, it), it));
  }

  private Expr sorted(String function, Type type, Expr... operands) {
    if (order.isEmpty()) {
      throw Refusal.ofChance(name + " without ORDER BY", name);
    }
    var result = new Column(type);
    plan =
        new Window(
            plan, partition, order, ties, function, List.of(operands), result, Long.MAX_VALUE);
    return result;
  }

  private long countIn(RexNode count) {
    if (count instanceof RexLiteral literal
        && !literal.isNull()
        && literal.getValueAs(Long.class) >= 0) {
      return literal.getValueAs(Long.class);
    }
    throw Refusal.ofFunction(name, " with an offset that is negative or computed");
  }
}
