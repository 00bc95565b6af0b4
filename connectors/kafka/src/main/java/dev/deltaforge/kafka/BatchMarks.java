package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.protocol.json.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A source's saved marks, with those that one batch adds. An empty mark counts as none. */
final class BatchMarks {
  /** Of each kind, since a replay or reload holds its marks in the heap until it ends. */
  static final long MOST_HELD = Runtime.getRuntime().maxMemory() / 16 / 200;

  private final Function<String, Optional<String>> saved;
  private final Map<String, String> known = new HashMap<>();
  private final Map<String, String> added = new HashMap<>();

  BatchMarks(Function<String, Optional<String>> saved) {
    this.saved = saved;
  }

  String get(String key) {
    return known.computeIfAbsent(key, it -> saved.apply(it).orElse(""));
  }

  <T> T read(String key, Class<T> type) {
    return Json.WIRE.read(get(key).getBytes(UTF_8), type);
  }

  boolean has(String key) {
    return !get(key).isEmpty();
  }

  void put(String key, String value) {
    if (!value.equals(known.put(key, value))) {
      added.put(key, value);
    }
  }

  void set(String key) {
    if (!has(key)) {
      put(key, "yes");
    }
  }

  Map<String, String> added() {
    return added;
  }
}
