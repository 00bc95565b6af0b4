package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Reads a query into Calcite's tree. The grammar is the list in docs/reference/sql.md, so all else
 * is refused. Calcite's own parsers take far more, and group some of it unlike PostgreSQL.
 */
final class QueryParser {
  private final Statement words;
  private final ValueParser values;

  QueryParser(Statement words) {
    this.words = words;
    values = new ValueParser(words, this);
  }

  SqlNode query() {
    SqlParserPos at = words.position();
    if (words.accept("WITH RECURSIVE")) {
      throw Refusal.of("WITH RECURSIVE");
    }
    SqlNodeList with = words.accept("WITH") ? list(this::withItem) : null;
    SqlNode body = intersection();
    while (words.nextIs("UNION|EXCEPT")) {
      SqlOperator set =
          words.accept("UNION ALL")
              ? SqlStdOperatorTable.UNION_ALL
              : words.nextIs("UNION")
                  ? distinct("UNION", SqlStdOperatorTable.UNION)
                  : distinct("EXCEPT", SqlStdOperatorTable.EXCEPT);
      body = set.createCall(at, body, intersection());
    }
    body = ordered(body);
    return with == null ? body : new SqlWith(at, with, body);
  }

  /** Returns whether a query comes next, which may start with one in parentheses. */
  boolean isAtQuery() {
    int depth = 0;
    while (words.peek(depth).equals("(")) {
      depth++;
    }
    boolean isQuery = words.peek(depth).matches("SELECT|WITH|VALUES");
    for (int i = depth, open = depth; isQuery && depth > 0 && !words.peek(i).isEmpty(); i++) {
      open += words.peek(i).equals("(") ? 1 : words.peek(i).equals(")") ? -1 : 0;
      if (open < depth) {
        depth--;
        isQuery = words.peek(i + 1).matches("\\)|UNION|INTERSECT|EXCEPT|ORDER|LIMIT|OFFSET|FETCH");
      }
    }
    return isQuery;
  }

  SqlNodeList list(Supplier<SqlNode> item) {
    var all = new SqlNodeList(words.position());
    do {
      all.add(item.get());
    } while (words.accept(","));
    return all;
  }

  <T> T enclosed(Supplier<T> part) {
    words.expect("(");
    T result = part.get();
    words.expect(")");
    return result;
  }

  SqlNode sortKey() {
    SqlParserPos at = words.position();
    SqlNode key = values.value();
    if (!words.accept("ASC") && words.accept("DESC")) {
      key = SqlStdOperatorTable.DESC.createCall(at, key);
    }
    if (words.accept("NULLS FIRST")) {
      return SqlStdOperatorTable.NULLS_FIRST.createCall(at, key);
    }
    return words.accept("NULLS LAST") ? SqlStdOperatorTable.NULLS_LAST.createCall(at, key) : key;
  }

  private SqlNode withItem() {
    SqlParserPos at = words.position();
    SqlNode name = name();
    SqlNodeList columns = words.nextIs("\\(") ? enclosed(() -> list(this::name)) : null;
    words.expect("AS");
    SqlNode query = enclosed(this::query);
    return new SqlWithItem(
        at, (SqlIdentifier) name, columns, query, SqlLiteral.createBoolean(false, at));
  }

  private SqlOperator distinct(String word, SqlOperator set) {
    if (words.accept(word + " ALL")) {
      throw Refusal.of(word + " ALL");
    } else if (!words.accept(word + " DISTINCT")) {
      words.expect(word);
    }
    return set;
  }

  private SqlNode intersection() {
    SqlParserPos at = words.position();
    SqlNode rows = simple();
    while (words.nextIs("INTERSECT")) {
      rows = distinct("INTERSECT", SqlStdOperatorTable.INTERSECT).createCall(at, rows, simple());
    }
    return rows;
  }

  private SqlNode simple() {
    SqlParserPos at = words.position();
    if (words.nextIs("\\(")) {
      return enclosed(this::query);
    } else if (words.accept("VALUES")) {
      Supplier<SqlNode> row =
          () -> SqlStdOperatorTable.ROW.createCall(at, items(enclosed(() -> list(values::value))));
      return SqlStdOperatorTable.VALUES.createCall(at, items(list(row)));
    } else if (!words.accept("SELECT")) {
      throw words.unexpected("a query");
    }
    var marks = new SqlNodeList(at);
    if (!words.accept("ALL") && words.accept("DISTINCT")) {
      marks.add(SqlSelectKeyword.DISTINCT.symbol(at));
    }
    SqlSelect select = select(marks, list(this::item));
    if (words.accept("FROM")) {
      select.setFrom(
          list(this::joins).stream()
              .reduce((a, b) -> join(a, false, JoinType.COMMA, b, null))
              .orElseThrow());
    }
    select.setWhere(words.accept("WHERE") ? values.value() : null);
    select.setGroupBy(words.accept("GROUP BY") ? list(values::value) : null);
    select.setHaving(words.accept("HAVING") ? values.value() : null);
    select.setQualify(words.accept("QUALIFY") ? values.value() : null);
    return select;
  }

  static List<SqlNode> items(SqlNodeList list) {
    return new ArrayList<>(list);
  }

