set -e
mkdir -p $1
mvn -B -q $MVN -f qa/connector-tests/src/test/resources/spark-sql.xml -Dmdep.outputFile=$1/cp org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath
java @dist/spark/jvm.options -Xmx4g -XX:+UseParallelGC -XX:TieredStopAtLevel=1 -cp "$(cat $1/cp)" -Dspark.ui.enabled=false -Dspark.driver.host=127.0.0.1 -Dspark.sql.shuffle.partitions=$3 -Dspark.databricks.delta.snapshotPartitions=1 -Dspark.sql.warehouse.dir=$1/w -Dspark.sql.extensions=io.delta.sql.DeltaSparkSessionExtension -Dspark.sql.catalog.spark_catalog=org.apache.spark.sql.delta.catalog.DeltaCatalog exp/Lake.java $1 $2 $3 2>$1/log || { tail -5 $1/log | cut -c1-200; exit 1; }
grep -c deletionVector $1/t/_delta_log/*5.json
