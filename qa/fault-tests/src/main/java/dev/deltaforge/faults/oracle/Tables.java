package dev.deltaforge.faults.oracle;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** The four tables, each row as its {@linkplain Json#canonical canonical} text. */
public final class Tables {
  static final String REACH = "reach";

  private static final CopyOnWriteArrayList<String> EXPECTED =
      new CopyOnWriteArrayList<>(List.of("inlinks", "pages", "domain_terms", "domains"));

  public static final List<String> NAMES = Collections.unmodifiableList(EXPECTED);

  private final Map<String, SetMultimap<String, String>> rowsByKey = new HashMap<>();

  Tables() {
    NAMES.forEach(table -> rowsByKey.put(table, HashMultimap.create()));
  }

  /** Adds the looped job's table, for the rest of this process. A process plays one campaign. */
  public static void expectLoops() {
    EXPECTED.addIfAbsent(REACH);
  }

  void add(String table, String key, Map<String, ?> row) {
    rowsByKey.get(table).put(key, Json.write(row));
  }

  public List<String> rows(String table) {
    return List.copyOf(rowsByKey.get(table).values());
  }

  /** Returns the rows whose first key field is {@code key}. */
  public Set<String> rows(String table, String key) {
    return rowsByKey.get(table).get(key);
  }

  /** Returns the rows of this table that {@code other} lacks. */
  public List<String> rowsNotIn(Tables other, String table) {
    return rowsByKey.get(table).entries().stream()
        .filter(row -> !other.rowsByKey.get(table).containsEntry(row.getKey(), row.getValue()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
