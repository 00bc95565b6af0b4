package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws nested queries over the integer columns of {@link Comparison#TABLES}. None can fail. */
final class RandomQueries {
  private final Random random;
  private int names;

  /** A FROM clause, and its columns. */
  private record From(String text, List<String> columns) {}

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  String next() {
    return query(2, 2, List.of());
  }

  /** Returns a query whose columns are c0 and so on. It may use the outer columns. */
  private String query(int width, int depth, List<String> outer) {
    if (depth > 0 && chance(10)) {
      return "(%s) %s (%s)"
          .formatted(
              query(width, depth - 1, outer),
              pick("UNION", "UNION ALL", "EXCEPT", "INTERSECT"),
              query(width, depth - 1, outer));
    }
    From from = from(depth, outer);
    List<String> visible = both(from.columns, outer);
    String where = chance(75) ? " WHERE " + condition(depth, from.columns, visible) : "";
    String groups = "";
    List<String> values = new ArrayList<>();
    if (chance(25)) {
      String key = pick(from.columns);
      groups = (chance(60) ? " GROUP BY " + key : "");
      while (values.size() < width) {
        values.add(
            !groups.isEmpty() && chance(40) ? value(depth, List.of(key)) : aggregate(from.columns));
      }
      if (!groups.isEmpty() && chance(20)) {
        groups += " HAVING " + condition(depth, List.of(key), both(List.of(key), outer));
      } else if (chance(30)) {
        groups += " HAVING " + aggregate(from.columns) + pick(" > 1", " IS NULL", " = 0");
      }
    }
    while (values.size() < width) {
      values.add(
          chance(8)
              ? "%s OVER (PARTITION BY %s ORDER BY %s)"
                  .formatted(pick("RANK()", "DENSE_RANK()"), pick(from.columns), pick(from.columns))
              : value(depth, chance(80) ? from.columns : visible));
    }
    List<String> order = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      values.set(i, values.get(i) + " AS c" + i);
      order.add((i + 1) + pick("", " DESC", " NULLS FIRST"));
    }
    return "SELECT %s%s FROM %s%s%s%s"
        .formatted(
            chance(10) ? "DISTINCT " : "",
            String.join(", ", values),
            from.text,
            where,
            groups,
            chance(10) ? " ORDER BY " + String.join(", ", order) + " LIMIT 3" : "");
  }

  private From from(int depth, List<String> outer) {
    From left = table(depth, outer);
    if (!chance(35)) {
      return left;
    }
    From right = table(depth, outer);
    String kind = pick("", "LEFT", "LEFT", "RIGHT", "FULL");
    List<String> columns = both(left.columns, right.columns);
    String on =
        pick(left.columns)
            + pick(" = ", " = ", " = ", " < ", " IS NOT DISTINCT FROM ")
            + pick(right.columns);
    if (chance(40)) {
      on =
          "(%s) %s %s"
              .formatted(
                  on,
                  pick("AND", "AND", "OR"),
                  condition(kind.isEmpty() ? depth : 0, columns, columns));
    }
    return new From("%s %s JOIN %s ON %s".formatted(left.text, kind, right.text, on), columns);
  }

  private From table(int depth, List<String> outer) {
    String name = "x" + names++;
    if (depth > 0 && chance(25)) {
      return new From(
          "(%s) %s".formatted(query(2, depth - 1, outer), name),
          List.of(name + ".c0", name + ".c1"));
    }
    boolean isT = chance(50);
    return new From(
        (isT ? "t " : "s ") + name, List.of(name + ".k", name + (isT ? ".a" : ".b"), name + ".id"));
  }

  private String condition(int depth, List<String> own, List<String> visible) {
    String operator = pick(" = ", " = ", " = ", " < ", " <> ", " >= ");
    return switch (random.nextInt(depth > 0 ? 12 : 8)) {
      case 0, 1 ->
          "(%s %s %s)"
              .formatted(
                  condition(depth, own, visible),
                  pick("AND", "AND", "OR"),
                  condition(0, own, visible));
      case 2 ->
          "(%s) %s"
              .formatted(
                  condition(depth, own, visible), pick("IS NOT TRUE", "IS NULL", "IS FALSE"));
      case 3 -> pick(visible) + pick(" IS NULL", " IS NOT NULL", " IN (1, 2)", " NOT IN (0, 3)");
      case 4 -> value(depth, own) + operator + value(0, visible);
      case 8, 9 -> "%sEXISTS (%s)".formatted(pick("", "NOT "), query(1, depth - 1, visible));
      case 10, 11 ->
          "%s %s (%s)"
              .formatted(
                  pick(visible),
                  pick("IN", "NOT IN", "IN", "> ALL", "<= ANY", "= ALL"),
                  query(1, depth - 1, visible));
      default -> pick(own) + operator + pick(visible);
    };
  }

  private String value(int depth, List<String> columns) {
    return switch (random.nextInt(depth > 0 ? 10 : 8)) {
      case 0 -> "(%s %s %s)".formatted(pick(columns), pick("+", "-"), value(depth, columns));
      case 1 -> "COALESCE(%s, 2)".formatted(value(depth, columns));
      case 2 ->
          "CASE WHEN %s THEN %s ELSE 1 END"
              .formatted(condition(depth, columns, columns), pick(columns));
      case 8, 9 -> {
        From from = from(depth - 1, columns);
        yield "(SELECT %s FROM %s WHERE %s)"
            .formatted(
                aggregate(from.columns),
                from.text,
                condition(depth - 1, from.columns, both(from.columns, columns)));
      }
      default -> pick(columns);
    };
  }

  private String aggregate(List<String> columns) {
    return pick("COUNT(*)", "COUNT($)", "SUM($)", "MIN($)", "MAX($)", "COUNT(DISTINCT $)")
        .replace("$", pick(columns));
  }

  private static List<String> both(List<String> first, List<String> second) {
    List<String> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
