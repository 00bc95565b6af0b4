package dev.deltaforge.engine.run;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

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

  /** Refuses a job that would count lines as done without a place to keep them. */
  void checkDeclaredIn(Graph graph) {
    Set<String> strays = new TreeSet<>(parts.keySet());
    graph.inputs().forEach(input -> strays.remove(input.name()));
    if (!strays.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          Batches are pending for the input '%s', which the job does not declare. They stay pending. \
          Deploy a job that declares it, even without using it; after one run it may be dropped."""
              .formatted(String.join("' and '", strays)));
    }
  }

  /**
   * Returns the parts that each lane is to read: by input, and then by their place in its order.
   */
  Map<Integer, Map<String, Map<Integer, Part>>> byLane(Runner runner, Lanes lanes) {
    Map<Integer, Map<String, Map<Integer, Part>>> byLane = new HashMap<>();
    parts.forEach(
        (input, inOrder) -> {
          int[] readers = runner.readers(inOrder.stream().map(Part::spot).toList(), lanes.count());
          for (int part = 0; part < inOrder.size(); part++) {
            byLane
                .computeIfAbsent(readers[part], lane -> new HashMap<>())
                .computeIfAbsent(input, name -> new TreeMap<>())
                .put(part, inOrder.get(part));
          }
        });
    return byLane;
  }

  long lines() {
    return parts.values().stream().flatMap(List::stream).mapToLong(Part::lines).sum();
  }

  long bytes() {
    return parts.values().stream().flatMap(List::stream).mapToLong(Part::rawBytes).sum();
  }
}