  static SqlSelect select(SqlNodeList marks, SqlNodeList items) {
    SqlParserPos at = items.getParserPosition();
    return new SqlSelect(
        at, marks, items, null, null, null, null, null, null, null, null, null, null);
  }

  static SqlSelect allOf(SqlNode rows) {
    SqlParserPos at = rows.getParserPosition();
    SqlSelect select = select(new SqlNodeList(at), SqlNodeList.of(SqlIdentifier.star(at)));
    select.setFrom(rows);
    return select;
  }

  /** Adds the ORDER BY and the limits that follow a query. */
  private SqlNode ordered(SqlNode query) {
    SqlParserPos at = words.position();
    SqlNodeList order = words.accept("ORDER BY") ? list(this::sortKey) : null;
    SqlNode limit = limit();
    SqlNode offset = words.accept("OFFSET") ? count() : null;
    words.skip(offset == null ? "" : "ROWS?");
    limit = limit == null ? limit() : limit;
    if (order == null && limit == null && offset == null) {
      return query;
    }
    SqlSelect select =
        query instanceof SqlSelect own && own.getFetch() == null && own.getOffset() == null
            ? own
            : allOf(query);
    select.setOrderBy(order == null ? select.getOrderList() : order);
    select.setFetch(limit);
    select.setOffset(offset);
    return select;
  }

  private SqlNode limit() {
    if (words.accept("FETCH FIRST") || words.accept("FETCH NEXT")) {
      SqlNode count =
          words.nextIs("ROWS?") ? SqlLiteral.createExactNumeric("1", words.position()) : count();
      words.skip("ROWS?");
      words.expect("ONLY");
      return count;
    }
    return !words.accept("LIMIT ALL") && words.accept("LIMIT") ? count() : null;
  }

  private SqlNode count() {
    SqlParserPos at = words.position();
    return SqlLiteral.createExactNumeric(words.take("\\d{1,18}", "a number of rows"), at);
  }

  private SqlNode item() {
    SqlParserPos at = words.position();
    if (words.accept("*")) {
      return SqlIdentifier.star(at);
    } else if (words.peek(1).equals(".") && words.peek(2).equals("*")) {
      String table = words.name();
      words.expect(". *");
      return new SqlIdentifier(List.of(table, ""), at);
    }
    SqlNode value = values.value();
    return hasAlias() ? SqlStdOperatorTable.AS.createCall(at, value, name()) : value;
  }

  private boolean hasAlias() {
    return words.accept("AS") || words.isAtName();
  }

  private SqlNode name() {
    SqlParserPos at = words.position();
    return new SqlIdentifier(words.name(), at);
  }

  /** A join binds more tightly than a comma. */
  private SqlNode joins() {
    SqlNode rows = table();
    while (words.nextIs("JOIN|NATURAL|INNER|LEFT|RIGHT|FULL|CROSS")) {
      boolean isNatural = words.accept("NATURAL");
      JoinType type = JoinType.INNER;
      if (words.nextIs("LEFT|RIGHT|FULL") || (!isNatural && words.nextIs("CROSS"))) {
        type = JoinType.valueOf(words.peek(0));
        words.expect(type.name());
      }
      words.skip(type == JoinType.INNER ? "INNER" : "OUTER");
      words.expect("JOIN");
      SqlNode right = table();
      SqlNode condition = null;
      if (!isNatural && type != JoinType.CROSS) {
        if (words.accept("USING")) {
          condition = enclosed(() -> list(this::name));
        } else {
          words.expect("ON");
          condition = values.value();
        }
      }
      rows = join(rows, isNatural, type, right, condition);
    }
    return rows;
  }

  /** The condition is null, a value, or the list of a USING. */
  static SqlCall join(
      SqlNode left, boolean isNatural, JoinType type, SqlNode right, SqlNode condition) {
    SqlParserPos at = right.getParserPosition();
    JoinConditionType kind = condition == null ? JoinConditionType.NONE : JoinConditionType.ON;
    SqlLiteral natural = SqlLiteral.createBoolean(isNatural, at);
    return new SqlJoin(at, left, natural, type.symbol(at), right, kind.symbol(at), condition);
  }

  private SqlNode table() {
    SqlParserPos at = words.position();
    SqlNode rows;
    if (words.nextIs("\\(")) {
      rows = enclosed(() -> isAtQuery() ? query() : joins());
    } else if (words.isAtName()) {
      rows = name();
    } else {
      throw words.unexpected("a table");
    }
    // As an alias, the word would make an inner join of what other dialects mean.
    if (words.nextIs("ANTI|SEMI|ASOF|POSITIONAL") && words.peek(1).matches("JOIN|LEFT")) {
      throw Refusal.ofFunction(words.peek(0), " JOIN");
    } else if (rows.getKind() == SqlKind.JOIN || rows.getKind() == SqlKind.AS || !hasAlias()) {
      return rows;
    }
    List<SqlNode> operands = new ArrayList<>(List.of(rows, name()));
    if (words.nextIs("\\(")) {
      operands.addAll(enclosed(() -> list(this::name)));
    }
    return SqlStdOperatorTable.AS.createCall(at, operands);
  }
}
