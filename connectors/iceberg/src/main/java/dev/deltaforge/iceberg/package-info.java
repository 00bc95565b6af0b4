/**
 * The sink and the source for Apache Iceberg. {@code IcebergSink} has the protocol, and {@code
 * RowFile} the way in which a key's old row is found. The reasons are in journal/iceberg.md. {@code
 * IcebergSource} follows a table the other way.
 */
package dev.deltaforge.iceberg;
