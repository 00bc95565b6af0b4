/**
 * The sink for Apache Iceberg. {@code IcebergSink} has the protocol, and {@code RowFile} the way in
 * which a key's old row is found. The reasons are in journal/iceberg.md.
 */
package dev.deltaforge.iceberg;
