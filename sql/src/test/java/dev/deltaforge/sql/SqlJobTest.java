package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import dev.deltaforge.protocol.Mode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of SQL through deployments, and on rows that it cannot take. */
class SqlJobTest {
  private static final String SALES =
      "CREATE TABLE sales (shop TEXT, id INT PRIMARY KEY, price DECIMAL(5, 2), deleted BOOLEAN);\n";
  private static final String TWO_SALES =
      """
      {"id":1,"shop":"Oslo","price":1.5,"deleted":true}
      {"id":2,"shop":"Oslo","price":2}""";

  @TempDir Path folder;
  private SqlStore store;

  public static final class Parcels implements Job {
    enum Size {
      SMALL,
      LARGE
    }

    record Parcel(
        UUID id,
        List<String> tags,
        @Descending int items,
        Optional<Size> size,
        @Named("netPrice") BigDecimal price,
        Optional<Float> kilos) {}

    public static final class Part implements JobModule<Void> {
      @Override
      public Void define(Pipeline pipeline) {
        pipeline.output(
            "parcels", pipeline.input(Input.of("given", Parcel.class, "id")).saved("kept"), "id");
        return null;
      }
    }

    @Override
    public void define(Pipeline pipeline) {
      pipeline.include(Part.class);
    }
  }

