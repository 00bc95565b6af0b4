package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergSourceIT extends LakeSourceContract {
  @Override
  String format() {
    return "iceberg";
  }

  @Override
  String table() {
    return "folder.db." + name;
  }

  @Override
  String url() {
    return "iceberg:%s#db.%s".formatted(home.resolve("lake"), name);
  }

  @Override
  SparkSql startSpark() throws Exception {
    return new SparkSql(home, home.resolve("lake"));
  }

  @Test
  void theInputEqualsSparksReadingThroughRandomCommits() throws IOException {
    compareThrough(new RandomCommits(spark, table(), format(), 1));
    assertThat(sql("SELECT DISTINCT concat(content, file_format) kind FROM $t.all_delete_files"))
        .extracting(it -> it.get("kind").asText())
        .containsExactlyInAnyOrder("1PARQUET", "1PUFFIN", "2PARQUET");
  }

  @Test
  void columnsAreFoundByIdThroughRenamesDropsAndWidening() throws IOException {
    sql("CREATE TABLE $t (id int, text string, other string, deleted boolean) USING iceberg");
    sql("INSERT INTO $t VALUES (1, 'a', 'x', true), (2, 'b', 'y', false)");
    follow(Note.class, "id");
    compare("id, text");

    sql("ALTER TABLE $t RENAME COLUMN text TO former");
    assertStops("has a field 'text', but the table has only [id, former, other, deleted]");
    sql("ALTER TABLE $t RENAME COLUMN other TO text");
    compare("id, text");

    sql("ALTER TABLE $t DROP COLUMN text");
    sql("ALTER TABLE $t ADD COLUMN text string");
    sql("ALTER TABLE $t ALTER COLUMN id TYPE bigint");
    sql("INSERT INTO $t (id, text) VALUES (5000000000, 'c')");
    compare("id, text");

    sql("INSERT INTO $t (id, text) VALUES (2, 'again')");
    assertStops("two rows with the key [2]");
  }

  @Test
  void importedFilesGetTheirPartitionValuesAndCanBeDeletedFrom() throws IOException {
    String columns =
        "price decimal(9,2), at timestamp, id bigint, wide float, day date, shop string";
    sql(
        "CREATE TABLE %s (%s) USING parquet PARTITIONED BY (day, shop) LOCATION '%s/lake/db/%1$s/old'"
            .formatted(name, columns, home));
    sql(
        """
        INSERT INTO %s SELECT /*+ COALESCE(1) */ 1.25, timestamp'2026-01-02 03:04:05.678', id, 1.5, date'2026-05-06',
        IF(id < 3, 'NULL', 'a/b c') FROM range(6)"""
            .formatted(name));
    sql(
        "CREATE TABLE $t (%s) USING iceberg PARTITIONED BY (day, shop) TBLPROPERTIES ('write.delete.mode'='merge-on-read')"
            .formatted(columns));
    sql("CALL folder.system.add_files('$t', 'spark_catalog.default.%s')".formatted(name));
    follow(Typed.class, "day", "price", "at", "shop", "id");
    compare("*");

    sql("DELETE FROM $t WHERE id IN (1, 4)");
    sql("ALTER TABLE $t ALTER COLUMN price TYPE decimal(30,2)");
    compare("*");

    sql("INSERT INTO $t SELECT * FROM $t WHERE id = 5");
    assertStops("two rows with the key [2026-05-06, 1.25, 2026-01-02T03:04:05.678Z, a/b c, 5]");
  }

  @Test
  void aPartitionsValueBeatsAnImportedColumnAndACorrectedMappingIsRead() throws IOException {
    sql("CREATE TABLE $t (id bigint, text string) USING iceberg PARTITIONED BY (id)");
    Path imported = home.resolve("lake/db/" + name + "/old");
    export("5L id, 'a' TEXT", imported.resolve("id=1/0.parquet"));
    sql("CALL folder.system.add_files('$t', '`parquet`.`%s`')".formatted(imported));
    follow(Note.class, "id");
    assertThat(synced(Resume.NONE)).hasToString("[{\"id\":1}]");

    sql(
        """
        ALTER TABLE $t SET TBLPROPERTIES ('schema.name-mapping.default'=
        '[{"field-id": 1, "names": ["id"]}, {"field-id": 2, "names": ["text", "TEXT"]}]')""");
    assertThat(synced(Resume.NONE)).hasToString("[{\"id\":1,\"text\":\"a\"}]");
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "2,false"})
  void anotherFileAtAnOldPathNeedsAReload(int version, boolean isImported) throws IOException {
    sql(
        "CREATE TABLE $t (id bigint, text string) USING iceberg TBLPROPERTIES ('format-version'='%d')"
            .formatted(version));
    follow(Note.class, "id");
    Path file = home.resolve("lake/db/" + name + "/old/0.parquet");
    String addFiles = "CALL folder.system.add_files('$t', '`parquet`.`%s`')".formatted(file);
    export("1L id, 'a' text", file);
    sql(addFiles);
    compare("*");
    sql("DELETE FROM $t");
    long size = Files.size(file);
    int id = 1;
    do {
      // A page's checksum has no fixed length.
      export(++id + "L id, 'a' text", file);
    } while (Files.size(file) != size);
    sql(isImported ? addFiles : "INSERT INTO $t VALUES (0, 'b')");

    assertStops(isImported ? "has another file at" : "has had another file at");

    assertThat(synced(Resume.RELOAD)).isEqualTo(sql("SELECT * FROM $t")).hasSize(1);
  }

  @Test
  void inFormat1AFileStaysItselfThroughRewritesOfManifestsAndAnUpgrade() throws IOException {
    sql(
        """
        CREATE TABLE $t (id bigint, text string) USING iceberg
        TBLPROPERTIES ('format-version'='1', 'commit.manifest.min-count-to-merge'='3')""");
    follow(Note.class, "id");
    for (int id = 0; id < 12; id++) {
      sql("INSERT INTO $t VALUES (%d, 'a')".formatted(id));
      switch (id % 4) {
        case 1 -> sql("DELETE FROM $t WHERE id = " + (id - 1));
        case 2 -> sql("CALL folder.system.rewrite_manifests('$t')");
        default -> {}
      }
      if (id == 8) {
        sql("ALTER TABLE $t SET TBLPROPERTIES ('format-version'='2')");
      }
      compare("*");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCherryPickedFileIsTheSameFile(int version) throws IOException {
    sql(
        "CREATE TABLE $t (id bigint, text string) USING iceberg TBLPROPERTIES ('format-version'='%d')"
            .formatted(version));
    follow(Note.class, "id");
    sql("INSERT INTO $t VALUES (1, 'a')");
    sql("INSERT INTO $t VALUES (2, 'wrong')");
    sql("INSERT INTO $t VALUES (3, 'c')");
    compare("*");
    var ids = sql("SELECT snapshot_id id FROM $t.snapshots ORDER BY committed_at");
    sql("CALL folder.system.rollback_to_snapshot('$t', %s)".formatted(ids.get(0).get("id")));
    sql("CALL folder.system.cherrypick_snapshot('$t', %s)".formatted(ids.get(2).get("id")));

    assertThat(synced(Resume.NONE)).hasSize(2);
    compare("*");
  }

  @Test
  void theFileOfAnUnfinishedCommitIsNoCatalogs() throws IOException {
    notes("(1, 'a')");
    Path metadata = home.resolve("lake/db/" + name + "/metadata");
    Files.createFile(metadata.resolve("12345678-9abc-4def-8123-456789abcdef.metadata.json"));
    compare("*");
  }

  @Test
  void keysWhoseShortHashesAreEqualHideNoRepeat() throws IOException {
    sql("CREATE TABLE $t (id string, text string) USING iceberg");
    sql("INSERT INTO $t VALUES ('ognigjmomemblajg', 'old')");
    sql("INSERT INTO $t VALUES ('bcpfdpacioogpoaj', 'other')");
    add(url());
    compare("*");
    sql("DELETE FROM $t WHERE text = 'other'");
    sql("INSERT INTO $t VALUES ('ognigjmomemblajg', 'new')");
    assertStops("two rows with the key [ognigjmomemblajg]");
  }

  @Test
  void aFileOutsideTheTablesFolderIsNotRead() throws IOException {
    notes("(1, 'a')");
    compare("*");
    for (String place : List.of(folder + "/other", home + "/lake/db/" + name + "-beside")) {
      sql("ALTER TABLE $t SET TBLPROPERTIES ('write.data.path'='%s')".formatted(place));
      sql("INSERT OVERWRITE $t VALUES (2, 'b')");
      assertStops("only files in a table's own folder are read");
    }
    sql("ALTER TABLE $t UNSET TBLPROPERTIES ('write.data.path')");
    sql("INSERT OVERWRITE $t SELECT * FROM $t");
    compare("*");
  }

  @Test
  void anExpiredSnapshotNeedsAReload() throws IOException {
    notes("(1, 'a'), (2, 'b')");
    compare("*");
    sql("DELETE FROM $t WHERE id = 1");
    sql("CALL folder.system.expire_snapshots('$t', timestamp'2999-01-01')");

    assertStops("no longer has the snapshot");

    assertThat(synced(Resume.RELOAD)).isEqualTo(sql("SELECT * FROM $t")).hasSize(1);
  }

  @Test
  void otherFileFormatsAndUnfitInputsAreRefusedByName() throws IOException {
    sql(
        "CREATE TABLE $t (id double, text string) USING iceberg TBLPROPERTIES ('write.format.default'='orc')");
    follow(Note.class, "id");
    assertStops("key 'id', whose column is of the type double");
    sql("ALTER TABLE $t DROP COLUMN id");
    sql("ALTER TABLE $t ADD COLUMN id bigint");
    sql("INSERT INTO $t VALUES ('a', 1)");
    assertStops("is ORC, and only Parquet is read");
    library.service.removeConnector(SOURCE, "in");
    assertThatThrownBy(() -> add("iceberg:/lake#table")).hasMessageContaining("#NAMESPACE.TABLE");
  }
}
