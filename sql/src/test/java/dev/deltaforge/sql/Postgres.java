package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.s3server.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Debian's PostgreSQL, in a folder of its own, with UTC and texts that sort by code point. */
final class Postgres implements AutoCloseable {
  private final Path folder;
  private final Path programs;
  private final Connection connection;

  /** Skips the test if PostgreSQL is not installed. */
  Postgres(Path folder) throws IOException, SQLException {
    this.folder = folder;
    File[] releases =
        new File("/usr/lib/postgresql").listFiles(it -> new File(it, "bin/initdb").exists());
    assumeTrue(releases != null && releases.length > 0, "PostgreSQL is not installed");
    programs = Collections.max(List.of(releases)).toPath().resolve("bin");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    run("initdb", "-U", "test", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync");
    int port = FreePorts.claim();
    run("pg_ctl", "-l", "log", "-o", "-F -h 127.0.0.1 -k '' -c jit=off -p " + port, "start");
    String url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=test&sslmode=disable";
    connection = DriverManager.getConnection(url.formatted(port));
    rows("SET TIME ZONE 'UTC'");
  }

  /** Runs a statement. Times are as the product writes them. */
  List<List<Object>> rows(String sql) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      for (ResultSet found = statement.execute(sql) ? statement.getResultSet() : null;
          found != null && found.next(); ) {
        List<Object> row = new ArrayList<>();
        for (int i = 1; i <= found.getMetaData().getColumnCount(); i++) {
          boolean isLocal = found.getMetaData().getColumnTypeName(i).equals("timestamp");
          Object value = isLocal ? found.getObject(i, LocalDateTime.class) : found.getObject(i);
          row.add(
              value instanceof LocalDateTime local
                  ? local.toInstant(ZoneOffset.UTC)
                  : value instanceof java.sql.Timestamp zoned ? zoned.toInstant() : value);
        }
        rows.add(row);
      }
    }
    return rows;
  }

  int columnsOf(String query) throws SQLException {
    try (var statement = connection.prepareStatement(query)) {
      return statement.getMetaData().getColumnCount();
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    connection.close();
    run("pg_ctl", "-m", "immediate", "stop");
  }

  /** PostgreSQL refuses to run as root. */
  private void run(String program, String... arguments) throws IOException {
    List<String> words = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      words.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    words.addAll(List.of(programs.resolve(program).toString(), "-D", "data"));
    words.addAll(List.of(arguments));
    Path log = folder.resolve(program + ".log");
    Process process =
        new ProcessBuilder(words)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertThat(process.onExit().join().exitValue()).as(Files.readString(log)).isZero();
  }
}
