import org.apache.spark.sql.SparkSession;

/** Prints the rows of each query as a JSON array, on one line. */
class SparkQueries {
  public static void main(String[] queries) {
    SparkSession spark = SparkSession.builder().master("local[1]").getOrCreate();
    for (String query : queries) {
      System.out.println(spark.sql(query).toJSON().collectAsList());
    }
    spark.stop();
  }
}
