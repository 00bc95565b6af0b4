package dev.deltaforge.connectors;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Has Spark change a table of pages in every way that its format has. Its URLs stay unique. */
final class RandomCommits {
  private static final int KEYS = 400;

  private final SparkSql spark;
  private final String table;
  private final Random random;
  private final boolean isDelta;
  private int round;
  private boolean isPartitioned;

  /** Makes an "iceberg" or "delta" table that has no deletion vectors yet. */
  RandomCommits(SparkSql spark, String table, String format, long seed) throws IOException {
    this.spark = spark;
    this.table = table;
    random = new Random(seed);
    isDelta = format.equals("delta");
    run(
        isDelta
            ? "CREATE TABLE $t (url string, n bigint, site string, html string, tags array<string>) USING delta PARTITIONED BY (site)"
            : """
        CREATE TABLE $t (url string, n bigint, site string, html string, tags array<string>) USING iceberg
        TBLPROPERTIES ('format-version'='2', 'write.parquet.row-group-size-bytes'='1000',
          'write.parquet.row-group-check-min-record-count'='10', 'write.parquet.row-group-check-max-record-count'='10')""");
    merge(KEYS / 2);
  }

  /** From here on, deletes by position are deletion vectors. */
  void upgrade() throws IOException {
    run(
        "ALTER TABLE $t SET TBLPROPERTIES (%s)"
            .formatted(isDelta ? "'delta.enableDeletionVectors'='true'" : "'format-version'='3'"));
  }

  void commit() throws IOException {
    round++;
    if (isDelta) {
      commitToDelta();
    } else {
      commitToIceberg();
    }
  }

  private void commitToDelta() throws IOException {
    switch (random.nextInt(9)) {
      case 0, 1 -> delete();
      case 2, 3 -> update();
      case 4 -> run("OPTIMIZE $t");
      case 5 -> {
        List<JsonNode> all = run("DESCRIBE HISTORY $t LIMIT 4");
        run("RESTORE $t TO VERSION AS OF " + all.get(random.nextInt(all.size())).get("version"));
      }
      default -> merge(1 + random.nextInt(60));
    }
  }

  private void commitToIceberg() throws IOException {
    String mode = random.nextInt(4) == 0 ? "copy-on-write" : "merge-on-read";
    run(
        "ALTER TABLE $t SET TBLPROPERTIES ('write.delete.mode'='$m', 'write.update.mode'='$m', 'write.merge.mode'='$m')"
            .replace("$m", mode));
    switch (random.nextInt(12)) {
      case 0, 1 -> delete();
      case 2 -> update();
      case 3 -> run("EQUALITY $t n " + random.nextInt(KEYS));
      case 4 -> run("EQUALITY $t site s" + random.nextInt(5));
      case 5 ->
          run(
              "CALL folder.system.rewrite_data_files(table => '$t', options => map('rewrite-all', 'true'))");
      case 6 -> {
        List<JsonNode> all =
            run("SELECT snapshot_id FROM $t.snapshots ORDER BY committed_at DESC LIMIT 6");
        run(
            "CALL folder.system.set_current_snapshot('$t', %s)"
                .formatted(all.get(random.nextInt(all.size())).get("snapshot_id")));
      }
      case 7 -> {
        run("ALTER TABLE $t %s PARTITION FIELD site".formatted(isPartitioned ? "DROP" : "ADD"));
        isPartitioned = !isPartitioned;
        merge(60);
      }
      default -> merge(1 + random.nextInt(60));
    }
  }

  List<JsonNode> run(String statement) throws IOException {
    return spark.sql(statement.replace("$t", table));
  }

  private void delete() throws IOException {
    run("DELETE FROM $t WHERE pmod(n, 23) = " + random.nextInt(23));
  }

  private void update() throws IOException {
    run(
        "UPDATE $t SET html = 'edit%d', tags = array() WHERE pmod(n, 17) = %d"
            .formatted(round, random.nextInt(17)));
  }

  private void merge(int rows) throws IOException {
    String keys =
        IntStream.generate(() -> random.nextInt(KEYS))
            .limit(rows)
            .distinct()
            .mapToObj(Integer::toString)
            .collect(joining(","));
    run(
        """
        MERGE INTO $t t USING (SELECT concat('https://example.org/', n) url, bigint(n) n,
          concat('s', pmod(n + $r, 5)) site, concat('<a href="/$r">round$r é</a> page', n) html, array('a$r', string(n)) tags
          FROM (SELECT explode(array($k)) n)) s ON t.url = s.url
        WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""
            .replace("$r", Integer.toString(round))
            .replace("$k", keys));
  }
}
