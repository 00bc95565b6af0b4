package dev.deltaforge.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A process of Spark SQL with Iceberg, whose catalog {@code folder} is a warehouse on disk. */
final class SparkSql implements AutoCloseable {
  private final Process process;
  private final Path log;

  /** Takes a folder for its own files, and more settings, without their {@code spark.}. */
  SparkSql(Path home, Path warehouse, String... settings) throws Exception {
    log = home.resolve("spark.log");
    Path jars = home.resolve("spark.classpath");
    Process maven =
        new ProcessBuilder(
                "mvn",
                "-B",
                "-q",
                "-f",
                "src/test/resources/spark-sql.xml",
                "-Dmdep.outputFile=" + jars,
                "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertThat(maven.waitFor()).as(Files.readString(log)).isZero();
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "@../../dist/spark/jvm.options",
                "-Xms1g",
                "-Xmx2g",
                "-XX:+UseParallelGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=256m",
                "-cp",
                Files.readString(jars)));
    Stream.concat(
            Stream.of(
                "ui.enabled=false",
                "driver.host=127.0.0.1",
                "sql.session.timeZone=UTC",
                "sql.shuffle.partitions=1",
                "sql.warehouse.dir=" + home.resolve("spark-warehouse"),
                "sql.extensions=org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
                "sql.catalog.folder=org.apache.iceberg.spark.SparkCatalog",
                "sql.catalog.folder.type=hadoop",
                "sql.catalog.folder.cache-enabled=false",
                "sql.catalog.folder.warehouse=" + warehouse),
            Stream.of(settings))
        .forEach(setting -> command.add("-Dspark." + setting));
    command.add("src/test/resources/SparkQueries.java");
    process = new ProcessBuilder(command).redirectError(log.toFile()).start();
  }

  /** Starts one whose default catalog has Delta tables, in {@code home/spark-warehouse}. */
  static SparkSql withDelta(Path home) throws Exception {
    return new SparkSql(
        home,
        home.resolve("lake"),
        "sql.extensions=io.delta.sql.DeltaSparkSessionExtension",
        "sql.catalog.spark_catalog=org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "databricks.delta.snapshotPartitions=1",
        "databricks.delta.retentionDurationCheck.enabled=false",
        "sql.sources.parallelPartitionDiscovery.parallelism=1",
        // Each commit runs dozens of tiny queries, so planning and compiling take most of its time.
        "sql.adaptive.enabled=false",
        "sql.artifact.isolation.enabled=false",
        "sql.codegen.cache.maxEntries=2000",
        "sql.codegen.factoryMode=NO_CODEGEN",
        "sql.codegen.wholeStage=false",
        "sql.maxPlanStringLength=100",
        "sql.ui.explainMode=simple",
        "broadcast.compress=false");
  }

  /** Returns the settings of a catalog {@code rest}. */
  static String[] restCatalogAt(int port) {
    return new String[] {
      "sql.catalog.rest=org.apache.iceberg.spark.SparkCatalog",
      "sql.catalog.rest.type=rest",
      "sql.catalog.rest.uri=http://127.0.0.1:" + port
    };
  }

  /** Runs a statement, and returns its rows, which leave out their nulls. */
  List<JsonNode> sql(String statement) throws IOException {
    process.outputWriter(UTF_8).append(statement.replace('\n', ' ') + "\n").flush();
    String answer = process.inputReader(UTF_8).readLine();
    assertThat(answer).as(answer == null ? Files.readString(log) : statement).startsWith("[");
    return TargetServer.parse(answer).valueStream().toList();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
