package dev.deltaforge.api.graph;

/** What a table must satisfy for a version to be published without an approval. */
public sealed interface Check {
  /** Returns the table's name. */
  String table();

  /** The table loses at most this share of its largest recent size. */
  record ShrinksAtMost(String table, double share) implements Check {}

  /** The table has no row that was not approved. */
  record IsEmpty(String table) implements Check {}
}
