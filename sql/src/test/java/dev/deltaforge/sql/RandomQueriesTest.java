package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests the planner: correlation, nulls, and the moving of conditions. Replay with -Dseed=N. */
class RandomQueriesTest {
  private static final int QUERIES = 40;

  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(
        first, first + Long.getLong("seeds", Boolean.getBoolean("allSeeds") ? 25 : 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachQueryEqualsDuckDbThroughChanges(long seed, @TempDir Path folder) throws Exception {
    var random = new RandomQueries(seed);
    var script = new Script(Optional.empty());
    Statement.allIn(Comparison.TABLES).forEach(script::add);
    List<String> queries = new ArrayList<>();
    try (var duck = new Duck()) {
      duck.execute(Comparison.TABLES);
      for (int i = 0; i < QUERIES; i++) {
        String query = random.next();
        try {
          duck.execute(query);
          script.add(Statement.allIn("CREATE VIEW v%d AS %s".formatted(i, query)).get(0));
          queries.add(query);
        } catch (Refusal e) {
          System.out.println("Refused: " + e.getMessage() + ": " + query);
        } catch (SQLException e) {
          assertThat(e.getMessage())
              .as("what DuckDB cannot do")
              .containsIgnoringCase("not implemented");
        }
      }
    }
    assertThat(queries).hasSizeGreaterThan(QUERIES * 3 / 4);
    Comparison.check(queries, seed, folder);
  }
}
