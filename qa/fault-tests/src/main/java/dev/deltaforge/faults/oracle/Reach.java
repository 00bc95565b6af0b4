package dev.deltaforge.faults.oracle;

import java.util.HashMap;
import java.util.Map;

/** The table of the looped job, by plain rounds over all pages. */
final class Reach {
  private Reach() {}

  static void addTo(Tables tables, Map<String, Page> pages) {
    Map<String, Long> ranks = new HashMap<>();
    Map<String, Long> least = new HashMap<>();
    pages.keySet().forEach(url -> ranks.put(url, 1000L));
    pages.keySet().forEach(url -> least.put(url, (long) url.hashCode()));
    for (int round = 1; round <= 4; round++) {
      Map<String, Long> sums = new HashMap<>();
      Map<String, Long> labels = new HashMap<>();
      for (var page : pages.entrySet()) {
        for (Page.Link link : page.getValue().links()) {
          long share = ranks.get(page.getKey()) * link.weight() / 1_000_000;
          sums.merge(link.target().url(), share, Long::sum);
          labels.merge(link.target().url(), least.get(page.getKey()), Math::min);
        }
      }
      least.replaceAll((url, old) -> Math.min(old, labels.getOrDefault(url, old)));
      if (round <= 3) {
        ranks.replaceAll((url, old) -> 150 + sums.getOrDefault(url, 0L) * 85 / 100);
      }
    }
    ranks.forEach(
        (url, rank) ->
            tables.add(
                Tables.REACH, url, Map.of("url", url, "rank", rank, "least", least.get(url))));
  }
}
