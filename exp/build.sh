set -e
date +%s > /tmp/t0; mkdir -p /tmp/e
C=dist/jobs,dist/opt-kafka,dist/opt-postgres,dist/opt-opensearch,dist/opt-iceberg,dist/opt-delta,dist/core,dist/hdfs,dist/sql
cd ../candidate
mvn -B -q -T12 -Dmaven.test.skip -pl qa/benchmarks,$C -am package >/tmp/b.log 2>&1 || mvn -B -q -Dmaven.test.skip -pl qa/benchmarks,$C -am package >/tmp/b.log 2>&1 || { tail -30 /tmp/b.log; exit 1; }
(timeout 150 bash exp/make-lake.sh /tmp/lake 5000000 12 > /tmp/e/made 2>&1 || true) &
(./deltaforge init /tmp/x1 --pipeline webindex; ./deltaforge cluster --help; qa/benchmarks/run --help) >/dev/null &
cd ../start
mvn -B -q -T12 -Dmaven.test.skip -pl dist/jobs,dist/opt-kafka,dist/opt-postgres,dist/opt-opensearch,dist/opt-iceberg,dist/core,dist/hdfs -am package >/tmp/b.log 2>&1 || true
./deltaforge cluster --help >/dev/null; ./deltaforge init /tmp/x2 --pipeline webindex
wait
