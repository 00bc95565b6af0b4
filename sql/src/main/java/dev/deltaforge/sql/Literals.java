package dev.deltaforge.sql;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;

/** Reads constants. Calcite gets only the forms of which it keeps every digit. */
final class Literals {
  private static final String NUMBER = "\\d+\\.?\\d*|\\.\\d+";
  private static final String UNITS = "YEAR|QUARTER|MONTH|WEEK|DAY|HOUR|MINUTE|SECOND";
  private static final Pattern INTERVAL =
      Pattern.compile(" *([-+]?\\d{1,9}(?:\\.\\d+)?) *(" + UNITS + ")S? *");

  private Literals() {}

  /** Returns null unless a constant comes next. An interval's number may be any {@code operand}. */
  static SqlNode read(Statement words, Supplier<SqlNode> operand) {
    SqlParserPos at = words.position();
    String word = words.peek(0);
    boolean hasText = words.peek(1).startsWith("'");
    if (word.startsWith("'")) {
      return SqlLiteral.createCharString(words.text(), at);
    } else if (word.matches("\\d+")) {
      return SqlLiteral.createExactNumeric(words.take(".*", "a number"), at);
    } else if (word.matches("(" + NUMBER + ")(E[-+]?\\d{1,3})?")) {
      return decimal(new BigDecimal(words.take(".*", "a number")), at);
    } else if (words.accept("NULL")) {
      return SqlLiteral.createNull(at);
    } else if (words.accept("TRUE") || words.accept("FALSE")) {
      return SqlLiteral.createBoolean(word.equals("TRUE"), at);
    } else if (hasText && word.matches("DATE|TIMESTAMP|TIMESTAMPTZ") && words.accept(word)) {
      return time(Type.named(word).sql(), words.text(), at);
    } else if (word.equals("INTERVAL") && isInterval(words)) {
      words.expect(word);
      return hasText || words.nextIs("\\d+")
          ? interval(words, at)
          : SqlStdOperatorTable.MULTIPLY.createCall(
              at, operand.get(), interval("1" + words.take("(?i)(" + UNITS + ")S?", "a unit"), at));
    }
    return null;
  }

  /** Calcite would take 1e2 for a double, and 5. for an integer. */
  private static SqlNode decimal(BigDecimal number, SqlParserPos at) {
    String digits = number.toPlainString();
    SqlNode literal = SqlLiteral.createExactNumeric(digits, at);
    var whole = new SqlBasicTypeNameSpec(SqlTypeName.DECIMAL, digits.length(), 0, at);
    return number.scale() > 0
        ? literal
        : SqlStdOperatorTable.CAST.createCall(at, literal, new SqlDataTypeSpec(whole, at));
  }

  /** A column may have that name too. */
  private static boolean isInterval(Statement words) {
    String first = words.peek(1);
    return first.matches("(?s)['(\\d].*")
        || ((first.equals("-") || Statement.isName(first))
            && words.peek(first.equals("-") ? 3 : 2).matches("(" + UNITS + ")S?"));
  }

  private static SqlNode time(SqlTypeName type, String text, SqlParserPos at) {
    String clock = type == SqlTypeName.DATE ? "" : " \\d\\d:\\d\\d:\\d\\d(\\.\\d{1,9})?";
    Exprs.checkText(text, Type.named(type.name()));
    return text.matches("\\d{4}-\\d\\d-\\d\\d" + clock)
        ? SqlLiteral.createUnknown(type.name(), text, at)
        : SqlStdOperatorTable.CAST.createCall(
            at,
            SqlLiteral.createCharString(text, at),
            new SqlDataTypeSpec(new SqlBasicTypeNameSpec(type, at), at));
  }

  private static SqlNode interval(Statement words, SqlParserPos at) {
    String text = words.nextIs("\\d+") ? words.take(".*", "a number") : words.text();
    if (!text.matches("(?s).*\\p{L}.*")) {
      text += " " + words.take("(?i)(" + UNITS + ")S?", "a unit");
      if (words.accept("(")) {
        var unusedDigits = words.number();
        words.expect(")");
      }
    } else if (words.nextIs(UNITS)) {
      throw words.unexpected("only one unit");
    }
    return interval(text, at);
  }

  private static SqlNode interval(String text, SqlParserPos at) {
    Matcher parts = INTERVAL.matcher(text.toUpperCase(Locale.ROOT));
    BigDecimal count = parts.matches() ? new BigDecimal(parts.group(1)).stripTrailingZeros() : null;
    if (count == null || count.scale() > (parts.group(2).equals("SECOND") ? 3 : 0)) {
      throw Refusal.at(
          at.getLineNum(),
          "An INTERVAL is a whole number of one unit, or seconds with up to three places, unlike "
              + text);
    }
    TimeUnit unit = TimeUnit.valueOf(parts.group(2));
    if (unit == TimeUnit.WEEK || unit == TimeUnit.QUARTER) {
      count = count.multiply(BigDecimal.valueOf(unit == TimeUnit.WEEK ? 7 : 3));
      unit = unit == TimeUnit.WEEK ? TimeUnit.DAY : TimeUnit.MONTH;
    }
    var qualifier = new SqlIntervalQualifier(unit, 10, null, -1, at);
    return SqlLiteral.createInterval(1, count.toPlainString(), qualifier, at);
  }
}
