package dev.deltaforge.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A file of SQLite's sqllogictest, without the records that are not meant for PostgreSQL. */
record LogicFile(List<String> statements, List<Query> queries) {
  /** Has a letter for the type of each column, and the values or their hash as its answer. */
  record Query(String sql, String types, String order, List<String> answer) {
    @SuppressWarnings("deprecation") // The files have MD5.
    boolean isAnsweredBy(List<List<Object>> rows) {
      List<String> values = valuesOf(rows, order);
      String hash = Hashing.md5().hashString(String.join("\n", values) + "\n", UTF_8).toString();
      return answer.equals(values)
          || answer.equals(List.of(values.size() + " values hashing to " + hash));
    }

    List<String> valuesOf(List<List<Object>> rows, String sorting) {
      Stream<List<String>> shown = rows.stream().map(this::show);
      Stream<String> values =
          (sorting.equals("rowsort")
                  ? shown.sorted(Comparator.comparing(it -> String.join("\0", it)))
                  : shown)
              .flatMap(List::stream);
      return (sorting.equals("valuesort") ? values.sorted() : values).toList();
    }

    private List<String> show(List<Object> row) {
      List<String> texts = new ArrayList<>();
      for (Object value : row) {
        char type = types.charAt(texts.size());
        if (value instanceof Number && type != 'T') {
          BigDecimal number = new BigDecimal(value.toString());
          value = type == 'I' ? number.toBigInteger() : number.setScale(3, RoundingMode.HALF_EVEN);
        }
        texts.add(value == null ? "NULL" : value.toString());
      }
      return texts;
    }
  }

  static LogicFile read(String name) throws IOException {
    var file = new LogicFile(new ArrayList<>(), new ArrayList<>());
    try (InputStream in = LogicFile.class.getResourceAsStream("/test/" + name)) {
      for (String record :
          new String(in.readAllBytes(), UTF_8).replace("\r", "").split("\n\n+", -1)) {
        List<String> lines = record.lines().filter(it -> !it.matches("skipif.*|#.*")).toList();
        if (lines.size() < 2 || record.contains("onlyif") || record.contains("skipif postgresql")) {
          continue;
        }
        int end = lines.contains("----") ? lines.indexOf("----") : lines.size();
        String sql = String.join(" ", lines.subList(1, end));
        String[] head = lines.get(0).split(" ", -1);
        if (head[0].equals("query")) {
          file.queries.add(
              new Query(
                  sql,
                  head[1],
                  head[2],
                  lines.subList(Math.min(end + 1, lines.size()), lines.size())));
        } else if (!sql.matches("CREATE (UNIQUE )?INDEX.*")) {
          file.statements.add(sql);
        }
      }
    }
    return file;
  }
}
