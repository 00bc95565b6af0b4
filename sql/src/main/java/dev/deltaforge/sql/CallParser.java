package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Reads a call of a function, and refuses those that the manual does not list. */
record CallParser(Statement words, QueryParser queries, ValueParser values) {
  static final String AGGREGATES = "COUNT|SUM|AVG|MIN|MAX|BOOL_AND|BOOL_OR";
  static final String RANKINGS = "ROW_NUMBER|RANK|DENSE_RANK";
  static final String FIELDS = "YEAR|QUARTER|MONTH|WEEK|HOUR|MINUTE|SECOND";

  private static final String SCALARS =
      "CAST|COALESCE|NULLIF|GREATEST|LEAST|MOD|ABS|SIGN|FLOOR|CEIL|CEILING|ROUND|POWER|SQRT|EXP|LN"
          + "|LOG10|CONCAT|LENGTH|CHAR_LENGTH|UPPER|LOWER|SUBSTRING|SUBSTR|POSITION|TRIM|LTRIM|RTRIM"
          + "|REPLACE|SPLIT_PART|REGEXP_LIKE|REGEXP_EXTRACT|DATE_TRUNC|TIMESTAMPDIFF|EXTRACT";

  SqlNode call() {
    SqlParserPos at = words.position();
    String name = words.peek(0);
    if (name.matches("NOW|RAND|RANDOM")) {
      throw Refusal.ofChance(name, name);
    } else if (!name.matches(String.join("|", AGGREGATES, RANKINGS, FIELDS, SCALARS))) {
      throw Refusal.ofFunction(name, "");
    }
    words.expect(name);
    SqlNode call =
        name.matches(AGGREGATES)
            ? values.inAggregate(() -> aggregate(name, at))
            : queries.enclosed(() -> arguments(name, at));
    if (name.matches(RANKINGS)) {
      words.expect("OVER");
      return SqlStdOperatorTable.OVER.createCall(at, call, queries.enclosed(() -> window(name)));
    } else if (words.nextIs("OVER")) {
      throw Refusal.of("A window function other than ROW_NUMBER, RANK or DENSE_RANK", "OVER");
    }
    return call;
  }

  private SqlNode aggregate(String name, SqlParserPos at) {
    SqlNode call = queries.enclosed(() -> plain(name, at));
    return words.accept("FILTER ( WHERE")
        ? SqlStdOperatorTable.FILTER.createCall(at, call, before(")", values.value()))
        : call;
  }

  private SqlNode arguments(String name, SqlParserPos at) {
    return switch (name) {
      case "CAST" -> values.castOf(before("AS", values.value()));
      case "POSITION" ->
          SqlStdOperatorTable.POSITION.createCall(at, before("IN", values.term()), values.value());
      case "EXTRACT" ->
          words.accept("EPOCH FROM")
              ? Dialect.EPOCH.createCall(at, values.value())
              : SqlStdOperatorTable.EXTRACT.createCall(
                  at, before("FROM", unit(name, FIELDS + "|DAY|DOY|ISODOW")), values.value());
      case "TIMESTAMPDIFF" ->
          SqlStdOperatorTable.TIMESTAMP_DIFF.createCall(
              at,
              before(",", unit(name, "YEAR|MONTH|WEEK|DAY|HOUR|MINUTE|SECOND")),
              before(",", values.value()),
              values.value());
      case "TRIM" -> trim(at);
      case "SUBSTRING" -> substring(at);
      default -> plain(name, at);
    };
  }

  private SqlNode plain(String name, SqlParserPos at) {
    boolean isAggregate = name.matches(AGGREGATES);
    SqlLiteral mark =
        isAggregate && !words.accept("ALL") && words.accept("DISTINCT")
            ? SqlSelectKeyword.DISTINCT.symbol(at)
            : null;
    List<SqlNode> operands = List.of();
    if (name.equals("COUNT") && mark == null && words.accept("*")) {
      operands = List.of(SqlIdentifier.star(at));
    } else if (!name.matches(RANKINGS)) {
      operands = QueryParser.items(queries.list(values::value));
    }
    var function = new SqlIdentifier(name.equals("CEILING") ? "CEIL" : name, at);
    return new SqlUnresolvedFunction(
            function, null, null, null, null, SqlFunctionCategory.USER_DEFINED_FUNCTION)
        .createCall(mark, at, operands);
  }

  private SqlNode substring(SqlParserPos at) {
    List<SqlNode> operands = new ArrayList<>(List.of(values.value()));
    boolean hasWords = words.accept("FROM");
    if (!hasWords) {
      words.expect(",");
    }
    operands.add(values.value());
    if (words.accept(hasWords ? "FOR" : ",")) {
      operands.add(values.value());
    }
    return SqlStdOperatorTable.SUBSTRING.createCall(at, operands);
  }

  private SqlNode trim(SqlParserPos at) {
    var ends = SqlTrimFunction.Flag.BOTH;
    if (words.nextIs("BOTH|LEADING|TRAILING")) {
      ends = SqlTrimFunction.Flag.valueOf(words.peek(0));
      words.expect(ends.name());
    }
    SqlNode first = words.nextIs("FROM") ? null : values.value();
    SqlNode text = words.accept("FROM") ? values.value() : null;
    SqlNode characters =
        first == null || text == null ? SqlLiteral.createCharString(" ", at) : first;
    return SqlStdOperatorTable.TRIM.createCall(
        at, ends.symbol(at), characters, text == null ? first : text);
  }

  private SqlNode window(String function) {
    SqlParserPos at = words.position();
    SqlNodeList partition =
        words.accept("PARTITION BY") ? queries.list(values::value) : new SqlNodeList(at);
    if (!words.accept("ORDER BY")) {
      throw Refusal.ofChance(function + " without ORDER BY", function);
    }
    SqlNodeList order = queries.list(queries::sortKey);
    SqlLiteral byRows = SqlLiteral.createBoolean(false, at);
    return SqlWindow.create(null, null, partition, order, byRows, null, null, null, at);
  }

  private SqlNode unit(String function, String known) {
    String unit = words.peek(0);
    if (!unit.matches(known)) {
      throw Refusal.ofFunction(function, " by " + unit);
    }
    SqlParserPos at = words.position();
    words.expect(unit);
    return new SqlIntervalQualifier(TimeUnit.valueOf(unit), null, at);
  }

  private SqlNode before(String word, SqlNode value) {
    words.expect(word);
    return value;
  }
}