  @BeforeEach
  void open() throws IOException {
    store = new SqlStore(folder);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anEditRebuildsOnlyItsViewAndThoseThatReadIt() throws IOException {
    String sql =
        SALES
            + """
            CREATE MATERIALIZED VIEW shops AS SELECT shop, SUM(price) AS total FROM sales GROUP BY shop;
            CREATE VIEW dear AS SELECT id FROM sales WHERE price > 1;
            CREATE MATERIALIZED VIEW counted AS SELECT COUNT(*) AS n FROM dear;
            CREATE MATERIALIZED VIEW dearest AS SELECT MAX(price) AS price FROM sales;""";
    store.deploy(sql);
    store.submit("sales", TWO_SALES);
    store.run(Mode.AUTO);

    Deployer edit =
        store.candidate("-- Moved.\n" + sql.replace("> 1", "> 9"), Optional.empty(), List.of());
    assertThat(rebuiltBy(edit)).containsExactlyInAnyOrder("Sql_dear", "Sql_counted", "SqlJob");
    store.deploy(edit);

    assertThat(store.run(Mode.AUTO).mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(store.lines("counted")).containsExactly("{\"n\":0}");
    assertThat(store.lines("shops")).containsExactly("{\"shop\":\"Oslo\",\"total\":3.50}");

    store.deploy(sql + "CREATE MATERIALIZED VIEW twice AS SELECT price * 2 AS price FROM dearest");
    store.submit("sales", "{\"id\":2,\"_deleted\":true}");
    assertThat(store.run(Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(store.lines("twice")).containsExactly("{\"price\":3.00}");
    assertThat(store.lines("counted")).containsExactly("{\"n\":1}");
  }

  @Test
  void theSameTextGivesTheSameJar() throws IOException {
    var sql = new StringBuilder(Comparison.TABLES);
    for (String query : Files.readAllLines(Path.of("src/test/resources/subqueries.sql"))) {
      sql.append("CREATE MATERIALIZED VIEW v%d AS %s\n;".formatted(sql.length(), query));
    }
    Path file = Files.writeString(folder.resolve("job.sql"), sql);
    new CalciteCompiler().compile(file, Optional.empty(), folder.resolve("a.jar"));
    new CalciteCompiler().compile(file, Optional.empty(), folder.resolve("b.jar"));

    assertThat(folder.resolve("a.jar")).hasSameBinaryContentAs(folder.resolve("b.jar"));
  }

  @Test
  void aViewOfAJavaJobsTableIsAddedWithoutMappingItsInput() throws IOException {
    Path jar = folder.resolve("parcels.jar");
    String classes = Parcels.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cfM", jar.toString(), "-C", classes, "dev");
    Optional<String> name = Optional.of(Parcels.class.getName());
    store.deploy(new Deployer(name.get(), JobSpec.of(List.of(jar), Map.of())));
    String id = new UUID(0, 7).toString();
    store.submit(
        "given",
        "{\"id\":\"%s\",\"tags\":[\"a\"],\"items\":3,\"size\":\"LARGE\",\"netPrice\":1.23450}"
            .formatted(id));
    store.run(Mode.AUTO);

    Deployer added =
        store.candidate(
            "CREATE MATERIALIZED VIEW v AS SELECT *, netprice * items AS total FROM parcels",
            name,
            List.of(jar));
    assertThat(store.preview(added).steps()).noneMatch(it -> it.action().equals("remap"));
    store.deploy(added);
    store.run(Mode.AUTO);

    assertThat(store.lines("v"))
        .containsExactly(
            "{\"id\":\"%s\",\"items\":3,\"size\":\"LARGE\",\"netPrice\":1.2345,\"kilos\":null,\"total\":3.7035}"
                .formatted(id));
    assertThat(
            rebuiltBy(
                store.candidate("CREATE MATERIALIZED VIEW w AS SELECT 1", name, List.of(jar))))
        .containsExactlyInAnyOrder("Sql_w", "SqlJob");
  }

  @Test
  void aDecimalThatDoesNotFitItsColumnIsBadInput() throws IOException {
    store.deploy(
        SALES + "CREATE MATERIALIZED VIEW v AS SELECT ROUND(price, 1) AS price FROM sales");
    for (String price : List.of("1.005", "1000")) {
      assertThatThrownBy(() -> store.submit("sales", "{\"id\":1,\"price\":" + price + "}"))
          .hasMessageContaining("does not fit DECIMAL(5, 2)");
    }
    store.submit("sales", "{\"id\":1,\"price\":999.9500}");
    store.run(Mode.AUTO);

    assertThat(store.lines("v")).containsExactly("{\"price\":1000.0}");
  }

  @Test
  void aColumnIsNotNarrowedBelowItsKeptValues() throws IOException {
    String sql = SALES + "CREATE MATERIALIZED VIEW v AS SELECT id, price FROM sales";
    store.deploy(sql);
    store.submit("sales", TWO_SALES);
    store.run(Mode.AUTO);

    store.deploy(sql.replace("(5, 2)", "(3, 1)"));
    store.run(Mode.AUTO);
    store.deploy(sql.replace("(5, 2)", "(3, 0)"));

    assertThatThrownBy(() -> store.run(Mode.AUTO))
        .hasMessageContaining("does not fit DECIMAL(3, 0)");
    assertThat(store.lines("v"))
        .containsExactly("{\"id\":1,\"price\":1.5}", "{\"id\":2,\"price\":2.0}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sales", "shop"})
  void aKeptNameIsNotRespelled(String name) throws IOException {
    String sql = SALES + "CREATE MATERIALIZED VIEW v AS SELECT id, shop FROM sales";
    store.deploy(sql);
    store.submit("sales", TWO_SALES);
    String capitals = name.toUpperCase(Locale.ROOT);

    assertThatThrownBy(() -> store.deploy(sql.replace(name, capitals)))
        .hasMessageContaining(capitals + " as " + name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROUND(AVG(a), 2) AS n FROM t GROUP BY k, a",
        "COUNT(*) AS n FROM t GROUP BY k, a ORDER BY n LIMIT 3",
        "COUNT(*) AS n FROM t GROUP BY k, a QUALIFY RANK() OVER (ORDER BY COUNT(*)) < 3",
        "(SELECT MIN(b) FROM s) AS n FROM t GROUP BY k, a HAVING COUNT(*) IN (SELECT b FROM s)"
      })
  void aViewsKeyIsItsLeadingGroups(String rest) throws IOException {
    store.deploy(Comparison.TABLES + "CREATE MATERIALIZED VIEW v AS SELECT k, a, " + rest);

    assertThat(store.job().graph().tables().get(0).keyFields()).isEqualTo(2);
  }

  @Test
  void aJobThatAnEarlierReleaseMisreadStopsUntilItIsDeployedAgain() throws IOException {
    String sql =
        """
        CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT);
        CREATE MATERIALIZED VIEW sums AS SELECT a, SUM(b) AS total FROM t GROUP BY a;
        CREATE MATERIALIZED VIEW shares AS SELECT a / b::FLOAT AS share FROM t""";
    Path jar = folder.resolve("sql.jar");
    Path misread = Files.writeString(folder.resolve("job.sql"), sql.replace("a / b", "(a / b)"));
    new CalciteCompiler().compile(misread, Optional.empty(), jar);
    try (var files = FileSystems.newFileSystem(jar)) {
      Files.writeString(files.getPath("job.sql"), sql);
      Files.delete(files.getPath(SqlCompiler.MARK));
    }
    store.deploy(new Deployer(SqlCompiler.JOB, JobSpec.of(List.of(jar), Map.of())));
    store.submit("t", "{\"id\":1,\"a\":1,\"b\":2}");

    assertThatThrownBy(() -> store.run(Mode.AUTO))
        .hasMessageContainingAll("may have wrong rows: shares.", "--sql");

    store.deploy(sql);
    store.run(Mode.AUTO);
    assertThat(store.lines("shares")).containsExactly("{\"share\":0.5}");
  }

  @Test
  void soDoesOneThatMayHaveNarrowedADecimalButNoFirstJob() throws IOException {
    String sql = SALES + "CREATE MATERIALIZED VIEW v AS SELECT id, price FROM sales";
    store.deploy(asOfTheEarlierRelease(sql, "wide"));
    store.submit("sales", TWO_SALES);
    store.run(Mode.AUTO);
    String narrow = sql.replace("(5, 2)", "(3, 1)");
    store.deploy(asOfTheEarlierRelease(narrow, "narrow"));
    store.run(Mode.AUTO);
    store.submit("sales", "{\"id\":3,\"shop\":\"Lima\"}");

    assertThatThrownBy(() -> store.run(Mode.AUTO)).hasMessageContainingAll("DECIMAL", "--sql");

    store.deploy(narrow);
    store.run(Mode.AUTO);
    assertThat(store.lines("v")).hasSize(3);
  }

  private Deployer asOfTheEarlierRelease(String sql, String name) throws IOException {
    Path jar = folder.resolve(name + ".jar");
    new CalciteCompiler()
        .compile(Files.writeString(folder.resolve("job.sql"), sql), Optional.empty(), jar);
    try (var files = FileSystems.newFileSystem(jar)) {
      Files.delete(files.getPath(SqlCompiler.MARK));
    }
    return new Deployer(SqlCompiler.JOB, JobSpec.of(List.of(jar), Map.of()));
  }

  @Test
  void whatHasNoValueFailsTheRunUntilTheRowsAreCorrected() throws IOException {
    store.deploy(
        SALES
            + """
            CREATE MATERIALIZED VIEW ratio AS SELECT 1 / (COUNT(*) - 3) AS n FROM sales;
            CREATE MATERIALIZED VIEW single AS SELECT (SELECT id FROM sales WHERE shop = 'Lima') AS id""");
    store.submit("sales", TWO_SALES);
    store.run(Mode.AUTO);

    store.submit("sales", "{\"id\":3,\"shop\":\"Lima\"}");
    assertThatThrownBy(() -> store.run(Mode.INCREMENTAL))
        .hasMessageContainingAll("ratio", "division by zero");
    store.submit("sales", "{\"id\":4,\"shop\":\"Lima\"}");
    assertThatThrownBy(() -> store.run(Mode.INCREMENTAL))
        .hasMessageContainingAll("single", "has 2 rows");
    store.submit("sales", "{\"id\":4,\"shop\":\"Rome\"}");
    store.run(Mode.INCREMENTAL);

    assertThat(store.lines("single")).containsExactly("{\"id\":3}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 / a FROM t",
        "SELECT k FROM t WHERE 1 / a > 0",
        "SELECT SUM(1 / a) FROM t",
        "SELECT COUNT(*) FROM t GROUP BY 1 / a",
        "SELECT b FROM t JOIN s ON 1 / a = b"
      })
  void aFailureNamesItsView(String query) throws IOException {
    store.deploy(Comparison.TABLES + "CREATE MATERIALIZED VIEW faulty AS " + query);
    store.submit("t", "{\"id\":1,\"a\":0}");

    assertThatThrownBy(() -> store.run(Mode.AUTO))
        .hasMessageContainingAll("faulty", "division by zero");
  }

  /**
   * A new row on one side of a join never meets a row that the same batch removes from the other.
   */
  @Test
  void rowsThatNeverExistTogetherCannotFailARun() throws IOException {
    store.deploy(
        Comparison.TABLES
            + "CREATE MATERIALIZED VIEW v AS SELECT 6 / (a - b) AS n FROM t JOIN s USING (k)");
    for (int a : List.of(1, 2, 1)) {
      store.submit("t", "{\"id\":1,\"k\":1,\"a\":%d}".formatted(a));
      store.submit("s", "{\"id\":1,\"k\":1,\"b\":%d}".formatted(3 - a));
      store.run(Mode.INCREMENTAL);

      assertThat(store.lines("v")).containsExactly("{\"n\":%d}".formatted(a == 1 ? -6 : 6));
    }
  }

  @Test
  void aCaseGuardsWhatASubqueryComputesOfItsOwnRows() throws IOException {
    store.deploy(
        Comparison.TABLES
            + "CREATE MATERIALIZED VIEW v AS"
            + " SELECT CASE WHEN a > 0 THEN (SELECT MAX(1 / b) FROM s) END FROM t");
    store.submit("t", "{\"id\":1,\"a\":0}");
    store.submit("s", "{\"id\":1,\"b\":0}");

    assertThatCode(() -> store.run(Mode.AUTO)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT n FROM (SELECT k, SUM(9 / a) AS n FROM t GROUP BY k) x WHERE x.k = o.k)",
        "(SELECT COUNT(*) FROM t x WHERE x.k / x.a = o.k)",
        "(SELECT COUNT(*) FROM t x JOIN t y ON x.k = y.k / y.a WHERE x.id = o.id)"
      })
  void aGuardedSubqueryPairsOnlyTheRowsThatMatch(String subquery) throws IOException {
    store.deploy(
        Comparison.TABLES
            + "CREATE MATERIALIZED VIEW v AS SELECT id, CASE WHEN a > 0 THEN %s END AS n FROM t o"
                .formatted(subquery));
    store.submit(
        "t",
        IntStream.range(0, 500)
            .mapToObj("{\"id\":%1$d,\"k\":%1$d,\"a\":1}\n"::formatted)
            .collect(Collectors.joining()));
    store.run(Mode.AUTO);
    store.submit("t", "{\"id\":500,\"k\":500,\"a\":1}");

    assertThat(store.run(Mode.INCREMENTAL).stages().stream().flatMap(it -> it.steps().stream()))
        .isNotEmpty()
        .allMatch(it -> it.rowsIn() < 100 && it.rowsOut() < 100);
  }

  @Test
  void aCaseGuardsASubqueryInAnOuterJoinsCondition() throws IOException {
    store.deploy(
        Comparison.TABLES
            + "CREATE MATERIALIZED VIEW v AS SELECT t.id, s.b FROM t LEFT JOIN s ON s.id = t.id AND"
            + " CASE WHEN a <> 0 THEN (SELECT MAX(x.b) FROM s x WHERE x.b = 9 / a) END > 0");
    store.submit("t", "{\"id\":1,\"a\":0}");
    store.submit("s", "{\"id\":1,\"b\":9}");

    assertThatCode(() -> store.run(Mode.AUTO)).doesNotThrowAnyException();
  }

  private List<String> rebuiltBy(Deployer candidate) {
    return store.preview(candidate).modules().stream()
        .filter(it -> it.action().equals("rebuild"))
        .map(it -> it.name())
        .toList();
  }
}
