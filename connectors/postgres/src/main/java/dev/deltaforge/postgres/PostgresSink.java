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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writers copy their rows into a staging table for each step and table. One transaction then
 * replaces the checkpoint and applies them all, so readers see only whole versions.
 *
 * <p>Each table that the sink makes has a comment with the sink's owner and the table's own name,
 * its <em>mark</em>. A user may replace that comment, so the stamp's comment ends with a copy. Each
 * commit also gives the checkpoint's table and the job's tables one <em>stamp</em>. So a table with
 * another stamp was restored by itself, or belongs to a checkpoint of another prefix. A stamp also
 * names its table's file, which changes when the table is rewritten. Between commits, {@link
 * SoleWriter} keeps the rows as they are.
 */
final class PostgresSink implements Sink {
  private static final Pattern ANY_MARK =
      Pattern.compile("DeltaForge keeps .+ for the owner ([a-z0-9_-]+): ");

  private static final String CHECKPOINT = "checkpoint";
  private static final String STAGING = "staging ";
  private static final String EMPTIED = "the job lacks this table";
  private static final String IN_FILE = ", in file ";
  private static final String BEFORE_MARK = "; ";

  /**
   * The constraint whose comment is the stamp. A dump has it, and unlike the table's own comment it
   * changes without a lock that would cancel a vacuum. It names the columns that the sink made.
   */
  static final String STAMP = "deltaforge_version";

  /**
   * A table with the owner's mark.
   *
   * @param role that of a job's table is its layout
   * @param stamp null if format 6 wrote the table last
   */
  private record Marked(
      String role,
      boolean takesStamp,
      String stamp,
      String file,
      boolean isGuarded,
      boolean hasUsersComment) {
    /** Returns the stamp without its file, unless the table now has another. */
    String proof() {
      return stamp == null ? null : stamp.replaceFirst(IN_FILE + file + "$", "");
    }

    boolean isStaging() {
      return role.startsWith(STAGING);
    }
  }

  private final Database database;
  private final String owner;
  private final String prefix;
  private final String checkpointTable;
  private final boolean cutsInstants;

  /** The tables that the step which has begun loads. */
  private List<String> loaded = List.of();

  PostgresSink(Database database, String owner, String prefix, boolean cutsInstants) {
    this.cutsInstants = cutsInstants;
    this.database = database;
    this.owner = owner;
    this.prefix = prefix;
    checkpointTable =
        "deltaforge_"
            + UUID.nameUUIDFromBytes((owner + " " + prefix).getBytes(UTF_8))
                .toString()
                .substring(24);
    database.stayBeside(checkpointTable);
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
    Map<String, Marked> tables = ownTables();
    return fits(table, tables)
        && tables.get(nameOf(table)).isGuarded()
        && tables.containsKey(checkpointTable)
        && Objects.equals(tables.get(nameOf(table)).proof(), tables.get(checkpointTable).stamp());
  }

  @Override
  public void begin(Step step) {
    loaded = step.tables().stream().filter(step::loads).map(this::nameOf).toList();
    loaded.forEach(this::refuseIfForeign);
    endSessionsBefore(step.number());
    refuseAlteredTables(step, ownTables());
    if (step.before() != null) {
      replaceCheckpoint(step, step.before(), step.begun());
    } else {
      createCheckpoint(step);
    }
    ownTables()
        .forEach(
            (name, table) -> {
              if (table.isStaging()
                  && Long.parseLong(table.role().substring(STAGING.length())) < step.number()) {
                drop(name);
              }
            });
    prepareStamps(step);
    for (SinkTable table : step.changedTables()) {
      String staging = stagingOf(step, table);
      database.run(
          staged(step, table).createStaging(/* isMerged= */ ownTables().containsKey(nameOf(table)))
              + "; "
              + mark(staging, STAGING + step.number()));
    }
  }

  @Override
  public Writer writer(Step step, SinkTable table) {
    database.begin();
    join(step);
    return new CopyWriter(database, database.table(stagingOf(step, table)), table, cutsInstants);
  }

