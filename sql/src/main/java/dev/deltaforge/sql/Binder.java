package dev.deltaforge.sql;

import com.google.common.collect.Sets;
import dev.deltaforge.sql.Names.Clash;
import dev.deltaforge.sql.Names.Column;
import dev.deltaforge.sql.Names.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.Litmus;

/**
 * Copies a query so that Calcite has no name left to interpret. Each table and column gets an alias
 * that no other has, and each column names its table. Stars, USING, NATURAL and aliases are written
 * out.
 *
 * @param tables the columns of each table, view and WITH query in reach
 * @param taken the aliases so far
 */
record Binder(Map<String, List<Output>> tables, Set<String> taken) {
  /** A column of a table or query, which Calcite knows as {@code inner}. */
  record Output(String name, boolean isNamed, Width width, String inner) {
    Output called(String other) {
      return new Output(other, true, width, inner);
    }
  }

  record Query(SqlNode node, List<Output> columns) {}

  /** A FROM clause: its tables by alias, and the columns that its star stands for. */
  record From(SqlNode node, Map<String, List<Column>> tables, List<Column> columns) {}

  static Query bind(SqlNode query, Map<String, List<Output>> tables) {
    return new Binder(tables, new TreeSet<>(String.CASE_INSENSITIVE_ORDER)).query(query, null);
  }

  static <T> Map<String, T> byName(Map<String, T> first) {
    Map<String, T> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    all.putAll(first);
    return all;
  }

  static Refusal refusal(SqlNode place, String problem) {
    return Refusal.at(place.getParserPosition().getLineNum(), problem);
  }

  static boolean same(SqlNode a, SqlNode b) {
    return a.equalsDeep(b, Litmus.IGNORE);
  }

  Query query(SqlNode written, Names outer) {
    if (written instanceof SqlSelect select) {
      return select(select, outer);
    } else if (written instanceof SqlWith with) {
      return with(with, outer);
    }
    SqlCall call = (SqlCall) written;
    List<Query> parts =
        call.getOperandList().stream()
            .map(
                it ->
                    call.getKind() == SqlKind.VALUES ? row((SqlCall) it, outer) : query(it, outer))
            .toList();
    List<Output> columns = new ArrayList<>();
    for (Output first : parts.get(0).columns) {
      Width width = first.width;
      for (Query part : parts) {
        if (part.columns.size() != parts.get(0).columns.size()) {
          throw refusal(part.node, "These rows have another number of columns than those before");
        }
        width = width.or(part.columns.get(columns.size()).width);
      }
      columns.add(new Output(first.name, first.isNamed, width, first.inner));
    }
    List<SqlNode> nodes = parts.stream().map(Query::node).toList();
    return new Query(call.getOperator().createCall(call.getParserPosition(), nodes), columns);
  }

  private Query row(SqlCall row, Names outer) {
    List<Value> values = row.getOperandList().stream().map(names(null, outer)::value).toList();
    List<Output> columns = new ArrayList<>();
    for (Value value : values) {
      String name = "column" + (columns.size() + 1);
      columns.add(new Output(name, false, value.width(), name));
    }
    List<SqlNode> nodes = values.stream().map(Value::node).toList();
    return new Query(row.getOperator().createCall(row.getParserPosition(), nodes), columns);
  }

  private Query with(SqlWith with, Names outer) {
    var items = new SqlNodeList(with.getParserPosition());
    Binder binder = this;
    for (SqlNode node : with.withList) {
      SqlWithItem item = (SqlWithItem) node;
      Query query = binder.query(item.query, outer);
      items.add(
          new SqlWithItem(item.getParserPosition(), item.name, null, query.node, item.recursive));
      binder = new Binder(byName(binder.tables), taken);
      binder.tables.put(
          item.name.getSimple(),
          renamed(query.columns, item.columnList == null ? List.of() : item.columnList));
    }
    Query body = binder.query(with.body, outer);
    return new Query(new SqlWith(with.getParserPosition(), items, body.node), body.columns);
  }

  private Names names(From from, Names outer) {
    From own = from == null ? new From(null, Map.of(), List.of()) : from;
    return new Names(this, outer, own, List.of(), Clash.COLUMN_WINS);
  }

