package dev.deltaforge.store.read;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Asks for a page of a table's rows.
 *
 * @param key the leading fields of the key, as text; none for the whole table
 * @param version by default that of {@code after}, or else the latest
 * @param after the {@link Page#next} of the page before, for the same table and key
 * @param limit the most rows to return. A page of large rows may end sooner
 */
public record RowQuery(
    String table, List<String> key, OptionalLong version, Optional<String> after, int limit) {}
