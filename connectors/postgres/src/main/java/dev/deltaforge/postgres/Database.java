package dev.deltaforge.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.ConnectorSpec;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.jdbc.AutoSave;

/** One session, whose failures are {@link DeltaForgeException}s. */
final class Database implements AutoCloseable {
  private static final Duration SILENCE = Duration.ofMinutes(2);
  private static final int PING_SECONDS = 10;
  private static final int LONGEST_NAME_BYTES = 63;
  private static final int LEAST_BYTES_OF_A_ROW = 32;

  /** A call of the driver. */
  interface Call<T> {
    T run() throws SQLException;
  }

  private final ConnectorSpec spec;
  private final Properties settings = new Properties();
  private volatile Connection connection;
  private String schema;
  private String anchor;

  Database(ConnectorConfig config) {
    spec = config.spec();
    // The URL's own settings win over these.
    settings.setProperty("socketTimeout", Long.toString(SILENCE.toSeconds()));
    settings.setProperty("tcpKeepAlive", "true");
    if (config.password() != null) {
      settings.setProperty("password", config.password());
    }
    connect();
  }

  private void connect() {
    connection =
        call(
            () -> {
              Connection opened = new Driver().connect(spec.url(), settings);
              // A savepoint of the driver's after a truncation would forbid COPY FREEZE.
              if (opened instanceof PGConnection postgres) {
                postgres.setAutosave(AutoSave.NEVER);
              }
              return opened;
            });
  }

  /** A server or a proxy may end a session that is idle. */
  void reconnectIfEnded() throws SQLException {
    if (!connection.isValid(PING_SECONDS)) {
      connection.close();
      connect();
    }
  }