  private Query select(SqlSelect written, Names outer) {
    SqlParserPos at = written.getParserPosition();
    Set<String> outerTables = outer == null ? Set.of() : Set.copyOf(taken);
    Names names = names(written.getFrom() == null ? null : from(written.getFrom(), outer), outer);
    Set<String> ownTables = Sets.difference(taken, outerTables).immutableCopy();
    List<Column> items = new ArrayList<>();
    var list = new SqlNodeList(at);
    List<Output> columns = new ArrayList<>();
    List<SqlNode> asWritten = new ArrayList<>();
    for (SqlNode item : written.getSelectList()) {
      for (Column column : columnsOf(item, names)) {
        String inner = unique(column.isNamed() ? column.name() : "column", taken);
        SqlNode value = column.at(item).node();
        list.add(SqlStdOperatorTable.AS.createCall(at, value, new SqlIdentifier(inner, at)));
        columns.add(new Output(column.name(), column.isNamed(), column.width(), inner));
        items.add(column);
        asWritten.add(SqlUtil.stripAs(item));
      }
    }
    SqlSelect select = QueryParser.select((SqlNodeList) written.operand(0), list);
    select.setFrom(names.from().node);
    select.setWhere(names.node(written.getWhere()));
    Names later = names.with(items, Clash.COLUMN_WINS);
    if (written.getGroup() != null) {
      SqlNodeList keys =
          each(written.getGroup(), it -> key(it, later, names.from().columns, asWritten));
      for (SqlNode key : List.copyOf(keys)) {
        SqlNode value = selected(key, asWritten);
        copiesOf(value, asWritten).filter(it -> !same(it, key)).forEach(keys::add);
      }
      select.setGroupBy(keys);
    }
    // PostgreSQL refuses a column that no group has, so there the alias is meant, as elsewhere.
    List<SqlNode> groups =
        select.getGroup() == null
            ? List.of()
            : select.getGroup().stream().map(it -> selected(it, list)).toList();
    Clash ungrouped =
        (name, column, alias) ->
            column instanceof SqlIdentifier
                && groups.stream().noneMatch(group -> has(group, it -> same(it, column)));
    select.setHaving(names.with(items, ungrouped).node(written.getHaving()));
    select.setQualify(names.with(items, Clash.REFUSED).node(written.getQualify()));
    if (written.hasOrderBy()) {
      select.setOrderBy(each(written.getOrderList(), it -> key(it, later, List.of(), asWritten)));
    }
    OuterColumns.hideIn(select, outerTables, ownTables, groups);
    SqlNodeList order = select.getOrderList();
    if (order != null && written.isDistinct() && order.stream().allMatch(Binder::isOrdinal)) {
      // Calcite does not always find a selected value again among the distinct ones.
      select.setOrderBy(null);
      SqlNode rows =
          SqlStdOperatorTable.AS.createCall(
              at, select, new SqlIdentifier(unique("rows", taken), at));
      select = QueryParser.allOf(rows);
      select.setOrderBy(order);
    }
    select.setOffset(written.getOffset());
    select.setFetch(written.getFetch());
    return new Query(select, columns);
  }

  private static List<Column> columnsOf(SqlNode item, Names names) {
    if (item instanceof SqlIdentifier star && star.isStar()) {
      List<Column> all = star.names.size() == 1 ? names.from().columns : names.table(star);
      if (all.isEmpty()) {
        throw refusal(star, "This star stands for no column");
      }
      return all;
    }
    SqlNode written = SqlUtil.stripAs(item);
    Value value = names.value(written);
    SqlNode name = item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(1) : item;
    // Binding it again for its first use would double the work at each level of subqueries.
    List<SqlNode> unused = new ArrayList<>(List.of(value.node()));
    Function<SqlParserPos, SqlNode> node =
        at -> unused.isEmpty() ? names.node(written) : unused.remove(0);
    return List.of(
        name instanceof SqlIdentifier own
            ? new Column(own.names.get(own.names.size() - 1), true, value.width(), node)
            : new Column(value.name(), false, value.width(), node));
  }

  private static SqlNode selected(SqlNode key, List<SqlNode> items) {
    int number = key instanceof SqlNumericLiteral ordinal ? ordinal.intValue(true) : 0;
    return 0 < number && number <= items.size() ? items.get(number - 1) : key;
  }

  static boolean has(SqlNode whole, Predicate<SqlNode> part) {
    List<SqlNode> operands =
        whole instanceof SqlCall call
            ? call.getOperandList()
            : whole instanceof SqlNodeList list ? list : List.of();
    return whole != null && (part.test(whole) || operands.stream().anyMatch(it -> has(it, part)));
  }

  private static boolean isOrdinal(SqlNode key) {
    return isDirection(key) ? isOrdinal(((SqlCall) key).operand(0)) : key instanceof SqlLiteral;
  }

