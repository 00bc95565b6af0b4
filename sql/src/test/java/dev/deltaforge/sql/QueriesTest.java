package dev.deltaforge.sql;

import java.nio.file.Files;
import java.nio.file.Path;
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
}
