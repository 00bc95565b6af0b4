package dev.deltaforge.store.metadata;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latest refusals that shut out earlier {@linkplain Attempt attempts}. They are numbered from
 * 1, and each entry of the batch log carries them on.
 *
 * @param count the number of the newest
 * @param forgotten that of the newest which had to make room
 * @param latest by the hash of a request, the number of its last refusal
 */
public record Refusals(long count, long forgotten, Map<String, Long> latest) {
  static final Refusals NONE = new Refusals(0, 0, Map.of());
  static final int MOST = 100;

  Refusals with(String request) {
    Map<String, Long> next = new TreeMap<>(latest);
    next.put(request, count + 1);
    if (next.size() <= MOST) {
      return new Refusals(count + 1, forgotten, next);
    }
    long oldest = Collections.min(next.values());
    next.values().remove(oldest);
    return new Refusals(count + 1, oldest, next);
  }

  /** Lets Jackson leave them out of an entry, as earlier releases did, while there are none. */
  static final class IfNone {
    @Override
    public boolean equals(Object other) {
      return NONE.equals(other);
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }
}