  private static boolean isDirection(SqlNode key) {
    return key.getKind().name().matches("DESCENDING|NULLS_.*");
  }

  /** In GROUP BY and ORDER BY, a bare name is a selected column, unless one of these hides it. */
  private static SqlNode key(
      SqlNode key, Names names, List<Column> hiding, List<SqlNode> selected) {
    SqlParserPos at = key.getParserPosition();
    if (isDirection(key)) {
      SqlCall call = (SqlCall) key;
      return call.getOperator().createCall(at, key(call.operand(0), names, hiding, selected));
    } else if (key instanceof SqlLiteral
        && !key.toString().matches("\\d{1,9}|(DATE|TIMESTAMP) .*")) {
      throw refusal(key, "A constant in GROUP BY or ORDER BY must be the number of a column");
    } else if (key instanceof SqlIdentifier name
        && name.isSimple()
        && Names.called(name.getSimple(), hiding).isEmpty()) {
      List<Column> found = Names.called(name.getSimple(), names.aliases());
      if (!found.isEmpty()) {
        SqlNode first = found.get(0).at(key).node();
        boolean agree = found.stream().allMatch(it -> same(it.at(key).node(), first));
        int index = names.aliases().indexOf(agree ? found.get(0) : Names.only(key, found));
        return SqlLiteral.createExactNumeric(Integer.toString(index + 1), at);
      }
    }
    return copiesOf(key, selected).findFirst().orElseGet(() -> names.node(key));
  }

  /**
   * Returns the numbers of the columns that are written as a value is, if it has a subquery. Each
   * binding of that has other aliases, so Calcite would take it for another value.
   */
  private static Stream<SqlNode> copiesOf(SqlNode value, List<SqlNode> selected) {
    return IntStream.range(0, has(value, SqlSelect.class::isInstance) ? selected.size() : 0)
        .filter(
            i ->
                same(value, selected.get(i)) && value.toString().equals(selected.get(i).toString()))
        .mapToObj(
            i -> SqlLiteral.createExactNumeric(Integer.toString(i + 1), value.getParserPosition()));
  }

  private From from(SqlNode written, Names outer) {
    if (written instanceof SqlJoin join) {
      return Joins.bind(
          join, from(join.getLeft(), outer), from(join.getRight(), outer), it -> names(it, outer));
    }
    SqlParserPos at = written.getParserPosition();
    List<SqlNode> parts =
        written.getKind() == SqlKind.AS ? ((SqlCall) written).getOperandList() : List.of(written);
    SqlNode rows = parts.get(0);
    Query query =
        rows instanceof SqlIdentifier table
            ? new Query(table.clone(at), tables.get(table.getSimple()))
            : query(rows, outer);
    if (query.columns == null) {
      throw refusal(rows, "Object '%s' not found".formatted(rows));
    }
    String name =
        parts.get(parts.size() > 1 ? 1 : 0) instanceof SqlIdentifier own ? own.getSimple() : "";
    String alias = unique(name.isEmpty() ? "subquery" : name, taken);
    List<Column> columns = new ArrayList<>();
    List<SqlNode> operands = new ArrayList<>(List.of(query.node, new SqlIdentifier(alias, at)));
    for (Output it : renamed(query.columns, parts.stream().skip(2).toList())) {
      String inner = unique(it.inner, taken);
      operands.add(new SqlIdentifier(inner, at));
      columns.add(
          new Column(
              it.name, it.isNamed, it.width, use -> new SqlIdentifier(List.of(alias, inner), use)));
    }
    SqlNode node = SqlStdOperatorTable.AS.createCall(at, operands);
    return new From(node, byName(name.isEmpty() ? Map.of() : Map.of(name, columns)), columns);
  }

  private static List<Output> renamed(List<Output> columns, List<SqlNode> names) {
    List<Output> all = new ArrayList<>(columns);
    if (names.size() > all.size()) {
      throw refusal(names.get(0), "There are more names than the %d columns".formatted(all.size()));
    }
    for (int i = 0; i < names.size(); i++) {
      all.set(i, all.get(i).called(((SqlIdentifier) names.get(i)).getSimple()));
    }
    return all;
  }

  private static String unique(String name, Set<String> used) {
    String own = name;
    for (int i = 2; !used.add(own); i++) {
      own = name + "#" + i;
    }
    return own;
  }

  private static SqlNodeList each(SqlNodeList list, Function<SqlNode, SqlNode> change) {
    return new SqlNodeList(list.stream().map(change).toList(), list.getParserPosition());
  }
}
