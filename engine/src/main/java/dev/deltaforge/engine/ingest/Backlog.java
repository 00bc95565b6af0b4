package dev.deltaforge.engine.ingest;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import java.util.List;
import java.util.function.Function;

/** The batches of one input that are accepted, but not yet in the version {@code head}. */
record Backlog(long head, List<Batch> batches) {
  /** Runs {@code reader}, and again if it failed while a run and clean-up took the files away. */
  static <T> T read(Store store, String input, Function<Backlog, T> reader) {
    return store.atHead(
        head -> {
          List<Batch> batches =
              store.batches(head.inputVersion(), store.accepted()).stream()
                  .filter(batch -> batch.input().equals(input))
                  .toList();
          return reader.apply(new Backlog(head.number(), batches));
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
