package dev.deltaforge.client;

import java.util.List;

/**
 * Asks for the rows under a key, or under its leading fields.
 *
 * @param key each field as text. In an optional one, {@code null} means none, and that word, in any
 *     number of quotes, takes one more pair
 * @param version null for the latest
 * @param after null for the first page
 */
public record Query(String table, List<String> key, Long version, int limit, String after) {
  /**
   * Asks for the first 1,000 rows of the latest version. With no key, it asks for the whole table.
   */
  public static Query of(String table, String... key) {
    return new Query(table, List.of(key), null, 1000, null);
  }

  /** Returns this query, of one version in place of the latest. */
  public Query at(long newVersion) {
    return new Query(table, key, newVersion, limit, after);
  }

  /** Returns this query, with at most so many rows on each page. */
  public Query withLimit(int newLimit) {
    return new Query(table, key, version, newLimit, after);
  }

  /** Asks for what follows {@code page}, in the same version. */
  public Query following(Page page) {
    return new Query(table, key, page.version(), limit, page.next());
  }
}
