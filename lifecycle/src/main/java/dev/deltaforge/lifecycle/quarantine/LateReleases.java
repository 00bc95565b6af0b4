package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.operator.input.KeyHistory;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.util.List;
import java.util.Optional;

/** Compares a store's releases with the quarantine of its replacement. It loads no job. */
public final class LateReleases {
  private LateReleases() {}

  /**
   * Returns whether a release of {@code old} has nothing to release on {@code restored}, which
   * would therefore refuse its repeat.
   */
  public static boolean isNeedless(Store restored, Store old, String id) {
    // Once clean-up has taken the batch it may have named any key, and all begin with "".
    List<String> keys =
        old.loggedBatches().stream()
            .filter(batch -> batch.id().equals(id))
            .findAny()
            .map(batch -> keysOf(((Operation.Release) batch.operation()).records()))
            .orElse(List.of(""));
    Optional<String> input = old.receiptOf(id).map(receipt -> receipt.input());
    return input.isPresent()
        && !restored.atHead(head -> mayHoldAny(restored, head, input.get(), keys));
  }

  private static boolean mayHoldAny(Store store, Version head, String input, List<String> keys) {
    PendingRollback pending =
        PendingRollback.of(store.batches(head.inputVersion(), store.accepted()));
    for (Batch batch : pending.later()) {
      if (batch.input().equals(input)
          && batch.operation() instanceof Operation.Quarantine quarantine
          && keysOf(quarantine.records()).stream().anyMatch(key -> beginsWithAny(key, keys))) {
        return true;
      }
    }
    State state = store.state(pending.toVersion().orElse(head.number()));
    List<Segment> segments = state.segments(SetNames.quarantined(input));
    int keyEnd = Partitions.PREFIX + keys.stream().mapToInt(String::length).max().orElse(0) / 2;
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      Cursor rows = new ShardScan(reader.set(segments), 0, store.partitions() - 1);
      while (rows.next()) {
        // Only the job knows where a key ends, but no key begins with another.
        if (beginsWithAny(KeyHistory.keyOf(rows.row(), Math.min(keyEnd, rows.length())), keys)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean beginsWithAny(String hex, List<String> keys) {
    return keys.stream().anyMatch(hex::startsWith);
  }

  private static List<String> keysOf(List<Operation.Revision> records) {
    return records.stream().map(Operation.Revision::key).toList();
  }
}
