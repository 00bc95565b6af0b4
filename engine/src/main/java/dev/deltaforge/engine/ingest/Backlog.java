package dev.deltaforge.engine.ingest;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Rewind;
import java.util.List;
import java.util.function.Function;

/**
 * What one input will be once all accepted batches are published: its records in the version {@code
 * head}, and then these batches. While a rollback is pending, that is the version it returns to.
 */
record Backlog(long head, List<Batch> batches) {
  /** Runs {@code reader}, and again if it failed while a run and clean-up took the files away. */
  static <T> T read(Store store, String input, Function<Backlog, T> reader) {
    return store.atHead(
        head -> {
          Rewind pending = Rewind.of(store.batches(head.inputVersion(), store.accepted()));
          List<Batch> batches =
              pending.later().stream().filter(batch -> batch.input().equals(input)).toList();
          return reader.apply(new Backlog(pending.toVersion().orElse(head.number()), batches));
        });
  }

  boolean hasSnapshot() {
    return batches.stream().anyMatch(Batch::snapshot);
  }

  /** Returns the batches that still have a say. */
  List<Batch> sinceLastSnapshot() {
    int last = batches.stream().map(Batch::snapshot).toList().lastIndexOf(true);
    return batches.subList(Math.max(0, last), batches.size());
  }
}
