package dev.deltaforge.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Writers copy their rows into a staging table for each step and table. One transaction then
 * replaces the checkpoint and applies them all, so readers see only whole versions.
 *
 * <p>Each table that the sink makes has a comment with the sink's owner and the table's own name.
 */
final class PostgresSink implements Sink {
  private static final String CHECKPOINT = "checkpoint";
  private static final String STAGING = "staging ";

  private final Database database;
  private final String owner;
  private final String prefix;
  private final String checkpointTable;

  PostgresSink(Database database, String owner, String prefix) {
    this.database = database;
    this.owner = owner;
    this.prefix = prefix;
    checkpointTable =
        "deltaforge_"
            + UUID.nameUUIDFromBytes((owner + " " + prefix).getBytes(UTF_8))
                .toString()
                .substring(24);
  }

  @Override
  public Optional<String> checkpoint() {
    return ownTables().containsKey(checkpointTable)
        ? database.value("SELECT checkpoint FROM " + database.table(checkpointTable))
        : Optional.empty();
  }

  @Override
  public boolean isAtomic() {
    return true;
  }

  @Override
  public boolean has(SinkTable table) {
    return table.layout().equals(ownTables().get(nameOf(table)));
  }

  @Override
  public void begin(Step step) {
    step.tables().stream().filter(step::loads).forEach(table -> refuseIfForeign(nameOf(table)));
    join(step);
    endSessionsBefore(step.number());
    if (step.before() != null) {
      replaceCheckpoint(step, step.before(), step.begun());
    } else {
      createCheckpoint(step);
    }
    ownTables()
        .forEach(
            (name, role) -> {
              if (role.startsWith(STAGING)
                  && Long.parseLong(role.substring(STAGING.length())) < step.number()) {
                drop(name);
              }
            });
    for (SinkTable table : step.changedTables()) {
      String staging = stagingOf(step, table);
      database.run(
          staged(step, table).createStaging(/* isMerged= */ has(table))
              + "; "
              + mark(staging, STAGING + step.number()));
    }
  }

  @Override
  public Writer writer(Step step, SinkTable table) {
    join(step);
    return new CopyWriter(database, database.table(stagingOf(step, table)), table);
  }

  @Override
  public void commit(Step step, List<Receipt> receipts) {
    database.transaction(
        receipts.stream().mapToLong(Receipt::changes).sum(),
        () -> {
          database.run(
              "SET LOCAL jit = off; SET LOCAL idle_in_transaction_session_timeout = '60s'");
          replaceCheckpoint(step, step.begun(), step.after());
          endSessionsBefore(step.number() + 1);
          List<SinkTable> swapped = new ArrayList<>();
          for (SinkTable table : step.changedTables()) {
            StagedTable staged = staged(step, table);
            staged.keepOnly(
                receipts.stream().filter(it -> it.table().equals(table.name())).toList());
            if (!step.loads(table) || has(table)) {
              staged.merge(step.loads(table));
              drop(stagingOf(step, table));
            } else {
              staged.complete();
              swapped.add(table);
            }
          }
          swap(step, swapped);
        });
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  /** Comes last in its transaction, since readers wait from here on. */
  private void swap(Step step, List<SinkTable> swapped) {
    Set<String> staying =
        step.tables().stream()
            .filter(it -> !swapped.contains(it))
            .map(this::nameOf)
            .collect(Collectors.toSet());
    ownTables()
        .forEach(
            (name, role) -> {
              if (!role.equals(CHECKPOINT)
                  && !role.startsWith(STAGING)
                  && !staying.contains(name)) {
                drop(name);
              }
            });
    for (SinkTable table : swapped) {
      database.run(
          "ALTER TABLE %s RENAME TO %s; %s"
              .formatted(
                  database.table(stagingOf(step, table)),
                  Database.quote(nameOf(table)),
                  mark(nameOf(table), table.layout())));
    }
  }

  private void createCheckpoint(Step step) {
    refuseIfForeign(checkpointTable);
    String table = database.table(checkpointTable);
    database.run(
        "CREATE TABLE IF NOT EXISTS %s (owner text PRIMARY KEY, checkpoint text NOT NULL); %s"
            .formatted(table, mark(checkpointTable, CHECKPOINT)));
    if (database
        .run(
            "INSERT INTO " + table + " VALUES (?, ?) ON CONFLICT DO NOTHING RETURNING 1",
            owner,
            step.begun())
        .isEmpty()) {
      throw step.overtaken();
    }
  }

  private void replaceCheckpoint(Step step, String expected, String next) {
    String update = "UPDATE %s SET checkpoint = ? WHERE checkpoint = ? RETURNING 1";
    if (database.run(update.formatted(database.table(checkpointTable)), next, expected).isEmpty()) {
      throw step.overtaken();
    }
  }

  private void join(Step step) {
    database.run("SELECT set_config('application_name', ?, false)", sessionName(step.number()));
  }

  /** A process that froze in an earlier step would keep its locks until it woke. */
  private void endSessionsBefore(long step) {
    database.run(
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE pid <> pg_backend_pid() AND usename = session_user AND datname = current_database()
          AND application_name COLLATE "C" >= ? AND application_name COLLATE "C" < ?""",
        sessionName(0),
        sessionName(step));
  }

  private String sessionName(long step) {
    return "%s %08x %019d".formatted(checkpointTable, database.schema().hashCode(), step);
  }

  private void refuseIfForeign(String name) {
    if (database.value("SELECT to_regclass(?)", database.table(name)).isPresent()
        && !ownTables().containsKey(name)) {
      String comment =
          database
              .value("SELECT obj_description(to_regclass(?), 'pg_class')", database.table(name))
              .map(" (%.100s)"::formatted)
              .orElse("");
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "PostgreSQL has a table %s that this sink did not make%s. It was left as it is. Drop it, or add the sink with --option prefix=TEXT."
              .formatted(database.table(name), comment));
    }
  }

  /**
   * Returns the role of each of this sink's tables, by name. That of a job's table is its layout.
   */
  private Map<String, String> ownTables() {
    Map<String, String> roles = new HashMap<>();
    for (List<String> row :
        database.run(
            """
        SELECT relname, description FROM pg_class c
        JOIN pg_description d ON objoid = c.oid AND classoid = c.tableoid AND objsubid = 0
        WHERE relnamespace = to_regnamespace(?)""",
            Database.quote(database.schema()))) {
      String mark = markOf(row.get(0));
      if (row.get(1).startsWith(mark)) {
        roles.put(row.get(0), row.get(1).substring(mark.length()));
      }
    }
    return roles;
  }

  private String mark(String name, String role) {
    return database.comment(database.table(name), markOf(name) + role);
  }

  private String markOf(String name) {
    return "DeltaForge keeps %s for the owner %s: ".formatted(name, owner);
  }

  private void drop(String name) {
    database.run("DROP TABLE IF EXISTS " + database.table(name));
  }

  private StagedTable staged(Step step, SinkTable table) {
    return new StagedTable(
        database, table, database.table(stagingOf(step, table)), database.table(nameOf(table)));
  }

  private String nameOf(SinkTable table) {
    return prefix + table.name();
  }

  private String stagingOf(Step step, SinkTable table) {
    return "%s_%s_%s".formatted(checkpointTable, step.number(), step.tables().indexOf(table));
  }
}
