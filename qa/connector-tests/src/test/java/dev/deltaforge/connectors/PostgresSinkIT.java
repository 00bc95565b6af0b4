package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresSinkIT extends SinkContract<PostgresServer> {
  @Override
  PostgresServer start(Path home) throws Exception {
    return new PostgresServer(home);
  }

  /** By then the rows are staged, and the step's transaction has locked the checkpoint. */
  @Override
  Gate.Hold holdOnceRowsAreSent() {
    return gate.holdAt(List.of("COPY ", "SET checkpoint", "LOCK TABLE \\S+\"deltaforge_"));
  }

  /** Each book has one word, so both tables are of one version only if they have the same words. */
  @Override
  void whileAStepIsUnfinished() throws SQLException {
    String unmatched =
        "SELECT 1 FROM %1$sbooks FULL JOIN %1$swords ON text = word WHERE text IS NULL OR word IS NULL";
    assertThat(server.sql(unmatched.formatted(name))).isEmpty();
  }

  @Test
  void aStepOutlastsTheEndOfItsIdleSession() throws Exception {
    add();
    library.publish("a", "red");
    Gate.Hold hold = gate.holdAfter(0);
    CompletableFuture<?> load = CompletableFuture.runAsync(() -> sync(false));
    String writers = "SELECT 1 FROM pg_stat_activity WHERE application_name ~ '^deltaforge'";
    for (hold.reached().join(); server.sql(writers).isEmpty(); hold.reached().join()) {
      Gate.Hold earlier = hold;
      hold = gate.holdAfter(0);
      earlier.isDelivered().complete(true);
    }

    assertThat(
            server.sql(
                "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE state = 'idle' AND query ~ 'staging'"))
        .containsExactly("t");
    hold.isDelivered().complete(true);
    load.join();

    assertThat(server.rows(name + "books")).hasSize(1);
  }

  @Test
  void aPublishedTableChangesThoughItHasNoPrimaryKey() throws Exception {
    server.sql("CREATE PUBLICATION everything FOR ALL TABLES");
    try {
      takesKeysAsLongAsTheLongestUrl();
      library.publish("a", "grey");
      syncAndCompare();
    } finally {
      server.sql("DROP PUBLICATION everything");
    }
  }

  @Test
  void rowsSwapValuesUnderAUsersUniqueIndexUnlessAForeignKeyRefersToThem() throws Exception {
    add();
    library.publish("a", "red", "b", "hen");
    sync(false);
    server.sql("CREATE UNIQUE INDEX ON %sbooks (text)".formatted(name));

    library.publish("a", "hen", "b", "red");
    syncAndCompare();
    library.publish("a", null, "c", "hen");
    sync(/* reload= */ true);
    syncAndCompare();

    server.sql("CREATE TABLE my_%1$s (id text REFERENCES %1$sbooks)".formatted(name));
    library.publish("b", "hen", "c", "red");
    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'books'", "DEFERRABLE");
  }

  @Test
  void theGreatestDateIsInfinityAndOthersOutOfRangeAreRefusedByTheirKey() throws Exception {
    record Lease(String id, LocalDate until) {}
    library.deploy(
        "leases",
        (pipeline, books) ->
            pipeline.output(
                "leases",
                books.map(Lease.class, it -> new Lease(it.id(), LocalDate.parse(it.text()))),
                "id"));
    add();
    library.publish(
        "a",
        "" + LocalDate.MAX,
        "b",
        "" + LocalDate.MIN,
        "c",
        "-4713-11-24",
        "d",
        "+5874897-12-31");
    sync(false);
    assertThat(server.sql("SELECT until::text FROM %sleases ORDER BY id".formatted(name)))
        .containsExactly("infinity", "-infinity", "4714-11-24 BC", "5874897-12-31");

    library.publish("far", "+5874898-01-01");
    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'leases'", "far");
  }

  @Test
  void aReservedFieldIsRefusedWithItsTable() throws Exception {
    record Box(String id, int xmin) {}
    library.deploy(
        "boxes",
        (pipeline, books) ->
            pipeline.output("boxes", books.map(Box.class, it -> new Box(it.id(), 0)), "id"));
    add();
    library.publish("a", "red");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'boxes'", "'xmin'", "@Named");
  }

  @Test
  void aPasswordGoesOnlyToTheUrlThatItIsMeantFor() throws Exception {
    add();
    library.publish("a", "red");
    String url = server.url(gate.port());
    for (String other : List.of("", server.url(server.port), url + "&ssl=true")) {
      library.passwordFor = other;
      assertThatThrownBy(() -> sync(false))
          .hasMessageContainingAll("no password was provided", "_PASSWORD_FOR='" + url + "'");
    }
    library.passwordFor = server.url(server.port) + " " + url;
    syncAndCompare();
  }

  @Test
  void aUrlCannotNameAClassButTheDriversOwnForTls() {
    String url = server.url(server.port);
    for (String parameter :
        List.of(
            "socketFactory",
            "sslfactory",
            "sslhostnameverifier",
            "authenticationPluginClassName",
            "xmlFactoryFactory",
            "connectExecutor")) {
      var spec = ConnectorSpec.sink(name, url + "&" + parameter + "=example.Other");
      assertThatThrownBy(() -> library.service.addConnector(spec, null))
          .hasMessageContaining(parameter);
    }
    library.service.addConnector(
        ConnectorSpec.sink(name, url + "&sslfactory=org.postgresql.ssl.DefaultJavaSSLFactory"),
        null);
  }

  @Test
  void anInterruptedReloadStartsOver() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    editUnguarded("books", "UPDATE %1$s SET text = 'edited'");
    server.sql("ALTER TABLE %1$sbooks ADD CONSTRAINT fault CHECK (text <> 'red')".formatted(name));
    assertThatThrownBy(() -> sync(/* reload= */ true)).hasMessageContaining("fault");
    server.sql("ALTER TABLE %sbooks DROP CONSTRAINT fault".formatted(name));

    syncAndCompare();
  }

  @Test
  void aNewFieldOrKeyKeepsTheAccessRules() throws Exception {
    add();
    library.publish("shown", "red", "hidden", "grey");
    sync(false);
    server.sql(
        """
        CREATE ROLE %1$s; GRANT SELECT ON %1$sbooks TO %1$s; CREATE INDEX %1$smine ON %1$sbooks (text);
        ALTER TABLE %1$sbooks ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$sbooks USING (id = 'shown');
        CREATE PUBLICATION %1$s FOR TABLE %1$sbooks"""
            .formatted(name));

    for (String key : List.of("id", "id,size", "id")) {
      deploySized(key.split(",", -1));
      syncAndCompare();

      server.sql(
          "GRANT CREATE ON SCHEMA public TO %1$s; SET ROLE %1$s; DROP TABLE IF EXISTS seen; CREATE TABLE seen AS TABLE %1$sbooks"
              .formatted(name));
      assertThat(server.sql("SELECT id FROM seen")).containsExactly("shown");
      assertThat(
              server.sql(
                  "SELECT indexdef FROM pg_indexes WHERE tablename = '%sbooks'".formatted(name)))
          .hasSize(2)
          .anyMatch(it -> it.contains("mine"))
          .anyMatch(it -> it.contains("UNIQUE") && it.replace(" ", "").endsWith("(" + key + ")"));
    }
  }

  @Test
  void aReaderOfOneSnapshotKeepsItsRowsWhenTheTableGainsAField() throws Exception {
    assertThat(textsInASnapshotFromBefore(() -> deploySized("id"))).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CHECK (id <> 'old')", "FOREIGN KEY (id) REFERENCES shelved"})
  void aNewFieldIsNotStoppedByAConstraintFromWhichOldRowsAreExempt(String rule) throws Exception {
    add();
    library.publish("old", "red");
    sync(false);
    server.sql("DROP TABLE IF EXISTS shelved; CREATE TABLE shelved (id text PRIMARY KEY)");
    server.sql("INSERT INTO shelved VALUES ('new')");
    server.sql("ALTER TABLE %sbooks ADD %s NOT VALID".formatted(name, rule));
    library.publish("old", null);

    deploySized("id");
    sync(false);

    assertThat(server.sql("SELECT id FROM %sbooks WHERE size > 0".formatted(name)))
        .containsExactly("new");
  }

  @Test
  void anIndexGoesWithADroppedColumn() throws Exception {
    deploySized("id");
    add();
    sync(false);
    server.sql(
        "CREATE INDEX %1$sboth ON %1$sbooks (text, size); CREATE INDEX %1$sone ON %1$sbooks (text)"
            .formatted(name));
    record Flagged(String id, boolean flag, String text) {}
    library.deploy(
        "flagged",
        (pipeline, books) ->
            pipeline.output(
                "books",
                books.map(Flagged.class, it -> new Flagged(it.id(), true, it.text())),
                "id"));
    library.publish("a", "red");

    syncAndCompare();

    assertThat(server.sql("SELECT indexname FROM pg_indexes"))
        .contains(name + "one")
        .doesNotContain(name + "both");
  }

  @Test
  void aColumnOfAnotherTypeKeepsItsIndexesAndGrantsAndTriggersSeeOnlyChanges() throws Exception {
    add();
    library.publish("a", "1");
    sync(false);
    server.sql(
        """
        CREATE ROLE %1$s; GRANT SELECT (text) ON %1$sbooks TO %1$s; CREATE INDEX %1$smine ON %1$sbooks (id, text);
        CREATE TABLE inserted (id text);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO inserted VALUES (NEW.id); RETURN NEW; END';
        CREATE TRIGGER mine AFTER INSERT ON %1$sbooks FOR EACH ROW EXECUTE FUNCTION note()"""
            .formatted(name));

    deployNumbered("id");
    retypeAsAdvised();
    syncAndCompare();

    assertThat(
            server.sql(
                "SELECT to_regclass('%1$smine') WHERE has_column_privilege('%1$s', '%1$sbooks', 'text', 'SELECT')"
                    .formatted(name)))
        .containsExactly(name + "mine");
    assertThat(server.sql("TABLE inserted")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW my_%1$s AS SELECT text FROM %1$s",
        "CREATE TABLE my_%1$s (id text REFERENCES %1$s)",
        "CREATE TABLE my_%1$s (text text); ALTER TABLE %1$s INHERIT my_%1$s",
        "GRANT SELECT (text) ON %s TO PUBLIC",
        "ALTER TABLE %s ADD UNIQUE (text)",
        "COMMENT ON COLUMN %s.text IS 'mine'"
      })
  void aNewFieldComesLastAndSparesWhatAUserAdded(String mine) throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql(mine.formatted(name + "books"));

    deploySized("id");
    sync(false);

    assertThat(texts(server.rows(name + "books")))
        .contains("{\"id\":\"a\",\"text\":\"red\",\"size\":3}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE my_%1$s AS SELECT t AS was FROM %1$s t | (was).text
          CREATE MATERIALIZED VIEW my_%1$s AS SELECT array_agg(t) AS was FROM %1$s t | was[1].text
          CREATE TYPE in_%1$s AS (b %1$s); CREATE TABLE my_%1$s AS SELECT ROW(t)::in_%1$s AS was FROM %1$s t | (was).b.text
          """)
  void aUsersTableThatSharesTheColumnsKeepsItsValues(String mine, String text) throws Exception {
    record Bare(String id) {}
    add();
    library.publish("a", "1");
    sync(false);
    server.sql(mine.formatted(name + "books"));
    String kept = "SELECT %s FROM my_%sbooks".formatted(text, name);

    deploySized("id");
    sync(false);
    assertThat(server.sql(kept)).containsExactly("1");

    library.deploy(
        "bare",
        (pipeline, books) ->
            pipeline.output("books", books.map(Bare.class, it -> new Bare(it.id())), "id"));
    library.publish("b", "2");
    assertThatThrownBy(() -> sync(false)).hasMessageContaining("my_" + name);
    assertThat(server.sql(kept)).containsExactly("1");
  }

  @Test
  void aFunctionOfTheRowTypeStopsNoChangeOfFields() throws Exception {
    deploySized("id");
    add();
    sync(false);
    server.sql(
        "CREATE FUNCTION my_%1$s(%1$s) RETURNS SETOF %1$s LANGUAGE sql AS 'TABLE %1$s'"
            .formatted(name + "books"));

    library.deploy("plain", (pipeline, books) -> pipeline.output("books", books, "id"));
    library.publish("a", "red");

    syncAndCompare();
  }

  @Test
  void aTriggerThatDivertsRowsToAnInheritingTableStopsTheSink() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql(
        """
        CREATE TABLE my_%1$s () INHERITS (%1$s);
        CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO my_%1$s SELECT NEW.*; RETURN NULL; END';
        CREATE TRIGGER mine BEFORE INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION divert()"""
            .formatted(name + "books"));
    library.publish("b", "grey");

    assertThatThrownBy(() -> sync(false)).hasMessageContaining("inherit");

    server.sql("DROP FUNCTION divert CASCADE; DROP TABLE my_%sbooks".formatted(name));
    syncAndCompare();
  }

  @Test
  void aPartitionedTableStopsTheSink() throws Exception {
    add();
    library.publish("a", "red", "b", "grey");
    sync(false);
    String books = name + "books";
    String comment = "SELECT quote_literal(obj_description('%s'::regclass, 'pg_class'))";
    server.sql(
        """
        ALTER TABLE %1$s RENAME TO my_%1$s;
        CREATE TABLE %1$s (LIKE my_%1$s INCLUDING INDEXES) PARTITION BY LIST (id);
        ALTER TABLE %1$s ATTACH PARTITION my_%1$s DEFAULT; COMMENT ON TABLE %1$s IS %2$s"""
            .formatted(books, server.sql(comment.formatted(books)).get(0)));
    library.publish("b", null);

    assertThatThrownBy(() -> sync(false)).hasMessageContaining("is partitioned");

    server.sql("DROP TABLE " + books);
    syncAndCompare();
  }

  @Test
  void aKeyThatCannotFindTheRowsOfAUsersValuesStopsTheSink() throws Exception {
    add();
    library.publish("a", "red", "b", "grey");
    sync(false);
    addNote("books");
    record Renamed(String title) {}
    library.deploy(
        "renamed",
        (pipeline, books) ->
            pipeline.output(
                "books", books.map(Renamed.class, it -> new Renamed(it.id())), "title"));
    library.publish("c", "hen");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("note", "key");

    server.sql("ALTER TABLE %sbooks DROP note".formatted(name));
    syncAndCompare();
  }

  @Test
  void aTableThatLeavesAndReturnsKeepsItsAccessRules() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql("CREATE POLICY %1$s ON %1$sbooks USING (id = 'shown')".formatted(name));
    library.deploy("other", (pipeline, books) -> pipeline.output("others", books, "id"));
    library.publish("b", "hen");
    sync(false);
    assertThat(server.rows(name + "books")).isEmpty();

    deploySized("id");
    syncAndCompare();

    assertThat(server.sql("SELECT policyname FROM pg_policies")).contains(name);
  }

  @Test
  void aUsersCommentOnATableStopsNothingAndStays() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    String comment = "SELECT obj_description('%sbooks'::regclass, 'pg_class')".formatted(name);
    for (String table :
        server.sql(
            "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND obj_description(oid) ~ 'owner %s'"
                .formatted(name))) {
      server.sql("COMMENT ON TABLE %s IS 'What we sell'".formatted(table));
    }

    library.publish("a", "grey");
    syncAndCompare();
    deploySized("id");
    sync(false);
    sync(true);

    assertThat(texts(server.rows(name + "books")))
        .contains("{\"id\":\"a\",\"text\":\"grey\",\"size\":4}");
    assertThat(server.sql(comment)).containsExactly("What we sell");
    server.sql("COMMENT ON TABLE %sbooks IS NULL".formatted(name));
    sync(false);
  }

  @Test
  void norDoesOneThatCameBeforeTheStampsHadACopyOfTheMark() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    for (String statements :
        server.sql(
            """
            SELECT format('COMMENT ON CONSTRAINT deltaforge_version ON %%1$s IS %%2$L; COMMENT ON TABLE %%1$s IS %%3$L',
              conrelid::regclass, split_part(obj_description(oid, 'pg_constraint'), '; ', 1), 'Mine')
            FROM pg_constraint WHERE conname = 'deltaforge_version' AND obj_description(conrelid) ~ 'owner %s'"""
                .formatted(name))) {
      server.sql(statements);
    }
    server.sql("ALTER TABLE %swords RENAME TO my_%1$s".formatted(name));

    for (String text : List.of("grey", "blue")) {
      library.publish("a", text);
      syncAndCompare();
    }

    assertThat(server.sql("SELECT obj_description('%sbooks'::regclass)".formatted(name)))
        .containsExactly("Mine");
    assertThat(server.sql("SELECT word FROM my_" + name)).containsExactly("red");
  }

  @Test
  void aUsersCopyOfATableIsNotTakenForIt() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql(
        "ALTER TABLE %1$s RENAME TO my_%1$s; CREATE TABLE %1$s (LIKE my_%1$s INCLUDING ALL)"
            .formatted(name + "books"));

    assertThatThrownBy(() -> sync(true)).hasMessageContaining("did not make");
  }

  @Test
  void aStepThatReplacesEveryRowIsNotTakenForARestore() throws Exception {
    String stamp =
        "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'deltaforge_version' AND conrelid = '%sbooks'::regclass"
            .formatted(name);
    add();
    for (String text : new String[] {"red", "grey", null, "red"}) {
      library.publish("a", text);
      sync(false);
      List<String> before = server.sql(stamp);

      syncAndCompare();

      assertThat(server.sql(stamp)).isEqualTo(before).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE ", "DELETE FROM "})
  void aTableWhoseRowsAloneAreRestoredIsLoadedAgain(String emptying) throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.client(
        "pg_dump",
        "--data-only",
        "--disable-triggers",
        "-t",
        name + "books",
        "-f",
        folder.resolve("dump"));
    library.publish("a", "grey");
    sync(false);

    editUnguarded("books", emptying + "%1$s");
    server.client("psql", "-f", folder.resolve("dump"));

    syncAndCompare();
  }

  @Test
  void rowsThatAreRestoredToAnEmptyTableGoAgain() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.client(
        "pg_dump",
        "--data-only",
        "--disable-triggers",
        "-t",
        name + "books",
        "-f",
        folder.resolve("dump"));
    library.publish("a", null);
    sync(false);

    server.client("psql", "-f", folder.resolve("dump"));

    syncAndCompare();
  }

  @Test
  void aCommitThatArrivesWhileTheNextStepIsPlannedFailsNoSync() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    library.publish("a", "grey");
    Gate.Hold commit = gate.holdAt(List.of("SET TRANSACTION ISOLATION"));
    var old = CompletableFuture.runAsync(() -> sync(false), it -> new Thread(it).start());
    commit.reached().join();
    library.publish("b", "hen");
    Gate.Hold begin = gate.holdAt(List.of("pg_terminate_backend"));
    var next = CompletableFuture.runAsync(() -> sync(false), it -> new Thread(it).start());
    begin.reached().join();

    commit.isDelivered().complete(true);
    old.join();
    begin.isDelivered().complete(true);
    next.join();

    assertThat(server.sql("SELECT id || text FROM %sbooks ORDER BY id".formatted(name)))
        .containsExactly("agrey", "bhen");
  }

  @Test
  void postgresRefusesOtherWritersEvenDuringACommit() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    library.publish("b", "hen");
    try (Connection holder = server.connect()) {
      PostgresServer.sql(holder, "BEGIN; LOCK %swords IN SHARE MODE".formatted(name));
      CompletableFuture<?> step = CompletableFuture.runAsync(() -> sync(false));
      server.awaitRow("SELECT 1 FROM pg_locks WHERE NOT granted");
      for (String edit :
          List.of(
              "DELETE FROM %s",
              "UPDATE %s SET text = 'x'",
              "INSERT INTO %s VALUES ('x', 'x')",
              "SET session_replication_role = replica; DELETE FROM %s")) {
        assertThatThrownBy(() -> server.sql(edit.formatted(name + "books")))
            .hasMessageContaining("Only DeltaForge writes");
      }
      PostgresServer.sql(holder, "COMMIT");
      step.join();
    }
    assertThatThrownBy(() -> server.sql("TRUNCATE " + name + "books"))
        .hasMessageContaining("Only DeltaForge writes");
    syncAndCompare();
  }

  @ParameterizedTest
  @CsvSource({"books,words,true", "books,words,false", "words,books,true", "words,books,false"})
  void rowsThatAreRestoredWhileAnotherTableIsMergedAreLoadedAgain(
      String merged, String restored, boolean commitsFirst) throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql("CREATE TABLE my_%1$s AS TABLE %1$s".formatted(name + restored));
    library.publish("a", "grey");
    sync(false);
    library.publish("b", "hen");
    String edit = unguarded(restored, "DELETE FROM %1$s; INSERT INTO %1$s TABLE my_%1$s");
    try (Connection user = server.connect();
        Connection holder = server.connect()) {
      PostgresServer.sql(holder, "BEGIN; LOCK %s IN SHARE MODE".formatted(name + merged));
      CompletableFuture<?> step = CompletableFuture.runAsync(() -> sync(false));
      server.awaitRow("SELECT 1 FROM pg_locks WHERE NOT granted");
      var restore =
          new FutureTask<>(
              () -> PostgresServer.sql(user, "BEGIN; " + edit + (commitsFirst ? "; COMMIT" : "")));
      new Thread(restore).start();
      while (!restore.isDone()
          && server.sql("SELECT 1 FROM pg_locks WHERE NOT granted").size() < 2) {
        Thread.sleep(20);
      }
      PostgresServer.sql(holder, "COMMIT");
      restore.get();
      // An open restore lasts until the step has ended, or cannot go on without its lock.
      while (!step.isDone() && server.sql("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(20);
      }
      PostgresServer.sql(user, "COMMIT");
      step.join();
    }

    syncAndCompare();
  }

  @Test
  void aTableThatLostItsTriggerIsLoadedAndGuardedAgain() throws Exception {
    add();
    library.publish("a", "red", "b", "hen");
    sync(false);
    String edit = "DELETE FROM %sbooks WHERE id = 'a'".formatted(name);
    server.sql(
        "DROP TRIGGER deltaforge_sole_writer ON %1$sbooks; DROP TRIGGER deltaforge_sole_writer_of_rows ON %1$sbooks; %2$s"
            .formatted(name, edit));

    syncAndCompare();

    assertThatThrownBy(() -> server.sql(edit)).hasMessageContaining("Only DeltaForge writes");
  }

  @ParameterizedTest
  @CsvSource({"exact,id,instants=cut", "cut,at,truncatedTo", "cut,id,"})
  void anInstantIsCutOnlyByConsentAndNeverInAKey(String option, String key, String advice)
      throws Exception {
    record ById(String id, Instant at) {}
    record ByTime(Instant at) {}
    library.deploy(
        "events",
        (pipeline, books) -> {
          if (key.equals("id")) {
            pipeline.output(
                "events",
                books.map(ById.class, it -> new ById(it.id(), Instant.parse(it.text()))),
                key);
          } else {
            pipeline.output(
                "events", books.map(ByTime.class, it -> new ByTime(Instant.parse(it.text()))), key);
          }
        });
    add(Map.of(), option.equals("cut") ? Map.of("instants", option) : Map.of());
    library.publish("a", "2027-01-01T00:00:00.000001900Z");

    if (advice == null) {
      sync(false);
      assertThat(server.sql("SELECT to_char(at, 'US') FROM " + name + "events"))
          .containsExactly("000001");
    } else {
      assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'events'", advice);
    }
  }

  @Test
  void aColumnThatAUserRetypedStopsTheSink() throws Exception {
    deployPrices();
    library.publish("a", "1.25");
    sync(false);
    server.sql("ALTER TABLE %sprices ALTER price TYPE numeric(9, 1)".formatted(name));

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("price", "cut");

    server.sql("ALTER TABLE %sprices ALTER price TYPE numeric".formatted(name));
    sync(false);
    assertThat(server.sql("SELECT price FROM " + name + "prices")).containsExactly("1.25");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text <> 'draft'", "false", "true"})
  void aForcedPolicyHidesNoRowFromTheSink(String rule) throws Exception {
    server.sql(
        "CREATE ROLE %1$s LOGIN PASSWORD '%2$s'; GRANT ALL ON SCHEMA public TO %1$s"
            .formatted(name, PostgresServer.PASSWORD));
    String url = server.url(gate.port()).replace("user=test", "user=" + name);
    library.service.addConnector(
        new ConnectorSpec(
            ConnectorSpec.Kind.SINK, name, url, List.of(), Map.of(), Map.of("prefix", name)),
        null);
    library.publish("a", "public", "b", "draft", "c", "draft");
    sync(false);
    server.sql(
        """
        ALTER TABLE %1$sbooks ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY p ON %1$sbooks USING (%2$s)"""
            .formatted(name, rule));

    library.publish("b", null);
    try (Connection reader = server.connect()) {
      // Under a policy that hides nothing, the sink waits for no reader.
      PostgresServer.sql(reader, rule.equals("true") ? "BEGIN; TABLE " + name + "books" : "BEGIN");
      syncAndCompare();
    }
    library.publish("a", "draft", "c", "public");
    syncAndCompare();
    assertThat(server.sql("SELECT relname FROM pg_class WHERE relforcerowsecurity"))
        .contains(name + "books");
  }

  private List<String> textsInASnapshotFromBefore(ThrowingCallable deployment) throws Exception {
    add();
    library.publish("a", "1");
    sync(false);
    try (Connection reader = server.connect()) {
      PostgresServer.sql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      assertThatCode(deployment).doesNotThrowAnyException();
      syncAndCompare();
      return PostgresServer.sql(reader, "SELECT text FROM " + name + "books");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUsersColumnStopsTheSinkThoughItComesDuringAStep(boolean tableLeaves) throws Exception {
    add();
    library.publish("a", "1");
    sync(false);
    if (tableLeaves) {
      library.deploy("other", (pipeline, books) -> pipeline.output("others", books, "id"));
    }
    library.publish("a", null, "b", "2");
    Gate.Hold hold = gate.holdAt(List.of("COPY "));
    CompletableFuture<?> step = CompletableFuture.runAsync(() -> sync(false));
    hold.reached().join();
    addNote("books");
    hold.isDelivered().complete(true);

    assertThatThrownBy(step::join).hasMessageContainingAll("note", "did not make");

    assertThat(server.sql("SELECT id || note FROM " + name + "books")).containsExactly("amine");
    server.sql("ALTER TABLE %sbooks DROP note".formatted(name));
    syncAndCompare();
  }

  @Test
  void aFieldOfAnotherTypeStopsTheSinkAndSparesOpenSnapshots() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    try (Connection reader = server.connect()) {
      PostgresServer.sql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      library.publish("a", "1");
      deployNumbered("id");

      assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("\"text\"", "Drop the table");

      assertThat(PostgresServer.sql(reader, "SELECT text FROM " + name + "books"))
          .containsExactly("red");
    }
    server.sql("DROP TABLE " + name + "books");
    syncAndCompare();
  }

  @Test
  void aStatementOnAParentIsRefusedToo() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql(
        "CREATE TABLE my_%1$s (text text); ALTER TABLE %1$s INHERIT my_%1$s"
            .formatted(name + "books"));

    for (String edit :
        List.of("DELETE FROM my_%s", "UPDATE my_%s SET text = ''", "TRUNCATE my_%s")) {
      assertThatThrownBy(() -> server.sql(edit.formatted(name + "books")))
          .hasMessageContaining("Only DeltaForge writes");
    }
    library.publish("a", "grey");
    syncAndCompare();
  }

  /** Runs the statement that the refusal of another type gives. */
  private void retypeAsAdvised() throws SQLException {
    String refusal = catchThrowable(() -> sync(false)).getMessage();
    server.sql(refusal.substring(refusal.indexOf("ALTER TABLE")));
  }

  @Test
  void aNewFieldDoesNotOverwriteAUsersColumnOfItsName() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql("ALTER TABLE %sbooks ADD size text DEFAULT 'mine'".formatted(name));
    deploySized("id");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("size", "did not make");

    server.sql("ALTER TABLE %sbooks DROP size".formatted(name));
    syncAndCompare();
  }

  @Test
  void aTableReturnsToItsFirstFields() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    deploySized("id");
    sync(false);

    library.deploy("plain", (pipeline, books) -> pipeline.output("books", books, "id"));
    library.publish("b", "hen");

    syncAndCompare();
  }

  private void addNote(String table) throws SQLException {
    server.sql(
        "ALTER TABLE %1$s ADD note text DEFAULT 'mine'; ALTER TABLE %1$s ALTER note DROP DEFAULT"
            .formatted(name + table));
  }

  private void editUnguarded(String table, String edit) throws SQLException {
    server.sql(unguarded(table, edit));
  }

  /** Writes as {@code pg_restore --disable-triggers} does. */
  private String unguarded(String table, String edit) {
    return ("ALTER TABLE %1$s DISABLE TRIGGER ALL; "
            + edit
            + "; ALTER TABLE %1$s ENABLE TRIGGER ALL")
        .formatted(name + table);
  }

  private void deploySized(String... key) throws IOException {
    library.deploy(
        "sized" + String.join("", key),
        (pipeline, books) ->
            pipeline.output("books", books.map(Sized.class, SinkContract::sized), key));
    library.publish("new", "1" + library.store.head().number());
  }

  private void deployNumbered(String... key) throws IOException {
    record Numbered(String id, Optional<Long> text) {}
    library.deploy(
        "numbered" + key.length,
        (pipeline, books) ->
            pipeline.output(
                "books",
                books.map(
                    Numbered.class,
                    it -> new Numbered(it.id(), Optional.of(Long.valueOf(it.text())))),
                key));
    library.publish("new", "2" + library.store.head().number());
  }

  @Test
  void aSessionHasTheStepsNameOnlyWithinATransaction() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    library.publish("a", "grey");
    Gate.Hold hold = gate.holdAfter(0);
    CompletableFuture<?> step = CompletableFuture.runAsync(() -> sync(false));

    var named = new ArrayList<String>();
    while (true) {
      CompletableFuture.anyOf(step, hold.reached()).join();
      if (step.isDone()) {
        break;
      }
      named.addAll(
          server.sql(
              "SELECT pid FROM pg_stat_activity WHERE state = 'idle' AND application_name ~ '^deltaforge'"));
      Gate.Hold earlier = hold;
      hold = gate.holdAfter(0);
      earlier.isDelivered().complete(true);
    }
    hold.isDelivered().complete(true);

    assertThat(named).isEmpty();
  }

  @Test
  void aKeyMayBeSpelledAnewButTwoSpellingsAreRefused() throws Exception {
    deployPrices();
    library.publish("a", "100");
    sync(false);
    library.publish("a", "1E+2");
    sync(false);
    assertThat(server.sql("SELECT id FROM " + name + "prices")).containsExactly("a");

    library.publish("b", "100");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'prices'", "(100)");
    assertThatThrownBy(() -> sync(true)).hasMessageContainingAll("'prices'", "(100)");
  }

  @Test
  void rowsThatARestoreRepeatsGoAgain() throws Exception {
    deployPrices();
    library.publish("a", "none", "b", "1");
    sync(false);
    editUnguarded("prices", "INSERT INTO %1$s TABLE %1$s");
    library.publish("a", null);

    sync(false);

    assertThat(server.sql("SELECT id FROM " + name + "prices")).containsExactly("b");
  }

  @Test
  void aTableThatIsRestoredAloneIsLoadedAgain() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.client("pg_dump", "--clean", "-t", name + "books", "-f", folder.resolve("dump"));
    library.publish("a", "grey");
    sync(false);

    server.client("psql", "-f", folder.resolve("dump"));

    syncAndCompare();
  }

  @Test
  void aFloatChangesThoughTheDatabasePrintsFewDigits() throws Exception {
    record Place(String id, float latitude) {}
    library.deploy(
        "places",
        (pipeline, books) ->
            pipeline.output(
                "places",
                books.map(Place.class, it -> new Place(it.id(), Float.parseFloat(it.text()))),
                "id"));
    add();
    server.sql("ALTER DATABASE postgres SET extra_float_digits = 0");
    try {
      library.publish("a", "59.91391");
      sync(false);
      library.publish("a", "59.91394");
      sync(false);
    } finally {
      server.sql("ALTER DATABASE postgres RESET extra_float_digits");
    }
    assertThat(server.sql("SELECT latitude FROM " + name + "places")).containsExactly("59.91394");
  }

  private void deployPrices() {
    library.deploy(
        "prices",
        (pipeline, books) ->
            pipeline.output("prices", books.map(Priced.class, SinkContract::priced), "price"));
    add();
  }

  @Test
  void eachTypeGetsItsOwnColumnType() throws Exception {
    publishEveryType(library);
    add();
    sync(false);

    assertThat(
            server.sql(
                """
        SELECT id FROM %styped WHERE flag AND small = -7 AND single = 1.5 AND wide = 'NaN'::float8
        AND scale(exact) = 2 AND day = date '0044-03-15 BC' AND time = timestamptz '2027-01-31 09:30:00.123456Z'
        AND uuid = '00000000-0000-0000-0000-000000000001'::uuid AND bytes = decode('00ff', 'hex') AND colour = 'RED'
        AND "none" IS NULL AND list -> 0 ->> 'text' = 'x\\"y' AND map = '{"": 1}'::jsonb"""
                    .formatted(name)))
        .containsExactly("a");
  }

  @Test
  void theCharacterZeroIsEscapedSoThatNoKeysMerge() throws Exception {
    publishEveryType(library);
    add();
    library.publish("a", null, "\0", "x\\\0", "\uFFFF0", "\\u0000");
    sync(false);
    String query = "SELECT id || ' ' || (list -> 0 ->> 'text') FROM %styped".formatted(name);
    assertThat(server.sql(query))
        .containsExactlyInAnyOrder("\uFFFF0 x\\\uFFFF0", "\uFFFF\uFFFF0 \\u0000");

    library.publish("\0", null);
    sync(false);
    assertThat(server.sql(query + " WHERE id = list -> 0 ->> 'id'"))
        .containsExactly("\uFFFF\uFFFF0 \\u0000");
  }

  @Test
  void aReloadKeepsTheReadersViews() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.sql("CREATE VIEW mine AS SELECT text FROM %sbooks".formatted(name));
    library.publish("a", null, "b", "blue");

    sync(/* reload= */ true);

    assertThat(server.sql("SELECT * FROM mine")).containsExactly("blue");
  }

  @Test
  void aWrongOrMissingPasswordNamesItsVariable() {
    add();
    for (String password : Arrays.asList("wrong-one", null)) {
      assertThatThrownBy(() -> library.sync(name, false, password))
          .hasMessageContainingAll(
              "cannot write to PostgreSQL: ", ". The password comes from DELTAFORGE_SINK_")
          .hasMessageNotContaining("wrong-one");
    }
  }
}
