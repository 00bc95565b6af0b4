package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The functions that are null exactly if an argument is. Of several that fit, the first counts. */
final class Functions {
  private static final List<Function> ALL =
      """
      + BIGINT BIGINT: BIGINT Math.addExact($0, $1)
      + DECIMAL DECIMAL: DECIMAL $0.add($1)
      + DOUBLE DOUBLE: DOUBLE $0 + $1
      + DATE MONTHS: DATE $0.plus($1)
      + TIMESTAMP MONTHS: TIMESTAMP Times.utc($0).plus($1).toInstant()
      + TIMESTAMP INTERVAL: TIMESTAMP $0.plus($1)
      - BIGINT BIGINT: BIGINT Math.subtractExact($0, $1)
      - DECIMAL DECIMAL: DECIMAL $0.subtract($1)
      - DOUBLE DOUBLE: DOUBLE $0 - $1
      - DATE MONTHS: DATE $0.minus($1)
      - TIMESTAMP MONTHS: TIMESTAMP Times.utc($0).minus($1).toInstant()
      - TIMESTAMP INTERVAL: TIMESTAMP $0.minus($1)
      - BIGINT: BIGINT Math.negateExact($0)
      - DECIMAL: DECIMAL $0.negate()
      - DOUBLE: DOUBLE -$0
      * BIGINT BIGINT: BIGINT Math.multiplyExact((long) $0, (long) $1)
      * DECIMAL DECIMAL: DECIMAL $0.multiply($1)
      * DOUBLE DOUBLE: DOUBLE $0 * $1
      * BIGINT MONTHS: MONTHS $1.multipliedBy(Math.toIntExact($0))
      * MONTHS BIGINT: MONTHS $0.multipliedBy(Math.toIntExact($1))
      * BIGINT INTERVAL: INTERVAL $1.multipliedBy($0)
      * INTERVAL BIGINT: INTERVAL $0.multipliedBy($1)
      / BIGINT BIGINT: BIGINT Numbers.divide($0, $1)
      QUOTIENT DECIMAL DECIMAL: DOUBLE Numbers.divide($0, $1)
      QUOTIENT DOUBLE DOUBLE: DOUBLE $0 / Numbers.divisor($1)
      MOD BIGINT BIGINT: BIGINT $0 % Numbers.divisor($1)
      MOD DECIMAL DECIMAL: DECIMAL $0.remainder(Numbers.divisor($1))
      MOD DOUBLE DOUBLE: DOUBLE Numbers.remainder($0, $1)
      ABS BIGINT: BIGINT Math.absExact($0)
      ABS DECIMAL: DECIMAL $0.abs()
      ABS DOUBLE: DOUBLE Math.abs($0)
      SIGN BIGINT: BIGINT (long) Long.signum($0)
      SIGN DECIMAL: DECIMAL BigDecimal.valueOf($0.signum())
      SIGN DOUBLE: DOUBLE Math.signum($0)
      FLOOR DECIMAL: DECIMAL $0.setScale(0, RoundingMode.FLOOR)
      FLOOR DOUBLE: DOUBLE Math.floor($0)
      CEIL DECIMAL: DECIMAL $0.setScale(0, RoundingMode.CEILING)
      CEIL DOUBLE: DOUBLE Math.ceil($0)
      ROUND DECIMAL: DECIMAL Numbers.round($0, 0)
      ROUND DOUBLE: DOUBLE Numbers.round($0, 0)
      ROUND DECIMAL BIGINT: DECIMAL Numbers.round($0, $1)
      ROUND DOUBLE BIGINT: DOUBLE Numbers.round($0, $1)
      POWER DOUBLE DOUBLE: DOUBLE Numbers.defined(StrictMath.pow($0, $1), "POWER")
      SQRT DOUBLE: DOUBLE Numbers.defined(Math.sqrt($0), "SQRT")
      EXP DOUBLE: DOUBLE Numbers.defined(StrictMath.exp($0), "EXP")
      LN DOUBLE: DOUBLE Numbers.defined(StrictMath.log($0), "LN")
      LOG10 DOUBLE: DOUBLE Numbers.defined(StrictMath.log10($0), "LOG10")
      || VARCHAR VARCHAR: VARCHAR $0.concat($1)
      UPPER VARCHAR: VARCHAR Texts.map($0, c -> Character.toUpperCase(c))
      LOWER VARCHAR: VARCHAR Texts.map($0, c -> Character.toLowerCase(c))
      CHAR_LENGTH VARCHAR: BIGINT Texts.length($0)
      SUBSTRING VARCHAR BIGINT: VARCHAR Texts.substring($0, $1, Long.MAX_VALUE / 2)
      SUBSTRING VARCHAR BIGINT BIGINT: VARCHAR Texts.substring($0, $1, $2)
      POSITION VARCHAR VARCHAR: BIGINT Texts.position($0, $1)
      TRIM VARCHAR VARCHAR VARCHAR: VARCHAR Texts.trim($0, $1, $2)
      REPLACE VARCHAR VARCHAR VARCHAR: VARCHAR Texts.replace($0, $1, $2)
      SPLIT_PART VARCHAR VARCHAR BIGINT: VARCHAR Texts.splitPart($0, $1, $2)
      LIKE VARCHAR PATTERN: BOOLEAN $1.matcher($0).matches()
      REGEXP_LIKE VARCHAR PATTERN: BOOLEAN $1.matcher($0).find()
      REGEXP_EXTRACT VARCHAR PATTERN: VARCHAR Texts.extract($0, $1, 0)
      REGEXP_EXTRACT VARCHAR PATTERN BIGINT: VARCHAR Texts.extract($0, $1, $2)
      EXTRACT VARCHAR TIMESTAMP: BIGINT Times.extract($0, $1)
      EPOCH TIMESTAMP: DECIMAL Times.epoch($0)
      DATE_TRUNC VARCHAR TIMESTAMP: TIMESTAMP Times.truncate($0, $1)
      TIMESTAMPDIFF VARCHAR TIMESTAMP TIMESTAMP: BIGINT Times.between($0, $1, $2)
      AS_BIGINT DECIMAL: BIGINT Numbers.toLong(Numbers.round($0, 0))
      AS_BIGINT DOUBLE: BIGINT Numbers.toLong(Numbers.exact(Math.rint($0)))
      AS_BIGINT VARCHAR: BIGINT Long.parseLong($0.strip())
      AS_DECIMAL BIGINT: DECIMAL BigDecimal.valueOf($0)
      AS_DECIMAL DOUBLE: DECIMAL Numbers.toDecimal($0)
      AS_DECIMAL VARCHAR: DECIMAL Numbers.parse($0)
      AS_DOUBLE BIGINT: DOUBLE $0.doubleValue()
      AS_DOUBLE DECIMAL: DOUBLE $0.doubleValue()
      AS_DOUBLE VARCHAR: DOUBLE Numbers.parse($0).doubleValue()
      AS_VARCHAR BOOLEAN: VARCHAR $0.toString()
      AS_VARCHAR BIGINT: VARCHAR $0.toString()
      AS_VARCHAR DATE: VARCHAR $0.toString()
      AS_VARCHAR TIMESTAMP: VARCHAR Times.show($0)
      AS_DATE TIMESTAMP: DATE Times.utc($0).toLocalDate()
      AS_DATE VARCHAR: DATE LocalDate.parse($0.strip())
      AS_TIMESTAMP DATE: TIMESTAMP $0.atStartOfDay().toInstant(ZoneOffset.UTC)
      AS_TIMESTAMP VARCHAR: TIMESTAMP Times.parse($0)
      """
          .lines()
          .map(Function::parse)
          .toList();

