package dev.deltaforge.sql;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Writes queries over {@link PostgresComparison#TABLES} as people do: with bare names, stars,
 * aliases that hide columns, quoted constants, and no parentheses or casts to make things clear. It
 * pastes phrases together without regard to precedence, and PostgreSQL says what they mean.
 */
final class WrittenQueries {
  /**
   * The phrases of each kind: I for integers, N for all numbers, T for texts, D for times and B for
   * conditions. $I is any such phrase, and #I a column.
   */
  private static final Map<String, List<String>> PHRASES =
      Map.of(
          "I",
          phrases(
              """
              $I + $I; $I - $I; $I * $I; $I / 2; $I / NULLIF($I, 0); $I % 3; -#I; - $I; ($I + $I); ABS($I)
              $N::INT; #N::BIGINT; CAST($N AS INTEGER); LENGTH($T); POSITION('o' IN $T); COALESCE($I, $I)
              COALESCE(#I, '0'); CASE WHEN $B THEN $I ELSE $I END; CASE WHEN $B THEN #I ELSE '7' END
              CASE $I WHEN 1 THEN 10 WHEN $I THEN 20 END; GREATEST($I, $I); LEAST(#I, '5'); NULLIF($I, $I)
              CASE WHEN #I = 0 THEN 0 ELSE 1 END; #I + '1'; $S"""),
          "N",
          phrases(
              """
              $I; $N + $N; $N - $N; $N * $I; $N / 4; $I / 2.0; $I / NULLIF(#I, 0)::FLOAT; #I::FLOAT / 8
              $I * 100.0 / 8; #N / 0.1; -#N; ($N - $N); ABS($N); SIGN($N); FLOOR($N); CEIL($N); FLOOR(#I) / 2
              ROUND($I / 8.0, 1); ROUND($N::NUMERIC(20, 3), 1); $N::DECIMAL(20, 1); POWER(#I, 2); COALESCE($N, 0)
              COALESCE(#N, '0'); CASE WHEN $B THEN $N ELSE $N END; GREATEST($N, $N); EXTRACT(YEAR FROM $D)
              EXTRACT(MONTH FROM $D) / 4; EXTRACT(EPOCH FROM #D) / 3600; EXTRACT(ISODOW FROM $D)
              EXTRACT(WEEK FROM $D); EXTRACT(DOY FROM $D); #I % 2.5"""),
          "T",
          phrases(
              """
              $T || $T; $T || '-' || #I; #I + 1 || '01'; 'n' || #I * 2; #I::TEXT; $T || #I::VARCHAR; UPPER($T)
              LOWER($T); TRIM($T); LTRIM($T); RTRIM($T); TRIM(LEADING 'O' FROM $T); SUBSTRING($T FROM 2 FOR 2)
              SUBSTRING($T, $I); SUBSTR($T, $I, 3); REPLACE($T, 'o', $T); SPLIT_PART($T, ',', 1); CONCAT($T, ' ', #I)
              CONCAT($T, $B); COALESCE($T, 'none'); NULLIF($T, ''); CASE WHEN $B THEN $T ELSE $T END; LEAST($T, $T)
              $D::DATE::TEXT; 'on ' || #D::DATE; ($B)::TEXT"""),
          "D",
          phrases(
              """
              $D + INTERVAL '1' DAY; $D - INTERVAL '1 month'; $D + INTERVAL '100 days'; $D + #I * INTERVAL '1' DAY
              $D::TIMESTAMP - INTERVAL '90' MINUTE; #D::TIMESTAMP + INTERVAL '0.25' SECOND; $D - INTERVAL '-2' YEAR
              #D::DATE; CAST($D AS DATE); DATE_TRUNC('month', $D); DATE_TRUNC('week', $D); COALESCE(#D, '2099-12-31')
              COALESCE($D, $D); GREATEST(#D, '2027-01-01'); CASE WHEN $B THEN #D ELSE '2027-01-05' END"""),
          "B",
          phrases(
              """
              $N > $N; $I = $I; $N <= $N; $I <> $I; $I != $I; $T = $T; $T < $T; $D >= $D; $D = $D; #I >= '2'
              #N < '9.5'; #D > '2027-01-05'; $B AND $B; $B OR $B; $B AND $B OR $B; NOT $B; ($B OR $B); $N IS NULL
              $T IS NOT NULL; $B IS NULL; $B IS NOT TRUE; $B IS FALSE; $I IS DISTINCT FROM $I; $B IS NOT DISTINCT FROM $B
              $N BETWEEN $N AND $N; $I NOT BETWEEN 1 AND $I; #D BETWEEN '2026-12-31' AND '2027-01-31'; $I IN (1, 2, $I)
              $N NOT IN (0, 1.5); $I NOT IN (2, NULL); $T IN ('Oslo', $T); #D IN ('2027-01-05', '2024-02-29')
              #I IN ('1', '2'); $T LIKE '%o'; $T NOT ILIKE 'o%'; $T LIKE 'a\\_%'; $T LIKE $T || '%'; $B = ($B)
              $T LIKE '%!%%' ESCAPE '!'; (#I, #I) IN ((1, 2), (2, 2)); (#I, #T) = (2, 'Oslo'); $E; $E"""));

  private static final Map<String, List<String>> CONSTANTS =
      Map.of(
          "I", phrases("0; 1; 2; 3; 10"),
          "N", phrases("0; 2; 1.5; 0.25; 100"),
          "T", phrases("'Oslo'; 'a'; ''; 'it''s'"),
          "D", phrases("DATE '2027-01-05'; TIMESTAMP '2027-01-31 11:30:00'; '2027-01-01'::DATE"),
          "B", phrases("TRUE; #I > 1; #I < 3; #T = 'Oslo'"));

  private static final Map<String, List<String>> AGGREGATES =
      Map.of(
          "I",
              phrases(
                  "COUNT(*); COUNT(#T); COUNT(DISTINCT #I); SUM($I); MAX($I); COUNT(*) FILTER (WHERE $B)"),
          "N",
              phrases(
                  "SUM($N); AVG(#I); MIN($N); SUM(#N) FILTER (WHERE $B); SUM(DISTINCT #I); SUM(#I) / COUNT(*)"),
          "T", phrases("MIN($T); MAX(#T)"),
          "D", phrases("MAX($D); MIN(#D)"),
          "B", phrases("BOOL_OR($B); BOOL_AND($B)"));

  private static final Map<String, String> TABLES =
      Map.of(
          "orders", "id I customer I city T qty I cents I amount N weight N due D ts D paid B",
          "customers", "customer I city T name T age I since D",
          "shops", "id I city T staff I rent N");

  private static final Pattern HOLE = Pattern.compile("[$#][A-Z]");

  private final Random random;
  private int aliases;

  /** A column. One that USING has merged has no table, and a hidden one needs its table. */
  private record Column(String table, String name, String kind, boolean isHidden) {}

  private record Rows(String text, List<Column> columns) {}

  /** What a phrase may use. In a grouped query, those are keys, and aggregates of {@code rows}. */
  private record Reach(List<Column> columns, List<Column> outer, Reach rows) {}

  WrittenQueries(long seed) {
    random = new Random(seed);
  }

  String next() {
    aliases = 0;
    String query =
        switch (random.nextInt(8)) {
          case 0 -> sets();
          case 1 -> {
            Rows named = select(from(1), List.of(), true);
            List<Column> columns = named.columns.stream().map(it -> in("w", it)).toList();
            yield "WITH w AS (%s) %s"
                .formatted(
                    named.text, select(joined(new Rows("w", columns), 0), List.of(), false).text);
          }
          default -> select(from(1), List.of(), false).text;
        };
    return chance(4) ? query.toLowerCase(Locale.ROOT) : query;
  }

  private static List<String> phrases(String text) {
    return List.of(text.split("; |\n"));
  }

  private String sets() {
    String kind = any(List.of("I", "N", "T", "D"));
    var text = new StringBuilder();
    for (int i = 2 + random.nextInt(2); i > 0; i--) {
      Rows table = table(0);
      String value = phrase(kind, new Reach(table.columns, List.of(), null), 1);
      text.append("SELECT %s AS x FROM %s".formatted(value, table.text));
      text.append(i > 1 ? any(List.of(" UNION ", " UNION ALL ", " INTERSECT ", " EXCEPT ")) : "");
    }
    return text + (chance(3) ? " ORDER BY x DESC LIMIT 3" : "");
  }

  private Rows from(int depth) {
    Rows rows = joined(table(depth), depth);
    if (!chance(6)) {
      return rows;
    }
    Rows first = table(0);
    return new Rows(first.text + ", " + rows.text, Relation.concat(first.columns, rows.columns));
  }

  private Rows table(int depth) {
    String alias = "t" + ++aliases;
    if (depth > 0 && chance(6)) {
      Rows query = select(from(depth - 1), List.of(), true);
      return new Rows(
          "(%s) %s".formatted(query.text, alias),
          query.columns.stream().map(it -> in(alias, it)).toList());
    }
    String name = any(List.of("orders", "orders", "customers", "shops"));
    String[] words = TABLES.get(name).split(" ", -1);
    boolean isBare = aliases == 1 && chance(2);
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < words.length; i += 2) {
      columns.add(new Column(isBare ? name : alias, words[i], words[i + 1], false));
    }
    return new Rows(isBare ? name : name + any(List.of(" ", " AS ")) + alias, columns);
  }

  private Rows joined(Rows first, int depth) {
    Rows rows = first;
    for (int i = any(List.of(0, 0, 0, 1, 1, 2)); i > 0; i--) {
      Rows left = rows;
      Rows right = table(depth);
      String join =
          any(List.of(" JOIN ", " JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL OUTER JOIN "));
      List<Column> all = new ArrayList<>(Relation.concat(left.columns, right.columns));
      List<Column> shared =
          right.columns.stream().filter(it -> count(left.columns, it.name) == 1).toList();
      if (shared.isEmpty() || chance(3)) {
        String test =
            column("I", new Reach(left.columns, all, null), true)
                + " = "
                + column("I", new Reach(right.columns, all, null), true)
                + (chance(3) ? " AND " + phrase("B", new Reach(all, List.of(), null), 1) : "");
        rows = new Rows(left.text + join + right.text + " ON " + test, all);
        continue;
      }
      boolean isNatural = chance(4);
      List<Column> keys = isNatural ? shared : List.of(any(shared));
      for (Column key : keys) {
        all.removeIf(it -> it.table == null && it.name.equals(key.name));
        all.replaceAll(
            it -> it.name.equals(key.name) ? new Column(it.table, it.name, it.kind, true) : it);
        all.add(new Column(null, key.name, key.kind, false));
      }
      String using = isNatural ? "" : " USING (" + keys.get(0).name + ")";
      rows = new Rows(left.text + (isNatural ? " NATURAL" : "") + join + right.text + using, all);
    }
    return rows;
  }

  /** With {@code isNamed}, each column has a name of its own. */
  private Rows select(Rows from, List<Column> outer, boolean isNamed) {
    Reach rows = new Reach(from.columns, outer, null);
    Map<String, Column> named = new LinkedHashMap<>();
    List<String> items = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    List<Column> grouped = new ArrayList<>();
    boolean isGrouped = chance(3);
    for (int i = isGrouped ? random.nextInt(3) : 0; i > 0; i--) {
      Column key = any(from.columns);
      boolean isPlain = chance(2);
      String value = isPlain ? nameOf(key, rows, false) : phrase(key.kind, rows, 1);
      String alias = add(value, key.kind, key.name, items, named);
      boolean hides = count(from.columns, alias) > 0;
      keys.add(
          any(
              List.of(
                  Integer.toString(items.size()),
                  isPlain ? value : "" + items.size(),
                  hides ? "" + items.size() : alias)));
      grouped.addAll(isPlain ? List.of(key) : List.of());
    }
    Reach reach = isGrouped ? new Reach(grouped, from.columns, rows) : rows;
    for (int i = 1 + random.nextInt(2); i > 0; i--) {
      String kind = any(List.of("I", "N", "N", "T", "D", "B"));
      add(phrase(kind, reach, 2), kind, any(from.columns).name, items, named);
    }
    if (chance(6)) {
      String rank =
          "%s() OVER (%sORDER BY %s%s)"
              .formatted(
                  any(List.of("RANK", "DENSE_RANK")),
                  chance(2) ? "PARTITION BY " + column("T", reach, false) + " " : "",
                  phrase("N", reach, 1),
                  direction());
      add(rank, "I", "place", items, named);
    }
    boolean hasStar = !isNamed && !isGrouped && chance(6);
    if (hasStar) {
      items.add(random.nextInt(items.size() + 1), "*");
    }
    boolean isDistinct = chance(8);
    var text = new StringBuilder(isDistinct ? "SELECT DISTINCT " : "SELECT ");
    text.append(String.join(", ", items)).append(" FROM ").append(from.text);
    text.append(chance(2) ? " WHERE " + phrase("B", rows, 2) : "");
    text.append(keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys));
    text.append(isGrouped && chance(3) ? " HAVING " + phrase("B", reach, 1) : "");
    if (!hasStar && chance(4)) {
      String first =
          isDistinct || chance(2)
              ? any(List.copyOf(named.keySet()))
              : column("N", reach, false) + " + 1";
      String ties =
          IntStream.rangeClosed(1, items.size()).mapToObj(it -> ", " + it).collect(joining());
      text.append(" ORDER BY ").append(first).append(direction()).append(ties);
      text.append(any(List.of(" LIMIT 3", " LIMIT 4 OFFSET 1", " FETCH FIRST 2 ROWS ONLY")));
    }
    return new Rows(text.toString(), List.copyOf(named.values()));
  }

  /** Selects a value, often under the name of a column. */
  private String add(
      String value, String kind, String like, List<String> items, Map<String, Column> named) {
    String alias = chance(2) && !named.containsKey(like) ? like : "x" + ++aliases;
    items.add(value + (chance(4) && alias.startsWith("x") ? " " : " AS ") + alias);
    named.put(alias, new Column(null, alias, kind, false));
    return alias;
  }

  private String phrase(String kind, Reach reach, int depth) {
    if (depth <= 0 || chance(5)) {
      return chance(4) ? fill(any(CONSTANTS.get(kind)), reach, 0) : column(kind, reach, false);
    }
    return fill(any(PHRASES.get(kind)), reach, depth - 1);
  }

  private String fill(String template, Reach reach, int depth) {
    return HOLE.matcher(template)
        .replaceAll(
            hole -> {
              String kind = hole.group().substring(1);
              return Matcher.quoteReplacement(
                  hole.group().startsWith("#")
                      ? column(kind, reach, false)
                      : PHRASES.containsKey(kind)
                          ? phrase(kind, reach, depth)
                          : subquery(kind, reach));
            });
  }

  /** S is a subquery that stands for an integer, and E one in a condition. */
  private String subquery(String kind, Reach reach) {
    Rows table = table(0);
    Reach inner = new Reach(table.columns, List.of(), null);
    String own = column("I", reach, false);
    List<Column> outer =
        reach.columns.stream().filter(it -> it.kind.equals("I") && it.table != null).toList();
    String from = " FROM " + table.text;
    if (!outer.isEmpty() && !chance(3)) {
      Column other = any(outer);
      boolean isBare = count(table.columns, other.name) == 0 && chance(2);
      String name = isBare ? nameOf(other, reach, false) : other.table + "." + other.name;
      from +=
          " WHERE "
              + column("I", inner, false)
              + any(List.of(" = ", " = ", " < ", " = 1 + "))
              + name;
    }
    String value = column("I", inner, false);
    List<String> forms =
        kind.equals("S")
            ? phrases(
                "(SELECT COUNT(*)@); (SELECT MAX(~)@); (SELECT SUM(~)@); (SELECT ~@ ORDER BY 1 LIMIT 1)")
            : phrases(
                """
                EXISTS (SELECT 1@); NOT EXISTS (SELECT *@); ^ IN (SELECT ~@); ^ NOT IN (SELECT ~@); ^ + 1 > ALL (SELECT ~@)
                ^ <= ANY (SELECT ~@); (^, 2) IN (SELECT ~, 2@); ^ > (SELECT AVG(~)@); ^ <> ANY (SELECT ~@)""");
    return any(forms).replace("~", value).replace("^", own).replace("@", from);
  }

  private String column(String kind, Reach reach, boolean isSide) {
    List<Column> fitting =
        reach.columns.stream()
            .filter(it -> it.kind.equals(kind) || (kind.equals("N") && it.kind.equals("I")))
            .toList();
    if (reach.rows != null && (fitting.isEmpty() || !chance(3))) {
      return fill(any(AGGREGATES.get(kind)), reach.rows, 1);
    } else if (fitting.isEmpty()) {
      return kind.equals("B") ? column("I", reach, false) + " > 1" : any(CONSTANTS.get(kind));
    }
    return nameOf(any(fitting), reach, isSide);
  }

  private String nameOf(Column column, Reach reach, boolean isSide) {
    List<Column> all = isSide || reach.rows != null ? reach.outer : reach.columns;
    boolean isBare =
        column.table == null || (!column.isHidden && count(all, column.name) == 1 && !chance(5));
    String name = chance(12) ? column.name.toUpperCase(Locale.ROOT) : column.name;
    return isBare ? name : column.table + "." + name;
  }

  private static Column in(String table, Column column) {
    return new Column(table, column.name, column.kind, false);
  }

  private static long count(List<Column> columns, String name) {
    return columns.stream().filter(it -> !it.isHidden && it.name.equals(name)).count();
  }

  private String direction() {
    return any(List.of("", "", " DESC", " DESC NULLS LAST", " ASC NULLS FIRST"));
  }

  private boolean chance(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
