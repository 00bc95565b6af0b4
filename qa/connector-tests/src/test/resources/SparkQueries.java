import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.SparkSession;

/** Answers each line of its input with a line: the statement's rows as a JSON array, or an error. */
class SparkQueries {
  public static void main(String[] none) throws Exception {
    PrintStream answers = System.out;
    // Some commands print their own reports.
    System.setOut(System.err);
    SparkSession spark = SparkSession.builder().master("local[1]").getOrCreate();
    var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = in.readLine()) != null; ) {
      Object answer = "[]";
      try {
        if (line.startsWith("EQUALITY ")) {
          deleteByEquality(spark, line.split(" "));
        } else {
          answer = spark.sql(line).toJSON().collectAsList();
        }
      } catch (Exception e) {
        answer = e.toString().replace('\n', ' ');
      }
      answers.write((answer + "\n").getBytes(StandardCharsets.UTF_8));
      answers.flush();
    }
    spark.stop();
  }

  /** Takes EQUALITY TABLE COLUMN VALUE. Spark reads such deletes, but its SQL writes none. */
  private static void deleteByEquality(SparkSession spark, String[] words) throws Exception {
    Table table = Spark3Util.loadIcebergTable(spark, words[1]);
    Schema schema = table.schema().select(words[2]);
    Types.NestedField column = schema.columns().get(0);
    String file = table.location() + "/data/" + UUID.randomUUID() + ".parquet";
    EqualityDeleteWriter<Record> writer =
        Parquet.writeDeletes(table.io().newOutputFile(file))
            .rowSchema(schema)
            .createWriterFunc(GenericParquetWriter::create)
            .equalityFieldIds(column.fieldId())
            .withSpec(table.specs().get(0))
            .buildEqualityWriter();
    try (writer) {
      Record row = GenericRecord.create(schema);
      row.set(0, column.type().equals(Types.LongType.get()) ? Long.valueOf(words[3]) : words[3]);
      writer.write(row);
    }
    table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
  }
}
