import java.nio.file.*;
import org.apache.spark.sql.SparkSession;

class Lake {
  public static void main(String[] a) throws Exception {
    SparkSession s = SparkSession.builder().master("local[" + a[2] + "]").getOrCreate();
    String t = "delta.`" + a[0] + "/t`";
    s.sql("CREATE TABLE " + t + " USING delta TBLPROPERTIES ('delta.enableDeletionVectors'='true', 'delta.checkpointInterval'='100') AS SELECT id, concat('city', pmod(hash(id), 1000)) city, CAST(pmod(hash(id, 1), 100000) AS BIGINT) customer, CAST(pmod(hash(id, 2), 10000) AS BIGINT) amount, concat('note ', hash(id, 3)) note FROM range(0, " + a[1] + ", 1, 20)");
    for (int v = 0; v <= 5; v++) {
      if (v > 0) s.sql("UPDATE " + t + " SET amount = amount + 7 WHERE pmod(hash(id, 77), 2500) = " + v);
      else try (var f = Files.list(Path.of(a[0], "t"))) {
        Files.createDirectories(Path.of(a[0], "copies"));
        for (Path p : f.filter(p -> p.toString().endsWith(".parquet")).toList()) Files.copy(p, Path.of(a[0], "copies").resolve(p.getFileName()));
      }
      Files.write(Path.of(a[0], "sums" + v), s.sql("SELECT city, SUM(amount) total FROM " + t + " GROUP BY city").toJSON().collectAsList());
    }
    s.stop();
  }
}
