package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.product.Shell;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Debian's PostgreSQL, which asks for a password. */
final class PostgresServer extends TargetServer {
  static final String PASSWORD = "pw-of-the-test";

  private final Path programs;

  /** Skips the test if PostgreSQL is not installed. */
  PostgresServer(Path folder) throws Exception {
    super(folder);
    File[] releases =
        new File("/usr/lib/postgresql").listFiles(it -> new File(it, "bin/initdb").exists());
    assumeTrue(releases != null && releases.length > 0, "PostgreSQL is not installed");
    programs = Collections.max(List.of(releases)).toPath().resolve("bin");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    Files.writeString(folder.resolve("password"), PASSWORD);
    assertThat(
            finish(
                "initdb",
                "-D",
                "data",
                "-U",
                "test",
                "--pwfile=password",
                "-A",
                "md5",
                "-E",
                "UTF8",
                "--no-locale",
                "--no-sync"))
        .isZero();
    start();
  }

  /** Starts a hot standby, which at once ends the transactions that hold up its replay. */
  PostgresServer(Path folder, PostgresServer primary, boolean givesFeedback) throws Exception {
    super(folder);
    programs = primary.programs;
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    String source = "postgresql://test:%s@127.0.0.1:%d".formatted(PASSWORD, primary.port);
    assertThat(finish("pg_basebackup", "-d", source, "-D", "data", "-RN", "-c", "fast")).isZero();
    Files.writeString(
        folder.resolve("data/postgresql.auto.conf"),
        "max_standby_streaming_delay=0\nwal_receiver_status_interval=1\nhot_standby_feedback=%s\n"
            .formatted(givesFeedback),
        StandardOpenOption.APPEND);
    start();
  }

  void catchUpWith(PostgresServer primary) throws SQLException {
    String end = primary.sql("SELECT pg_current_wal_lsn()").get(0);
    awaitRow("SELECT 1 WHERE pg_last_wal_replay_lsn() >= '%s'".formatted(end));
  }

  void awaitRow(String query) throws SQLException {
    for (int tries = 0; sql(query).isEmpty(); tries++) {
      assertThat(tries).as(query).isLessThan(3000);
      sql("SELECT pg_sleep(0.1)");
    }
  }

  @Override
  String url(int through) {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?user=test&sslmode=disable".formatted(through);
  }

  @Override
  List<JsonNode> rows(String table) throws SQLException {
    return sql("SELECT row_to_json(t) FROM " + table + " t").stream()
        .map(TargetServer::parse)
        .toList();
  }

  @Override
  List<String> tables(String prefix) throws SQLException {
    return sql(
        """
        SELECT relname FROM pg_class WHERE relkind = 'r'
        AND (starts_with(relname, '%1$s') OR obj_description(oid) ~ 'owner %1$s.*staging')"""
            .formatted(prefix));
  }

  @Override
  void createForeign(String table) throws SQLException {
    sql("CREATE TABLE " + table + " AS SELECT 1 AS mine");
  }

  @Override
  void drop(String table) throws SQLException {
    sql("DROP TABLE " + table);
  }

  @Override
  List<String> command() {
    return program(
        "postgres",
        "-D",
        "data",
        "-p",
        "" + port,
        "-h",
        "127.0.0.1",
        "-k",
        "",
        "-c",
        "wal_level=" + (FULL_SIZE ? "replica" : "logical"),
        "-c",
        FULL_SIZE ? "shared_buffers=4GB" : "fsync=off");
  }

  @Override
  void probe() throws SQLException {
    sql("SELECT 1");
  }

  /** A server that is killed leaves its shared memory behind. */
  @Override
  public void close() throws Exception {
    finish("pg_ctl", "-D", "data", "-m", "immediate", "stop");
    super.close();
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url(port), "test", PASSWORD);
  }

  /** Returns the first column. */
  List<String> sql(String text) throws SQLException {
    try (Connection connection = connect()) {
      return sql(connection, text);
    }
  }

  static List<String> sql(Connection connection, String text) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      List<String> values = new ArrayList<>();
      if (statement.execute(text)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
      return values;
    }
  }

  /** Runs a client program, such as {@code pg_dump}, on the database. */
  void client(String name, Object... arguments) {
    String url = "postgresql://test@127.0.0.1:%d/postgres".formatted(port);
    Stream<Object> start = Stream.of(programs.resolve(name), "-d", url);
    Object[] command = Stream.concat(start, Stream.of(arguments)).toArray();
    var unused = Shell.attempt(Map.of("PGPASSWORD", PASSWORD), command).output();
  }

  private int finish(String name, String... arguments) throws Exception {
    return new ProcessBuilder(program(name, arguments))
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve(name + ".log").toFile())
        .start()
        .waitFor();
  }

  /** PostgreSQL refuses to run as root. */
  private List<String> program(String name, String... arguments) {
    List<String> words = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      words.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    words.add(programs.resolve(name).toString());
    words.addAll(List.of(arguments));
    return words;
  }
}
