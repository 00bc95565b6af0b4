package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Writes batches as a crawler would: each line has a time of fetching that the job ignores. */
final class Crawler {
  private static final AtomicLong CLOCK = new AtomicLong();

  private Crawler() {}

  /** An upsert, or a delete if the text is null. */
  record Line(String id, String text) {}

  /** Returns other bytes at each call, but the same records. */
  static byte[] fetch(List<Line> lines) {
    StringBuilder text = new StringBuilder();
    for (Line line : lines) {
      text.append("{\"fetched_at\": \"").append(CLOCK.incrementAndGet());
      text.append("\", \"id\": \"").append(line.id()).append("\", ");
      text.append(line.text() == null ? "\"deleted\": true" : "\"text\": \"" + line.text() + '"');
      text.append("}\n");
    }
    return text.toString().getBytes(UTF_8);
  }

  /** Counts the words of the records that these batches leave, if they are applied in order. */
  static Map<String, Long> wordsAfter(Iterable<List<Line>> batches) {
    Map<String, String> records = new TreeMap<>();
    batches.forEach(lines -> lines.forEach(it -> records.compute(it.id(), (id, old) -> it.text())));
    Map<String, Long> words = new TreeMap<>();
    records.values().forEach(text -> words.merge(text, 1L, Long::sum));
    return words;
  }
}