  @Override
  public void commit(Step step, List<Receipt> receipts) throws SQLException {
    database.reconnectIfEnded();
    database.transaction(
        receipts.stream().mapToLong(Receipt::changes).sum(),
        () -> {
          join(step);
          // Rows are compared as text, so floats must print with all their digits.
          database.run(
              "SET LOCAL jit = off; SET LOCAL extra_float_digits = 3; SET LOCAL idle_in_transaction_session_timeout = '60s'");
          replaceCheckpoint(step, step.begun(), step.after());
          endSessionsBefore(step.number() + 1);
          Map<String, Marked> before = holdTables(step);
          refuseAlteredTables(step, before);
          var soleWriter = new SoleWriter(database, checkpointTable);
          soleWriter.admit();
          step.tables().stream()
              .map(this::nameOf)
              .filter(it -> before.containsKey(it) && !before.get(it).isGuarded())
              .map(database::table)
              .forEach(soleWriter::guard);
          var policies = ForcedPolicies.lift(database, writtenBy(step, before));
          List<SinkTable> swapped = new ArrayList<>();
          List<SinkTable> reshaped = new ArrayList<>();
          for (SinkTable table : step.changedTables()) {
            StagedTable staged = staged(step, table);
            staged.keepOnly(
                receipts.stream().filter(it -> it.table().equals(table.name())).toList());
            staged.refuseKeysThatMerge(step.loads(table));
            if (fits(table, ownTables())) {
              staged.merge(step.loads(table));
              drop(stagingOf(step, table));
            } else if (ownTables().containsKey(nameOf(table))) {
              reshaped.add(table);
            } else {
              staged.complete();
              soleWriter.guard(database.table(stagingOf(step, table)));
              swapped.add(table);
            }
          }
          reshape(step, reshaped);
          swap(step, swapped);
          policies.restore();
          stamp(step);
        });
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  /** Locks all first, so that a deadlock with a reader comes before the work. */
  private void reshape(Step step, List<SinkTable> tables) {
    tables.forEach(table -> database.run("LOCK TABLE " + database.table(nameOf(table))));
    for (SinkTable table : tables) {
      boolean hasUsersComment = ownTables().get(nameOf(table)).hasUsersComment();
      staged(step, table).reshape();
      if (!hasUsersComment) {
        database.run(mark(nameOf(table), table.layout()));
      }
      database.run(describe(table));
      drop(stagingOf(step, table));
    }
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
            (name, table) -> {
              // Without a stamp, a table of another name may be another prefix's.
              boolean isOurs = table.stamp() != null || namesOf(step).contains(name);
              if (isOurs && !name.equals(checkpointTable) && !staying.contains(name)) {
                retire(name, table);
              }
            });
    for (SinkTable table : swapped) {
      database.run(
          "ALTER TABLE %s RENAME TO %s; %s; %s"
              .formatted(
                  database.table(stagingOf(step, table)),
                  Database.quote(nameOf(table)),
                  mark(nameOf(table), table.layout()),
                  describe(table)));
    }
  }

  /** A table with access rules is only emptied, so that it still has them if it returns. */
  private void retire(String name, Marked table) {
    String hasRules =
        """
        SELECT 1 FROM pg_class c WHERE oid = to_regclass(?) AND (relrowsecurity OR relacl IS NOT NULL
          OR EXISTS (SELECT FROM pg_policy WHERE polrelid = c.oid)
          OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attacl IS NOT NULL))""";
    String live = database.table(name);
    if (table.isStaging() || database.value(hasRules, live).isEmpty()) {
      drop(name);
    } else if (!table.role().equals(EMPTIED)) {
      new LiveColumns(database, live, List.of(), List.of()).refuseIfReferredTo();
      database.allowForRowsOf(live);
      database.run("DELETE FROM ONLY " + live);
      if (!table.hasUsersComment()) {
        database.run(mark(name, EMPTIED));
      }
      if (table.stamp() != null) {
        database.run(stamp(name, table.stamp(), EMPTIED));
      }
    }
  }

  /** Returns the statements that note a live table's layout and columns. */
  private String describe(SinkTable table) {
    return addStampHolder(nameOf(table), Column.of(table))
        + "; "
        + stamp(nameOf(table), checkpointTable, table.layout());
  }

