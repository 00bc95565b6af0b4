package dev.deltaforge.sql;

import static org.apache.calcite.sql.fun.SqlStdOperatorTable.AND;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.EQUALS;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.NOT_EQUALS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;

/** Reads an expression. Its operators bind as PostgreSQL's do. */
final class ValueParser {
  /** From the loosest to the tightest. */
  private enum Level {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    MATCH,
    CONCAT,
    SUM,
    PRODUCT,
    SIGN,
    CAST
  }

  private record Infix(String words, Level level, SqlOperator operator) {}

  private static final List<Infix> INFIXES =
      List.of(
          new Infix("OR", Level.OR, SqlStdOperatorTable.OR),
          new Infix("AND", Level.AND, AND),
          new Infix("IS DISTINCT FROM", Level.IS, SqlStdOperatorTable.IS_DISTINCT_FROM),
          new Infix("IS NOT DISTINCT FROM", Level.IS, SqlStdOperatorTable.IS_NOT_DISTINCT_FROM),
          new Infix("IS NULL", Level.IS, SqlStdOperatorTable.IS_NULL),
          new Infix("IS NOT NULL", Level.IS, SqlStdOperatorTable.IS_NOT_NULL),
          new Infix("IS UNKNOWN", Level.IS, SqlStdOperatorTable.IS_NULL),
          new Infix("IS NOT UNKNOWN", Level.IS, SqlStdOperatorTable.IS_NOT_NULL),
          new Infix("IS TRUE", Level.IS, SqlStdOperatorTable.IS_TRUE),
          new Infix("IS NOT TRUE", Level.IS, SqlStdOperatorTable.IS_NOT_TRUE),
          new Infix("IS FALSE", Level.IS, SqlStdOperatorTable.IS_FALSE),
          new Infix("IS NOT FALSE", Level.IS, SqlStdOperatorTable.IS_NOT_FALSE),
          new Infix("=", Level.COMPARISON, EQUALS),
          new Infix("<>", Level.COMPARISON, NOT_EQUALS),
          new Infix("!=", Level.COMPARISON, NOT_EQUALS),
          new Infix("<", Level.COMPARISON, SqlStdOperatorTable.LESS_THAN),
          new Infix("<=", Level.COMPARISON, SqlStdOperatorTable.LESS_THAN_OR_EQUAL),
          new Infix(">", Level.COMPARISON, SqlStdOperatorTable.GREATER_THAN),
          new Infix(">=", Level.COMPARISON, SqlStdOperatorTable.GREATER_THAN_OR_EQUAL),
          new Infix("BETWEEN", Level.MATCH, SqlStdOperatorTable.BETWEEN),
          new Infix("NOT BETWEEN", Level.MATCH, SqlStdOperatorTable.NOT_BETWEEN),
          new Infix("IN", Level.MATCH, SqlStdOperatorTable.IN),
          new Infix("NOT IN", Level.MATCH, SqlStdOperatorTable.NOT_IN),
          new Infix("LIKE", Level.MATCH, SqlStdOperatorTable.LIKE),
          new Infix("NOT LIKE", Level.MATCH, SqlStdOperatorTable.NOT_LIKE),
          new Infix("ILIKE", Level.MATCH, SqlLibraryOperators.ILIKE),
          new Infix("NOT ILIKE", Level.MATCH, SqlLibraryOperators.NOT_ILIKE),
          new Infix("||", Level.CONCAT, SqlStdOperatorTable.CONCAT),
          new Infix("+", Level.SUM, SqlStdOperatorTable.PLUS),
          new Infix("-", Level.SUM, SqlStdOperatorTable.MINUS),
          new Infix("*", Level.PRODUCT, SqlStdOperatorTable.MULTIPLY),
          new Infix("/", Level.PRODUCT, SqlStdOperatorTable.DIVIDE),
          new Infix("%", Level.PRODUCT, SqlStdOperatorTable.PERCENT_REMAINDER),
          new Infix("::", Level.CAST, SqlStdOperatorTable.CAST));

  /** Each is a level of recursion. */
  private static final int MOST_ORS = 100;

  private final Statement words;
  private final QueryParser queries;
  private int openAggregates;

  ValueParser(Statement words, QueryParser queries) {
    this.words = words;
    this.queries = queries;
  }

  SqlNode value() {
    return above(Level.NONE);
  }

  /** Reads a value that has no comparison outside parentheses, as before the IN of a POSITION. */
  SqlNode term() {
    return above(Level.MATCH);
  }

  /** Reads an aggregate. Calcite cannot plan an IN list in one that orders rows, so it gets ORs. */
  SqlNode inAggregate(Supplier<SqlNode> call) {
    openAggregates++;
    SqlNode result = call.get();
    openAggregates--;
    return result;
  }

  /** Reads as far as the operators bind more tightly than {@code level}. */
  private SqlNode above(Level level) {
    SqlNode left = operand();
    while (true) {
      SqlParserPos at = words.position();
      Infix next =
          INFIXES.stream()
              .filter(it -> it.level.compareTo(level) > 0 && words.accept(it.words))
              .findFirst()
              .orElse(null);
      if (next == null) {
        return left;
      }
      left = rest(left, next, at);
    }
  }

