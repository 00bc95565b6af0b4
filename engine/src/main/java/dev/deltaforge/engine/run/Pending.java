package dev.deltaforge.engine.run;

import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The lines that a run takes in.
 *
 * @param parts by input, in order, from its last snapshot on: what came before that has no say
 * @param replaced the inputs that had a snapshot
 */
public record Pending(Map<String, List<Part>> parts, Set<String> replaced) {
  public static Pending of(List<Batch> batches) {
    Map<String, List<Part>> parts = new HashMap<>();
    Set<String> replaced = new HashSet<>();
    for (Batch batch : batches) {
      if (batch.snapshot()) {
        parts.remove(batch.input());
        replaced.add(batch.input());
      }
      parts.computeIfAbsent(batch.input(), input -> new ArrayList<>()).addAll(batch.parts());
    }
    return new Pending(parts, replaced);
  }

  public long lines() {
    return parts.values().stream().flatMap(List::stream).mapToLong(Part::lines).sum();
  }

  long bytes() {
    return parts.values().stream().flatMap(List::stream).mapToLong(Part::rawBytes).sum();
  }
}
