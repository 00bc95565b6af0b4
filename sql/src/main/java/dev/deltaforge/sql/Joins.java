package dev.deltaforge.sql;

import dev.deltaforge.sql.Binder.From;
import dev.deltaforge.sql.Names.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Gives a join its columns. USING and NATURAL become an ON, and merge each pair into one. */
final class Joins {
  private Joins() {}

  static From bind(SqlJoin join, From left, From right, Function<From, Names> namesIn) {
    SqlParserPos at = join.getRight().getParserPosition();
    Map<String, List<Column>> tables = Binder.byName(left.tables());
    for (var table : right.tables().entrySet()) {
      if (tables.put(table.getKey(), table.getValue()) != null) {
        throw Binder.refusal(join.getRight(), "Two tables are called " + table.getKey());
      }
    }
    List<Column> merged = new ArrayList<>();
    List<Column> others = new ArrayList<>(Relation.concat(left.columns(), right.columns()));
    SqlNode condition;
    if (join.isNatural() || join.getCondition() instanceof SqlNodeList) {
      List<SqlNode> tests = new ArrayList<>();
      for (SqlNode name :
          join.isNatural() ? shared(left, right, at) : (SqlNodeList) join.getCondition()) {
        Column a = Names.only(name, Names.called(name.toString(), left.columns()));
        Column b = Names.only(name, Names.called(name.toString(), right.columns()));
        if (!others.removeAll(List.of(a, b))) {
          throw Binder.refusal(name, "USING has " + name + " twice");
        }
        tests.add(SqlStdOperatorTable.EQUALS.createCall(at, a.at(name).node(), b.at(name).node()));
        merged.add(merge(join.getJoinType(), a, b));
      }
      condition =
          tests.stream()
              .reduce((a, b) -> SqlStdOperatorTable.AND.createCall(at, a, b))
              .orElse(SqlLiteral.createBoolean(true, at));
    } else {
      condition = namesIn.apply(new From(null, tables, others)).node(join.getCondition());
    }
    SqlNode node =
        QueryParser.join(left.node(), false, join.getJoinType(), right.node(), condition);
    return new From(node, tables, Relation.concat(merged, others));
  }

  private static List<SqlNode> shared(From left, From right, SqlParserPos at) {
    return left.columns().stream()
        .map(Column::name)
        .filter(it -> !it.isEmpty() && !Names.called(it, right.columns()).isEmpty())
        .<SqlNode>map(it -> new SqlIdentifier(it, at))
        .toList();
  }

  private static Column merge(JoinType type, Column a, Column b) {
    Width width = a.width().or(b.width());
    boolean differ = a.width() != b.width() && !width.isWhole();
    Function<SqlParserPos, SqlNode> node = type == JoinType.RIGHT ? b.node() : a.node();
    if (type == JoinType.FULL || differ) {
      node =
          at -> SqlStdOperatorTable.COALESCE.createCall(at, a.node().apply(at), b.node().apply(at));
    }
    return new Column(a.name(), a.isNamed(), width, node);
  }
}
