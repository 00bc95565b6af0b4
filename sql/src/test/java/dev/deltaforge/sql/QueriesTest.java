package dev.deltaforge.sql;

import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each line of these files is a query over {@link Comparison#TABLES}. */
class QueriesTest {
  @ParameterizedTest
  @ValueSource(strings = {"joins", "subqueries", "groups", "windows", "functions"})
  void eachQueryEqualsDuckDbThroughChanges(String name, @TempDir Path folder) throws Exception {
    Comparison.check(Files.readAllLines(Path.of("src/test/resources", name + ".sql")), 1, folder);
  }

  /** Calcite counts all rows in place of the values of a column that it thinks is never null. */
  @Test
  void calciteKnowsWhichFunctionsCanBeNull(@TempDir Path folder) throws Exception {
    List<String> counts = new ArrayList<>();
    try (var duck = new Duck()) {
      duck.execute(Comparison.TABLES);
      for (String line : Files.readAllLines(Path.of("src/test/resources/functions.sql"))) {
        List<String> texts = List.of(line.split("-- DuckDB:"));
        int width = duck.rows("DESCRIBE " + texts.get(texts.size() - 1)).size();
        String columns = IntStream.range(0, width).mapToObj(i -> "c" + i).collect(joining(", "));
        String query =
            "SELECT %s FROM (%%s) x (%s)"
                .formatted(columns.replaceAll("c\\d+", "COUNT($0)"), columns);
        counts.add(texts.stream().map(query::formatted).collect(joining(" -- DuckDB:")));
      }
    }
    Comparison.check(counts, 2, folder);
  }
}
