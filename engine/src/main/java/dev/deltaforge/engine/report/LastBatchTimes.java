package dev.deltaforge.engine.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * When each input last received a batch of lines. Each version's report carries these times
 * forward, since clean-up deletes the batches. Thread-safe.
 */
public final class LastBatchTimes {
  private static final String FIELD = "last_batches";

  /** Bounds what one call reads of a long backlog. */
  private static final int MOST_BATCHES = 10_000;

  private final Store store;
  private final Map<String, Instant> pending = new HashMap<>();
  private long readUpTo;

  public LastBatchTimes(Store store) {
    this.store = store;
  }

  /** Adds the times to the report of the version that adds these batches to {@code base}. */
  public static void addTo(ObjectNode report, Version base, List<Batch> batches, Graph job) {
    Map<String, Instant> times = savedIn(base);
    note(batches, times);
    times.keySet().retainAll(job.inputs().stream().map(Input::name).toList());
    report.set(FIELD, Json.WIRE.tree(times));
  }

  /** Returns the times by input, with the pending batches. Each of those is read only once. */
  public synchronized Map<String, Instant> latest() {
    return store.atHead(
        head -> {
          long accepted = store.accepted();
          if (readUpTo <= head.inputVersion()) {
            pending.clear();
            readUpTo = head.inputVersion();
          }
          note(store.batches(Math.max(readUpTo, accepted - MOST_BATCHES), accepted), pending);
          readUpTo = accepted;
          Map<String, Instant> times = savedIn(head);
          pending.forEach(
              (input, time) -> times.merge(input, time, BinaryOperator.maxBy(Instant::compareTo)));
          return times;
        });
  }

  private static void note(List<Batch> batches, Map<String, Instant> times) {
    Batch.byInput(batches).stream()
        .filter(it -> it.operation() == null)
        .forEach(it -> times.put(it.input(), it.received()));
  }

  private static Map<String, Instant> savedIn(Version version) {
    Map<String, Instant> times = new TreeMap<>();
    version
        .report()
        .path(FIELD)
        .properties()
        .forEach(it -> times.put(it.getKey(), Instant.parse(it.getValue().asText())));
    return times;
  }
}
