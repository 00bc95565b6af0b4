package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The same text means the same as in a real PostgreSQL. Replay with -Dseed=N. */
class AsInPostgresTest {
  private static final int QUERIES = 120;

  @TempDir Path database;
  @TempDir Path folder;

  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(
        first, first + Long.getLong("seeds", Boolean.getBoolean("allSeeds") ? 12 : 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noGeneratedQueryIsWrongAndFewAreRefused(long seed) throws Exception {
    List<String> queries = Stream.generate(new WrittenQueries(seed)::next).limit(QUERIES).toList();
    try (var postgres = new Postgres(database)) {
      var outcome = new PostgresComparison(postgres, queries, seed, folder);
      outcome.refused.forEach(it -> System.out.println("Refused: " + it));
      System.out.println("Seed " + seed + ": " + outcome);

      assertThat(outcome.wrong).isEmpty();
      assertThat(outcome.right)
          .hasSizeGreaterThan(Math.max(QUERIES / 2, 9 * outcome.refused.size()));
    }
  }

  /** Each line of the file once meant something else here, failed its run, or was refused. */
  @Test
  void eachListedQueryIsRight() throws Exception {
    List<String> queries = Files.readAllLines(Path.of("src/test/resources/postgres.sql"));
    try (var postgres = new Postgres(database)) {
      var outcome = new PostgresComparison(postgres, queries, 1, folder);

      assertThat(outcome.unsound).isEmpty();
      assertThat(outcome.wrong).isEmpty();
      assertThat(outcome.refused).isEmpty();
    }
  }
}