  private Functions() {}

  private record Function(String name, List<Type> parameters, Type result, String template) {
    static Function parse(String line) {
      String[] halves = line.split(": ", 2);
      String[] head = halves[0].split(" ", -1);
      String[] body = halves[1].split(" ", 2);
      List<Type> parameters = Stream.of(head).skip(1).map(Type::valueOf).toList();
      return new Function(head[0], parameters, Type.valueOf(body[0]), body[1]);
    }

    boolean takes(List<Expr> arguments) {
      Iterator<Type> wanted = parameters.iterator();
      return arguments.size() == parameters.size()
          && arguments.stream()
              .allMatch(it -> it.type().widensTo(wanted.next()) || Exprs.isNullLiteral(it));
    }

    Expr apply(List<Expr> arguments) {
      List<Expr> converted = new ArrayList<>();
      arguments.forEach(it -> converted.add(Exprs.cast(it, parameters.get(converted.size()))));
      return converted.stream().anyMatch(Exprs::isNullLiteral)
          ? Exprs.nullOf(result)
          : new Expr.Call(result, template, converted);
    }
  }

  static Optional<Expr> find(String name, List<Expr> arguments) {
    return ALL.stream()
        .filter(it -> it.name.equals(name) && it.takes(arguments))
        .findFirst()
        .map(it -> it.apply(arguments));
  }
}
