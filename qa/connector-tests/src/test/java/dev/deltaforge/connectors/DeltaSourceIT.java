package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeltaSourceIT extends LakeSourceContract {
  @Override
  String format() {
    return "delta TBLPROPERTIES ('delta.columnMapping.mode'='name')";
  }

  @Override
  String table() {
    return name;
  }

  @Override
  String url() {
    return "delta:" + home.resolve("spark-warehouse/" + name);
  }

  @Override
  SparkSql startSpark() throws Exception {
    return SparkSql.withDelta(home);
  }

  @Test
  void theInputEqualsSparksReadingThroughRandomCommits() throws IOException {
    compareThrough(new RandomCommits(spark, table(), "delta", 1));
    try (var files = Files.walk(home.resolve("spark-warehouse/" + name))) {
      assertThat(files.map(it -> it.getFileName().toString()).toList())
          .anyMatch(it -> it.startsWith("deletion_vector"))
          .anyMatch(it -> it.endsWith("checkpoint.parquet"));
    }
  }

  @Test
  void partitionValuesComeFromTheLogAndItsNewerKindOfCheckpoint() throws IOException {
    sql(
        """
        CREATE TABLE $t (day date, price decimal(9,2), at timestamp, shop string, id bigint, wide float)
        USING delta PARTITIONED BY (day, price, at, shop)
        TBLPROPERTIES ('delta.enableDeletionVectors'='true', 'delta.checkpointPolicy'='v2', 'delta.checkpointInterval'='1')""");
    sql(
        """
        INSERT INTO $t SELECT date'2026-05-06', 1.25, timestamp'2026-01-02 03:04:05.678',
        IF(id < 3, 'NULL', 'a/b c%é'), id, 1.5 FROM range(6)""");
    follow(Typed.class, "day", "price", "at", "shop", "id");
    compare("*");

    sql("DELETE FROM $t WHERE id IN (1, 4)");
    compare("*");

    sql("INSERT INTO $t SELECT * FROM $t WHERE id = 5");
    assertStops("two rows with the key [2026-05-06, 1.25, 2026-01-02T03:04:05.678Z, a/b c%é, 5]");
  }

  @Test
  void aPartitionsValueBeatsTheFilesOwnColumn() throws IOException {
    Path files = home.resolve("spark-warehouse/" + name);
    export("1L id, 'new' text", files.resolve("text=done/0.parquet"));
    sql("CONVERT TO DELTA parquet.`%s` PARTITIONED BY (text string)".formatted(files));
    follow(Note.class, "id");

    assertThat(synced(Resume.NONE)).hasToString("[{\"id\":1,\"text\":\"done\"}]");
  }

  @Test
  void aVacuumOfFilesThatTheInputStillHasNeedsAReload() throws IOException {
    notes("(1, 'a'), (2, 'b')");
    compare("*");
    sql("DELETE FROM $t WHERE id = 1");
    sql("VACUUM $t RETAIN 0 HOURS");

    assertStops("source sync --reload");

    assertThat(synced(Resume.RELOAD)).isEqualTo(sql("SELECT * FROM $t")).hasSize(1);
  }

  @Test
  void aLogThatUsesItsNumbersAgainNeedsAReload() throws IOException {
    notes("(1, 'a')");
    compare("*");
    Path log = home.resolve("spark-warehouse/" + name + "/_delta_log");
    for (String ending : List.of("json", "crc")) {
      Files.deleteIfExists(log.resolve("%020d.%s".formatted(1, ending)));
    }
    for (int version : List.of(1, 2)) {
      Files.writeString(log.resolve("%020d.json".formatted(version)), "{\"commitInfo\":{}}\n");
      assertStops("no longer has the snapshot");
    }

    assertThat(synced(Resume.RELOAD)).isEmpty();
  }

  @Test
  void typeWideningIsRefusedByName() throws IOException {
    notes("(1, 'a')");
    sql("ALTER TABLE $t SET TBLPROPERTIES ('delta.enableTypeWidening'='true')");
    assertStops("the feature typeWidening");
  }
}