  /** Locks one table at a time, and briefly, since readers wait behind that lock. */
  private void prepareStamps(Step step) {
    Map<String, Marked> tables = ownTables();
    for (String name : namesOf(step)) {
      if (tables.containsKey(name) && !tables.get(name).takesStamp()) {
        List<Column> known =
            step.tables().stream()
                .filter(it -> nameOf(it).equals(name) && fits(it, tables))
                .flatMap(it -> Column.of(it).stream())
                .toList();
        database.begin();
        database.run(
            "SELECT set_config('lock_timeout', '5s', true); " + addStampHolder(name, known));
        database.identifyRows(database.table(name));
        database.commit();
      }
    }
  }

  private String addStampHolder(String name, List<Column> columns) {
    return "ALTER TABLE %1$s DROP CONSTRAINT IF EXISTS %2$s, ADD CONSTRAINT %2$s CHECK (true%3$s) NOT VALID"
        .formatted(
            database.table(name),
            STAMP,
            columns.stream()
                .map(it -> " OR " + it.name() + " IS NULL")
                .collect(Collectors.joining()));
  }

  /** A table that was restored since the step was planned must not get the step's stamp. */
  private Map<String, Marked> holdTables(Step step) {
    for (String name : liveNames(step, ownTables())) {
      database.run("LOCK TABLE %s IN ACCESS SHARE MODE".formatted(database.table(name)));
    }
    for (SinkTable table : step.tables()) {
      if (!step.loads(table) && !has(table)) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The table %s was replaced while the sink wrote to it. The next try loads it again."
                .formatted(database.table(nameOf(table))));
      }
    }
    return ownTables();
  }

  /** Returns the job's existing tables that a step keeps, loads or retires. */
  private List<String> liveNames(Step step, Map<String, Marked> tables) {
    return tables.keySet().stream()
        .filter(it -> !it.equals(checkpointTable))
        .filter(
            it ->
                namesOf(step).contains(it)
                    || (tables.get(it).stamp() != null && !tables.get(it).role().equals(EMPTIED)))
        .toList();
  }

  private void refuseAlteredTables(Step step, Map<String, Marked> tables) {
    for (String name : liveNames(step, tables)) {
      Optional<SinkTable> wanted =
          step.tables().stream().filter(it -> nameOf(it).equals(name)).findAny();
      var columns =
          new LiveColumns(
              database, database.table(name), wanted.map(Column::of).orElse(List.of()), List.of());
      columns.refuseChildren();
      columns.refuseForeign();
      columns.refuseOtherTypes();
    }
  }

  /** Returns the tables that a step changes or retires. */
  private List<String> writtenBy(Step step, Map<String, Marked> tables) {
    return Stream.concat(
            step.changedTables().stream().map(this::nameOf),
            tables.keySet().stream()
                .filter(
                    it -> !namesOf(step).contains(it) && !tables.get(it).role().equals(EMPTIED)))
        .toList();
  }

  private void stamp(Step step) {
    String stamp =
        "%s, step %d: version %d, %s"
            .formatted(checkpointTable, step.number(), step.version(), step.versionId());
    Map<String, Marked> tables = ownTables();
    database.run(
        namesOf(step).stream()
            .map(
                it ->
                    stamp(
                        it,
                        it.equals(checkpointTable)
                            ? stamp
                            : stamp + IN_FILE + tables.get(it).file(),
                        tables.get(it).role()))
            .collect(Collectors.joining("; ")));
  }

  private String stamp(String name, String stamp, String role) {
    return database.comment(
        "CONSTRAINT " + STAMP + " ON " + database.table(name),
        stamp + BEFORE_MARK + markOf(name) + role);
  }

  /** Returns the tables that the sink has after a step. */
  private List<String> namesOf(Step step) {
    List<String> names = new ArrayList<>(List.of(checkpointTable));
    step.tables().forEach(table -> names.add(nameOf(table)));
    return names;
  }

  private boolean fits(SinkTable table, Map<String, Marked> tables) {
    Marked found = tables.get(nameOf(table));
    return found != null && found.role().equals(table.layout());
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

  /** Names the session only for the open transaction, after which a pool may hand it on. */
  private void join(Step step) {
    database.run("SELECT set_config('application_name', ?, true)", sessionName(step.number()));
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
              .orElse("");
      Matcher other = ANY_MARK.matcher(comment);
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "PostgreSQL has a table %s that this sink did not make%s. It was left as it is. Drop it, or add the sink with --option prefix=TEXT.%s"
              .formatted(
                  database.table(name),
                  comment.isEmpty() ? "" : " (%.100s)".formatted(comment),
                  other.lookingAt() && !other.group(1).equals(owner)
                      ? " If its sink is gone, --option owner=%s takes it over."
                          .formatted(other.group(1))
                      : ""));
    }
  }

  /** Returns the owner's tables by name, but for those that another checkpoint has stamped. */
  private Map<String, Marked> ownTables() {
    Map<String, Marked> tables = new HashMap<>();
    for (List<String> row :
        database.run(
            """
        SELECT relname, coalesce(description, ''), k.oid, obj_description(k.oid, 'pg_constraint'), relfilenode,
          (SELECT 1 FROM pg_trigger WHERE tgrelid = c.oid AND starts_with(tgname, ?) AND tgenabled = 'A'
            HAVING count(*) = 2),
          (SELECT 1 FROM pg_trigger WHERE tgrelid = c.oid AND starts_with(tgname, ?) LIMIT 1) FROM pg_class c
        LEFT JOIN pg_description d ON objoid = c.oid AND classoid = c.tableoid AND objsubid = 0
        LEFT JOIN pg_constraint k ON conrelid = c.oid AND conname = ?
        WHERE relnamespace = to_regnamespace(?) AND (description IS NOT NULL OR k.oid IS NOT NULL)""",
            SoleWriter.TRIGGER,
            SoleWriter.TRIGGER,
            STAMP,
            Database.quote(database.schema()))) {
      String name = row.get(0);
      String mark = markOf(name);
      String[] stamp = row.get(3) == null ? new String[1] : row.get(3).split(BEFORE_MARK, 2);
      // CREATE TABLE … LIKE copies the stamp, but no trigger.
      boolean hasUsersComment =
          !ANY_MARK.matcher(row.get(1)).lookingAt()
              && stamp[0] != null
              && (row.get(6) != null || name.equals(checkpointTable));
      String found =
          !hasUsersComment ? row.get(1) : stamp.length == 2 ? stamp[1] : lostMarkOf(name);
      if (found.startsWith(mark) && (stamp[0] == null || stamp[0].startsWith(checkpointTable))) {
        tables.put(
            name,
            new Marked(
                found.substring(mark.length()),
                row.get(2) != null,
                stamp[0],
                row.get(4),
                row.get(5) != null,
                hasUsersComment));
      }
    }
    return tables;
  }

  /**
   * Format 8's stamps had no copy of the mark, and stay with a table that a user renames. So such a
   * table counts only under a name that the sink needs, and is loaded again.
   */
  private String lostMarkOf(String name) {
    if (name.equals(checkpointTable)) {
      return markOf(name) + CHECKPOINT;
    }
    return loaded.contains(name) ? markOf(name) + "of an unknown layout" : "";
  }

  private String mark(String name, String role) {
    return database.comment("TABLE " + database.table(name), markOf(name) + role);
  }

  private String markOf(String name) {
    return "DeltaForge keeps %s for the owner %s: ".formatted(name, owner);
  }

  private void drop(String name) {
    database.run("DROP TABLE IF EXISTS " + database.table(name));
  }

  private StagedTable staged(Step step, SinkTable table) {
    return new StagedTable(
        database,
        table,
        database.table(stagingOf(step, table)),
        database.table(nameOf(table)),
        checkpointTable);
  }

  private String nameOf(SinkTable table) {
    return prefix + table.name();
  }

  private String stagingOf(Step step, SinkTable table) {
    return "%s_%s_%s".formatted(checkpointTable, step.number(), step.tables().indexOf(table));
  }
}
