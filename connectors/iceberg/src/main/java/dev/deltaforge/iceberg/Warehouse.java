package dev.deltaforge.iceberg;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

/** The tables of one namespace. Threads may share it if each works on another table. */
interface Warehouse extends AutoCloseable {
  /** Returns a table's newest metadata, if there is such a table. */
  Optional<TableMetadata> load(String table);

  /** Makes a table with no snapshot, and fails if the name is taken. */
  TableMetadata create(String table, Schema schema, Map<String, String> properties);

  /**
   * Replaces the metadata that this warehouse last returned for a table, and returns the result.
   * Fails if the table has had another snapshot since. A failure leaves the outcome unknown.
   */
  TableMetadata commit(String table, TableMetadata base, TableMetadata next);

  /** Returns whether a commit also fails if somebody has added a tag or a branch since its base. */
  boolean noticesNewTags();

  /** Makes sure that all kinds of readers find the last commit, whoever made it. */
  default void announce(String table) {}

  @Override
  void close() throws IOException;
}
