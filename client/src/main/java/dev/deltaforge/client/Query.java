package dev.deltaforge.client;

import java.util.List;

/**
 * Asks for the rows under a key, or under its leading fields.
 *
 * @param version null for the latest
 * @param after null for the first page
 */
public record Query(String table, List<String> key, Long version, int limit, String after) {
  public static Query of(String table, String... key) {
    return new Query(table, List.of(key), null, 1000, null);
  }

  public Query at(long newVersion) {
    return new Query(table, key, newVersion, limit, after);
  }

  public Query withLimit(int newLimit) {
    return new Query(table, key, version, newLimit, after);
  }

  /** Asks for what follows {@code page}, in the same version. */
  public Query following(Page page) {
    return new Query(table, key, page.version(), limit, page.next());
  }
}