  private SqlNode rest(SqlNode left, Infix infix, SqlParserPos at) {
    SqlOperator operator = infix.operator;
    if (operator.getKind() == SqlKind.CAST) {
      return castOf(left);
    } else if (infix.words.matches("IS .*(?<!FROM)")) {
      return operator.createCall(at, left);
    } else if (infix.words.matches("(NOT )?IN")) {
      SqlNode among =
          queries.enclosed(() -> queries.isAtQuery() ? queries.query() : queries.list(this::value));
      if (openAggregates > 0 && among instanceof SqlNodeList list && list.size() <= MOST_ORS) {
        SqlNode any =
            list.stream()
                .<SqlNode>map(it -> EQUALS.createCall(at, left, it))
                .reduce((a, b) -> SqlStdOperatorTable.OR.createCall(at, a, b))
                .orElseThrow();
        return infix.words.equals("IN") ? any : SqlStdOperatorTable.NOT.createCall(at, any);
      }
      return operator.createCall(at, left, among);
    } else if (infix.level == Level.COMPARISON
        && words.nextIs("ANY|SOME|ALL")
        && words.peek(1).equals("(")) {
      boolean isAll = words.nextIs("ALL");
      words.skip(".*");
      if (left.getKind() == SqlKind.ROW && !operator.equals(isAll ? NOT_EQUALS : EQUALS)) {
        throw Refusal.at(at.getLineNum(), "Several values can only be compared by = ANY or <> ALL");
      }
      SqlKind kind = operator.getKind();
      return (isAll ? SqlStdOperatorTable.all(kind) : SqlStdOperatorTable.some(kind))
          .createCall(at, left, queries.enclosed(queries::query));
    }
    List<SqlNode> operands = new ArrayList<>(List.of(left, above(infix.level)));
    if (operator.getKind() == SqlKind.BETWEEN) {
      words.expect("AND");
      operands.add(term());
    } else if (infix.words.endsWith("LIKE") && words.accept("ESCAPE")) {
      operands.add(term());
    }
    return operator.createCall(at, operands);
  }

  private SqlNode operand() {
    SqlParserPos at = words.position();
    SqlNode literal = Literals.read(words, this::operand);
    if (literal != null) {
      return literal;
    } else if (words.accept("NOT")) {
      return SqlStdOperatorTable.NOT.createCall(at, above(Level.NOT));
    } else if (words.accept("+")) {
      return SqlStdOperatorTable.UNARY_PLUS.createCall(at, above(Level.SIGN));
    } else if (words.accept("-")) {
      SqlNode value = above(Level.SIGN);
      return value instanceof SqlNumericLiteral number
          ? SqlLiteral.createNegative(number, at)
          : SqlStdOperatorTable.UNARY_MINUS.createCall(at, value);
    } else if (words.accept("CASE")) {
      return cases(at);
    } else if (words.accept("EXISTS")) {
      return SqlStdOperatorTable.EXISTS.createCall(at, queries.enclosed(queries::query));
    } else if (words.nextIs("\\(")) {
      return queries.enclosed(() -> queries.isAtQuery() ? queries.query() : row(at));
    } else if (words.nextIs("CURRENT_(DATE|TIME|TIMESTAMP)|LOCALTIME(STAMP)?")) {
      throw Refusal.ofChance(words.peek(0), words.peek(0));
    } else if (words.peek(1).equals("(") && (words.isAtName() || words.nextIs("LEFT|RIGHT"))) {
      return new CallParser(words, queries, this).call();
    } else if (!words.isAtName()) {
      throw words.unexpected("a value");
    }
    String name = words.name();
    return new SqlIdentifier(words.accept(".") ? List.of(name, words.name()) : List.of(name), at);
  }

  private SqlNode row(SqlParserPos at) {
    List<SqlNode> all = QueryParser.items(queries.list(this::value));
    return all.size() == 1 ? all.get(0) : SqlStdOperatorTable.ROW.createCall(at, all);
  }

  private SqlNode cases(SqlParserPos at) {
    SqlNode subject = words.nextIs("WHEN") ? null : value();
    var tests = new SqlNodeList(at);
    var results = new SqlNodeList(at);
    do {
      words.expect("WHEN");
      tests.add(subject == null ? value() : EQUALS.createCall(at, subject, value()));
      words.expect("THEN");
      results.add(value());
    } while (words.nextIs("WHEN"));
    SqlNode otherwise = words.accept("ELSE") ? value() : SqlLiteral.createNull(at);
    words.expect("END");
    return new SqlCase(at, null, tests, results, otherwise);
  }

  /** Reads a type, and returns a cast to it. */
  SqlNode castOf(SqlNode value) {
    SqlParserPos at = words.position();
    Field type = CreateTable.typeOfCast(words);
    SqlTypeName name =
        type.type() == Type.BIGINT ? SqlTypeName.valueOf(type.width().name()) : type.type().sql();
    var spec =
        type.type() == Type.DECIMAL
            ? new SqlBasicTypeNameSpec(name, type.precision(), type.scale(), at)
            : new SqlBasicTypeNameSpec(name, at);
    return SqlStdOperatorTable.CAST.createCall(at, value, new SqlDataTypeSpec(spec, at));
  }
}
