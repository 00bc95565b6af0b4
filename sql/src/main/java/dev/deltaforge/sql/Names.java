package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * What the names in one clause mean, by PostgreSQL's rules: the clause's own tables come first, and
 * then those of the queries around it. An alias is the last resort, where a clause allows one.
 *
 * @param clash what a name means that is both a column of the clause's tables and an alias
 */
record Names(Binder binder, Names outer, Binder.From from, List<Column> aliases, Clash clash) {
  /** Decides between the two values. */
  interface Clash {
    Clash COLUMN_WINS = (name, column, alias) -> false;

    /** Dialects differ in QUALIFY, which PostgreSQL lacks. */
    Clash REFUSED =
        (name, column, alias) -> {
          if (!Binder.same(column, alias)) {
            throw Binder.refusal(
                name, name + " is both a column and an alias here. Rename the alias");
          }
          return false;
        };

    boolean meansAlias(SqlNode name, SqlNode column, SqlNode alias);
  }

  /** An expression whose names are all qualified, and PostgreSQL's name for it, if it has one. */
  record Value(SqlNode node, Width width, String name) {}

  /**
   * A column that can be named. Calcite changes nodes in place, so each use gets its own.
   *
   * @param isNamed false if the name is only implied, as by a function
   */
  record Column(String name, boolean isNamed, Width width, Function<SqlParserPos, SqlNode> node) {
    Value at(SqlNode use) {
      return new Value(node.apply(use.getParserPosition()), width, name);
    }
  }

  Names with(List<Column> otherAliases, Clash rule) {
    return new Names(binder, outer, from, otherAliases, rule);
  }

  private Names withoutAliases() {
    return with(List.of(), Clash.COLUMN_WINS);
  }

  /** Returns the columns of this name. One that is only implied yields to one that is written. */
  static List<Column> called(String name, List<Column> columns) {
    List<Column> all = columns.stream().filter(it -> it.name.equalsIgnoreCase(name)).toList();
    List<Column> named = all.stream().filter(Column::isNamed).toList();
    return named.isEmpty() ? all : named;
  }

  static Column only(SqlNode name, List<Column> found) {
    if (found.size() != 1) {
      String problem = found.isEmpty() ? "not found" : "is ambiguous";
      throw Binder.refusal(name, "Column '%s' %s".formatted(name, problem));
    }
    return found.get(0);
  }

  /** Returns the columns of the nearest table that has this name. */
  List<Column> table(SqlIdentifier name) {
    List<Column> columns = from.tables().get(name.names.get(0));
    if (columns == null && outer == null) {
      throw Binder.refusal(name, "Table '%s' not found".formatted(name.names.get(0)));
    }
    return columns == null ? outer.table(name) : columns;
  }

  SqlNode node(SqlNode written) {
    return written == null ? null : value(written).node;
  }

  Value value(SqlNode written) {
    SqlParserPos at = written.getParserPosition();
    if (written instanceof SqlIdentifier name && !name.isStar()) {
      return column(name).at(name);
    } else if (written.isA(SqlKind.QUERY)) {
      Binder.Query query = binder.query(written, withoutAliases());
      return new Value(query.node(), query.columns().get(0).width(), query.columns().get(0).name());
    } else if (written instanceof SqlNodeList list) {
      List<Value> all = list.stream().map(this::value).toList();
      var nodes = new SqlNodeList(all.stream().map(Value::node).toList(), at);
      return new Value(nodes, all.stream().map(Value::width).reduce(Width.INTEGER, Width::or), "");
    } else if (written instanceof SqlCase cases) {
      Value results = value(cases.getThenOperands());
      Value last = value(cases.getElseOperand());
      var tests = (SqlNodeList) node(cases.getWhenOperands());
      var copy = new SqlCase(at, null, tests, (SqlNodeList) results.node, last.node);
      return new Value(copy, results.width.or(last.width), last.name);
    } else if (written instanceof SqlCall call) {
      return call(call);
    }
    SqlNode copy = written instanceof SqlLiteral ? written.clone(at) : written;
    return new Value(copy, Width.ofConstant(written), "");
  }

  private Column column(SqlIdentifier name) {
    if (!name.isSimple()) {
      return only(name, called(name.names.get(1), table(name)));
    }
    List<Column> found = List.of();
    for (Names names = this; names != null && found.isEmpty(); names = names.outer) {
      found = called(name.getSimple(), names.from.columns());
    }
    List<Column> aliased = called(name.getSimple(), aliases);
    boolean meansAlias = found.isEmpty();
    if (found.size() == 1 && !called(name.getSimple(), from.columns()).isEmpty()) {
      SqlNode own = found.get(0).at(name).node;
      meansAlias =
          aliased.stream()
              .anyMatch(it -> it.isNamed && clash.meansAlias(name, own, it.at(name).node));
    }
    return only(name, meansAlias ? aliased : found);
  }

  private Value call(SqlCall call) {
    SqlParserPos at = call.getParserPosition();
    SqlOperator operator = call.getOperator();
    String function = operator.getName();
    Names inner = function.matches("FILTER|" + CallParser.AGGREGATES) ? withoutAliases() : this;
    List<SqlNode> operands = new ArrayList<>();
    List<Value> values = new ArrayList<>();
    for (SqlNode operand : call.getOperandList()) {
      if (operand == null) {
        operands.add(null);
        continue;
      } else if (operand.getKind() == SqlKind.ROW
          && !function.matches("(NOT )?IN|=|= SOME|<> ALL")) {
        throw Binder.refusal(operand, "Several values in parentheses can only meet = or IN");
      }
      values.add(inner.value(operand));
      operands.add(values.get(values.size() - 1).node);
    }
    Width width = Width.ofCall(function, values.stream().map(Value::width).toList());
    String name =
        switch (function) {
          case "CAST", "FILTER", "OVER" -> values.get(0).name;
          case "EPOCH" -> "extract";
          case "TRIM" -> "btrim";
          default ->
              function.matches("\\W.*|" + CallParser.FIELDS)
                  ? ""
                  : function.toLowerCase(Locale.ROOT);
        };
    if (operator.getKind() == SqlKind.CAST) {
      String type = ((SqlDataTypeSpec) operands.get(1)).getTypeName().getSimple();
      width = Width.named(type);
      if (Type.named(type) == Type.BIGINT && values.get(0).width == Width.NUMERIC) {
        operands.set(0, Dialect.NEAREST.createCall(at, operands.get(0)));
      }
    } else if (operator.getKind() == SqlKind.DIVIDE && !width.isWhole()) {
      operator = Dialect.QUOTIENT;
    } else if (function.matches("%|MOD") && width == Width.NUMERIC) {
      operator = Dialect.REMAINDER;
    }
    return new Value(operator.createCall(call.getFunctionQuantifier(), at, operands), width, name);
  }
}
