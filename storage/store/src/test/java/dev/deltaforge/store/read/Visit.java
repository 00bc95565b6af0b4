package dev.deltaforge.store.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A row for tests, keyed by its first two fields. */
record Visit(String site, long day, String note) {
  /** Longer than a page token's anchor. */
  private static final String LONG = "x".repeat(300);

  /** Returns a change to {@code rows}, after applying it. */
  static Map<Visit, Long> change(Map<Visit, Long> rows, Random random, int size) {
    Map<Visit, Long> change = new HashMap<>();
    for (int i = 0; i < size; i++) {
      String note = (random.nextBoolean() ? LONG : "") + random.nextInt(4);
      Visit visit = new Visit("site" + random.nextInt(30), random.nextInt(4) - 1, note);
      long weight = random.nextInt(4);
      change.merge(visit, weight - rows.getOrDefault(visit, 0L), Long::sum);
      rows.put(visit, weight);
    }
    change.values().removeIf(weight -> weight == 0);
    return change;
  }

  /** Returns each row as JSON, as often as it occurs. */
  static List<String> json(Map<Visit, Long> rows) {
    List<String> lines = new ArrayList<>();
    rows.forEach(
        (visit, weight) -> {
          for (long i = 0; i < weight; i++) {
            lines.add(
                "{\"site\":\"%s\",\"day\":%d,\"note\":\"%s\"}"
                    .formatted(visit.site, visit.day, visit.note));
          }
        });
    return lines;
  }
}
