package dev.deltaforge.sql;

import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.util.SqlShuttle;

/**
 * An outer query's column is a constant for a subquery's groups, but Calcite refuses it as not
 * grouped. It accepts {@code (SELECT column)}.
 */
final class OuterColumns extends SqlShuttle {
  private final Set<String> outerTables;
  private final Set<String> ownTables;
  private final List<SqlNode> groups;
  private boolean hasAggregate;

  private OuterColumns(Set<String> outerTables, Set<String> ownTables, List<SqlNode> groups) {
    this.outerTables = outerTables;
    this.ownTables = ownTables;
    this.groups = groups;
  }

  /** Writes them so in a query that has groups, and refuses an aggregate that has no others. */
  static void hideIn(
      SqlSelect select, Set<String> outerTables, Set<String> ownTables, List<SqlNode> groups) {
    var hider = new OuterColumns(outerTables, ownTables, groups);
    SqlNodeList items = hider.copyOf(select.getSelectList());
    SqlNode having = select.getHaving() == null ? null : select.getHaving().accept(hider);
    SqlNodeList order = hider.copyOf(select.getOrderList());
    var unused = select.getQualify() == null ? null : select.getQualify().accept(hider);
    if (hider.hasAggregate || having != null || !groups.isEmpty()) {
      select.setSelectList(items);
      select.setHaving(having);
      select.setOrderBy(order);
    }
  }

  private SqlNodeList copyOf(SqlNodeList values) {
    return values == null ? null : (SqlNodeList) values.accept(this);
  }

  @Override
  public SqlNode visit(SqlCall call) {
    boolean isAggregate = call.getOperator().getName().matches("FILTER|" + CallParser.AGGREGATES);
    hasAggregate |= isAggregate;
    if (isAggregate && uses(call, outerTables) && !uses(call, ownTables)) {
      // That is an aggregate of the outer query, which Calcite would compute here.
      SqlCall function = call.getKind() == SqlKind.FILTER ? call.operand(0) : call;
      throw Refusal.ofFunction(
          function.getOperator().getName(), " of only an outer query's columns");
    }
    return isAggregate || call.isA(SqlKind.QUERY) || isGroup(call) ? call : super.visit(call);
  }

  @Override
  public SqlNode visit(SqlIdentifier name) {
    return name.isSimple() || !outerTables.contains(name.names.get(0)) || isGroup(name)
        ? name
        : QueryParser.select(
            new SqlNodeList(name.getParserPosition()),
            new SqlNodeList(List.of(name), name.getParserPosition()));
  }

  private static boolean uses(SqlNode value, Set<String> tables) {
    return Binder.has(
        value,
        it ->
            it instanceof SqlIdentifier name
                && !name.isSimple()
                && tables.contains(name.names.get(0)));
  }

  private boolean isGroup(SqlNode value) {
    return groups.stream().anyMatch(it -> Binder.same(SqlUtil.stripAs(it), value));
  }
}
