package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is outside the subset is refused by name, with its line. A tilde stands for a new line. */
class RefusalsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id,~RAND() FROM t => 5: RAND is not deterministic
          SELECT id FROM u~~WHERE ts < CURRENT_TIMESTAMP => 6: CURRENT_TIMESTAMP is not deterministic
          SELECT NOW() => 4: NOW is not deterministic
          SELECT~CURRENT_USER => 5: CURRENT_USER is not supported
          SELECT id FROM t~LIMIT 3 => 5: LIMIT or OFFSET without ORDER BY is not deterministic
          SELECT~ROW_NUMBER() OVER (PARTITION BY k) FROM t => 5: ROW_NUMBER without ORDER BY
          SELECT~ANY_VALUE(a) FROM t => 5: ANY_VALUE is not supported
          SELECT id FROM t~TABLESAMPLE BERNOULLI(5) => 5: TABLESAMPLE is not supported
          SELECT /* SIN */ 'SIN',~SIN(a) FROM t => 5: SIN is not supported
          SELECT~nothing(a) FROM t => 5: NOTHING is not supported
          SELECT id,~z FROM t => 5: Column 'z' not found
          SELECT id FROM~later => 5: Object 'later' not found
          SELECT id FROM t~WHERE => 5: Expected a value, but found the statement's end
          SELECT~ARRAY[a] FROM t => 5: ARRAY is not supported
          SELECT~CAST(a AS TIME) FROM t => 5: The type TIME is not supported
          SELECT~CAST(w AS VARCHAR(2)) FROM u => 5: In a cast, a DECIMAL needs its precision, and no other
          SELECT~CAST(w AS DECIMAL) FROM u => 5: In a cast, a DECIMAL needs its precision
          SELECT~CAST(f AS VARCHAR) FROM u => 5: A cast from DOUBLE to VARCHAR is not supported
          SELECT~INTERVAL '1' DAY => 5: A column that is an INTERVAL is not supported
          SELECT d +~INTERVAL '1' HOUR FROM u => 5: Adding less than days to a DATE
          SELECT~DATE_TRUNC('decade', ts) FROM u => 5: DATE_TRUNC by decade is not supported
          SELECT~EXTRACT(DOW FROM ts) FROM u => 5: EXTRACT by DOW is not supported
          SELECT~SUM(a) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM t => 5: A window function other than
          SELECT~COUNT(DISTINCT k, a) FROM t => 5: COUNT of several values
          SELECT id FROM t WHERE a = ? => 4: Expected a value, but found ?
          WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r => 4: WITH RECURSIVE is not supported
          SELECT t.id, s.id FROM t, s => 4: Two columns are called id
          SELECT k FROM t~EXCEPT ALL SELECT k FROM s => 5: EXCEPT ALL is not supported
          SELECT b FROM t,~LATERAL (SELECT b FROM s WHERE s.k = t.k) x => 5: LATERAL is not supported
          SELECT (SELECT~SUM(t.a) FROM s) FROM t => 5: SUM of only an outer query's columns
          SELECT (SELECT~COUNT(*) FILTER (WHERE t.a > 1)) FROM t => 5: COUNT of only an outer query's columns
          SELECT (SELECT~MAX((SELECT MIN(b) FROM s WHERE s.k = t.k))) FROM t => 5: MAX of only an outer query's columns
          SELECT (SELECT 1 QUALIFY RANK() OVER (ORDER BY~SUM(t.a)) = 1) FROM t => 5: SUM of only an outer query's columns
          SELECT~STDDEV(a) FROM t => 5: STDDEV is not supported
          SELECT id, ok~ISNULL FROM u => 5: ISNULL is not supported
          SELECT id, ok~NOTNULL FROM u => 5: NOTNULL is not supported
          SELECT id FROM u WHERE (d, d)~OVERLAPS (d, d) => 5: OVERLAPS is not supported
          SELECT id FROM u WHERE w~SIMILAR TO 'a' => 5: SIMILAR is not supported
          SELECT id FROM t WHERE a BETWEEN~SYMMETRIC 2 AND 1 => 5: SYMMETRIC is not supported
          SELECT ts -~INTERVAL '0.000001' SECOND FROM u => 5: An INTERVAL is a whole number
          SELECT id FROM t WHERE (k, a)~>= ALL (SELECT k, b FROM s) => 5: Several values can only be compared
          SELECT id FROM t WHERE (k, a)~<> ANY (SELECT k, b FROM s) => 5: Several values can only be compared
          SELECT id FROM t WHERE~(k, a) <> (1, 2) => 5: Several values in parentheses
          SELECT a FROM t~ANTI JOIN s ON a = b => 5: ANTI JOIN is not supported
          SELECT~0x1F => 5: Expected a value, but found 0x1F
          SELECT id FROM t WHERE a =~'1.5x' => 5: '1.5x' is no
          SELECT~DATE '2027-02-30' => 5: '2027-02-30' is no DATE
          SELECT~w::CHAR FROM u => 5: A cast to CHAR keeps one character
          SELECT COALESCE(k, w) FROM u => 4: A VARCHAR in the place of a BIGINT
          SELECT~GREATEST(k, w) FROM u => 5: GREATEST of [BIGINT, VARCHAR]
          SELECT k FROM u UNION SELECT w FROM u => 4: A VARCHAR in the place of a BIGINT
          SELECT id FROM u WHERE~ok = 2 => 5: Cannot apply '='
          SELECT~k FROM t, s => 5: Column 'k' is ambiguous
          SELECT a FROM t, s JOIN u~ON t.id = u.id => 5: Table 't' not found
          SELECT k, SUM(a) AS n FROM t GROUP BY k~HAVING a > 1 => 5: Expression 't.a' is not being grouped
          SELECT k AS a FROM t~QUALIFY RANK() OVER (ORDER BY a) = 1 => 5: a is both a column and an alias
          SELECT w + 1 FROM u => 4: A VARCHAR in the place of a
          SELECT k, COUNT(*) FROM t~GROUP BY ROLLUP (k) => 5: ROLLUP is not supported
          DELETE FROM t => 4: Expected a query
          SELECT 1;~INSERT INTO t VALUES (1, 2, 3) => 5: Expected CREATE TABLE
          SELECT 1;~CREATE VIEW T AS SELECT 2 => 5: There is a table or view T already
          SELECT 1;~CREATE VIEW "a b" AS SELECT 2 => 5: A name is a letter
          SELECT 1;~CREATE VIEW w (a, b) AS SELECT 2 => 5: The query has 1 columns, unlike the view
          SELECT 1;~CREATE TABLE x (a INT) => 5: A table needs one PRIMARY KEY
          SELECT 1; CREATE TABLE x (a INT,~PRIMARY KEY (b)) => 5: The key's column b is unknown
          SELECT 1; CREATE TABLE x (a INT PRIMARY KEY,~b JSON) => 5: The column or constraint b JSON is not supported
          SELECT 1; CREATE TABLE x (a INT PRIMARY KEY,~b INT DEFAULT 1) => 5: Expected NOT NULL, PRIMARY KEY or the end of the column or statement, but found DEFAULT
          SELECT 1; CREATE TABLE x (a INT PRIMARY KEY,~CHECK (a > 0)) => 5: The column or constraint CHECK ( is not supported
          """)
  void aStatementIsRefused(String query, String message) throws IOException {
    assertRefused(
        Comparison.TABLES + "CREATE MATERIALIZED VIEW v AS " + query.replace('~', '\n'),
        "line " + message);
  }

  @Test
  @ExpectedToFail(value = "sound SQL is refused", withExceptions = AssertionError.class)
  void aNestedRankingOrOuterColumnIsAccepted() throws IOException {
    String views =
        """
        CREATE MATERIALIZED VIEW v1 AS SELECT k FROM t GROUP BY k HAVING COUNT(*) IN (SELECT RANK() OVER (ORDER BY id) FROM s);
        CREATE MATERIALIZED VIEW v2 AS SELECT id, RANK() OVER (ORDER BY a IN (SELECT RANK() OVER (ORDER BY b) FROM s)) FROM t;
        CREATE MATERIALIZED VIEW v3 AS SELECT k, (SELECT SUM(b) + t.k FROM s WHERE id <> t.k) FROM t WHERE id > 1 GROUP BY k HAVING COUNT(DISTINCT id) > NULL;
        CREATE MATERIALIZED VIEW v4 AS SELECT id FROM t WHERE EXISTS (SELECT DISTINCT t.id + n FROM (SELECT 1 AS n INTERSECT SELECT 0 FROM s GROUP BY b HAVING t.k IS NOT DISTINCT FROM t.a) x WHERE n = t.id);
        """;
    Path file = Files.writeString(folder.resolve("job.sql"), Comparison.TABLES + views);
    assertThatCode(
            () -> new CalciteCompiler().compile(file, Optional.empty(), folder.resolve("job.jar")))
        .doesNotThrowAnyException();
  }

  @Test
  void aJobNeedsAnInput() throws IOException {
    assertRefused("CREATE MATERIALIZED VIEW v AS SELECT 1", "A job needs");
  }

  @Test
  void aViewWithMoreColumnsThanARecordCanHaveIsRefused() throws IOException {
    String columns =
        IntStream.range(0, 300).mapToObj(i -> "a + " + i).collect(Collectors.joining(", "));
    assertRefused(
        Comparison.TABLES + "CREATE MATERIALIZED VIEW v AS SELECT " + columns + " FROM t",
        "line 4: A row may have 250 columns");
  }

  private void assertRefused(String sql, String message) throws IOException {
    Path file = Files.writeString(folder.resolve("job.sql"), sql);
    assertThatThrownBy(
            () -> new CalciteCompiler().compile(file, Optional.empty(), folder.resolve("job.jar")))
        .isInstanceOf(DeltaForgeException.class)
        .hasMessageContaining(message);
  }
}