  /** Runs statements, in one transaction unless one is open, and returns the first one's rows. */
  List<List<String>> run(String sql, String... parameters) {
    return call(
        () -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
              statement.setString(i + 1, parameters[i]);
            }
            return statement.execute() ? rowsOf(statement.getResultSet()) : List.of();
          }
        });
  }

  /** Runs a statement that PostgreSQL has printed, in which a question mark is an operator. */
  void runVerbatim(String sql) {
    call(
        () -> {
          try (Statement statement = connection.createStatement()) {
            return statement.execute(sql);
          }
        });
  }

  /** Returns the first value of a statement's first row. */
  Optional<String> value(String sql, String... parameters) {
    return run(sql, parameters).stream().findFirst().map(row -> row.get(0));
  }

  /**
   * Runs a statement in the open transaction, or undoes it and returns false if a value is too long
   * to index.
   */
  boolean runUnlessTooLong(String sql) {
    return runUnless("54000", () -> run(sql));
  }

  /**
   * Does work in the open transaction, or undoes it and returns false at a SQLSTATE of this
   * pattern.
   */
  boolean runUnless(String state, Runnable work) {
    String savepoint = quote("before " + state);
    run("SAVEPOINT " + savepoint);
    try {
      work.run();
      run("RELEASE " + savepoint);
      return true;
    } catch (DeltaForgeException e) {
      if (!(e.getCause() instanceof SQLException cause)
          || !Objects.toString(cause.getSQLState()).matches(state)) {
        throw e;
      }
      run("ROLLBACK TO " + savepoint);
      return false;
    }
  }

  /**
   * Runs work on so many rows as one transaction. After a failure, closing the session undoes it.
   * Whatever the database's default, a statement after a lock sees all that was committed before
   * it.
   */
  void transaction(long rows, Runnable work) {
    allowFor(rows);
    begin();
    run("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    work.run();
    commit();
  }

  void allowForRowsOf(String table) {
    String bytes = value("SELECT pg_relation_size(to_regclass(?))", table).orElseThrow();
    allowFor(Long.parseLong(bytes) / LEAST_BYTES_OF_A_ROW);
  }

  private void allowFor(long rows) {
    call(
        () -> {
          // The server is silent while it builds an index, so each row adds a millisecond.
          int usual = connection.getNetworkTimeout();
          connection.setNetworkTimeout(
              Runnable::run, usual == 0 ? 0 : (int) Math.min(Integer.MAX_VALUE, usual + rows));
          return null;
        });
  }

  void begin() {
    call(
        () -> {
          connection.setAutoCommit(false);
          return null;
        });
  }

  void commit() {
    call(
        () -> {
          connection.commit();
          connection.setAutoCommit(true);
          return null;
        });
  }

  /**
   * A table that is published can change only if it has a primary key, or another identity. Returns
   * whether it needed one.
   */
  boolean identifyRows(String table) {
    String lacksIdentity =
        """
        SELECT 1 FROM pg_class c WHERE oid = to_regclass(?) AND relreplident = 'd'
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)""";
    boolean isNeeded = value(lacksIdentity, table).isPresent();
    if (isNeeded) {
      run("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table));
    }
    return isNeeded;
  }

  /** Returns the quoted names of a table's columns, but for those that PostgreSQL computes. */
  List<String> storedColumns(String table) {
    return run(
            "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''",
            table)
        .stream()
        .map(it -> quote(it.get(0)))
        .toList();
  }

  boolean hasForeignKeyTo(String table) {
    return value("SELECT 1 FROM pg_constraint WHERE confrelid = to_regclass(?)", table).isPresent();
  }

  CopyIn copyInto(String table) {
    return call(
        () ->
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + " FROM STDIN"));
  }

  /**
   * A socket's timeout covers only reads, so this ends the session if the server takes no bytes.
   */
  void write(CopyIn copy, byte[] bytes) {
    var written = new CompletableFuture<Void>();
    var unused =
        written
            .orTimeout(SILENCE.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(late -> call(this::abort));
    try {
      copy.writeToCopy(bytes, 0, bytes.length);
    } catch (SQLException e) {
      throw explained(e);
    } finally {
      written.complete(null);
    }
  }

  /** Returns the SQL for a table in the sink's schema, which is the first on the search path. */
  String table(String name) {
    return quote(schema()) + "." + quote(name);
  }

  /**
   * The usual search path begins with a schema of the user's name, which anybody may make later. So
   * the sink then stays where the user has this table already.
   */
  void stayBeside(String table) {
    anchor = table;
  }

  String schema() {
    if (schema == null) {
      schema =
          value(
                  """
                  SELECT coalesce((SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                    WHERE c.oid = to_regclass(?) AND pg_get_userbyid(relowner) = current_user
                      AND current_schema() = current_user), current_schema())""",
                  quote(anchor))
              .orElseThrow(
                  () ->
                      new DeltaForgeException(
                          ErrorCode.BAD_USAGE,
                          "PostgreSQL has no schema for the sink '%s'. Create the one that its URL names as currentSchema."
                              .formatted(spec.name())));
    }
    return schema;
  }

  /**
   * Returns the statement that sets an object's comment, for which PostgreSQL takes no parameter.
   */
  String comment(String object, String text) {
    return "COMMENT ON %s IS '%s'"
        .formatted(object, call(() -> connection.unwrap(PGConnection.class).escapeLiteral(text)));
  }

  static String quote(String name) {
    Usage.require(
        name.getBytes(UTF_8).length <= LONGEST_NAME_BYTES,
        "PostgreSQL would cut the name '%s' to %d bytes. Use a shorter one."
            .formatted(name, LONGEST_NAME_BYTES));
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  <T> T call(Call<T> call) {
    try {
      return call.run();
    } catch (SQLException e) {
      throw explained(e);
    }
  }

  private Void abort() throws SQLException {
    connection.abort(Runnable::run);
    return null;
  }

  private DeltaForgeException explained(SQLException e) {
    String state = Objects.toString(e.getSQLState(), "");
    // Bad data, constraints, logins, dependent objects (also of a type), unknown databases, rights,
    // and limits.
    boolean lasts = state.matches("(0A|22|23|28|2B|3D|54)...|42501|42601|42703|42804|42883|08004");
    String advice =
        state.matches("28...|08004")
            ? "%s The password comes from %s."
                .formatted(e.getMessage().endsWith(".") ? "" : ".", spec.passwordVariable())
            : "";
    return new DeltaForgeException(
        lasts ? ErrorCode.BAD_USAGE : ErrorCode.UNAVAILABLE,
        "The sink '%s' cannot write to PostgreSQL: %s%s"
            .formatted(spec.name(), e.getMessage(), advice),
        e);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static List<List<String>> rowsOf(ResultSet result) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        row.add(result.getString(i));
      }
      rows.add(row);
    }
    return rows;
  }
}
