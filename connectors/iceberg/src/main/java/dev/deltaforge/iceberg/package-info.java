/**
 * The sink and the source for Apache Iceberg. {@code IcebergSink} has the protocol, and {@code
 * RowFile} the way in which a key's old row is found. The reasons are in journal/iceberg.md. {@code
 * IcebergSource} follows a table the other way.
 *
 * <p>A sink that lags writes each version in turn, back to as many as it keeps. A version that
 * cannot be written is left out of every table once a later version corrects the cause. A changed
 * table is loaded into a new snapshot, in which a field keeps its id while its name stays and its
 * type at most widens. A table that leaves the job is emptied, and keeps its tags.
 *
 * <p>Before it commits, the leader merges small files, and rewrites a large file once a fifth of
 * its rows are deleted. Each table's index is about twice the size of its Parquet files. The table
 * {@code _deltaforge_OWNER} has no rows, and holds the checkpoint. On HDFS there is no {@code
 * version-hint.text}, so pyiceberg needs the highest {@code metadata/vN.metadata.json}.
 */
package dev.deltaforge.iceberg;
