package dev.deltaforge.engine.input;

import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * A snapshot supersedes the lines before it in all but one respect: they decide whether a record
 * that the snapshot repeats is still in quarantine.
 */
public final class LastingQuarantine {
  private LastingQuarantine() {}

  /** Returns whether lines precede the last snapshot, and no release follows a quarantine. */
  public static boolean needsSupersededParts(
      Store store, State state, String input, PendingOperations operations) {
    if (operations.supersededParts() == 0 || operations.replacesEverything()) {
      return false;
    }
    int snapshot = operations.snapshots().get(operations.snapshots().size() - 1).batch();
    NavigableSet<String> released = new TreeSet<>();
    Set<String> quarantined = new HashSet<>();
    operations
        .marks()
        .forEach(
            (key, marks) -> {
              for (PendingOperations.Mark mark : marks) {
                if (mark.note() == null && mark.batch() > snapshot) {
                  released.add(key + mark.fingerprint());
                } else if (mark.note() != null && mark.batch() < snapshot) {
                  quarantined.add(key + mark.fingerprint());
                }
              }
            });
    String set = SetNames.quarantined(input);
    long kept = state.digest(set).rows();
    if (!quarantined.stream().allMatch(it -> startsWithAny(it, released))
        || kept > released.size()) {
      return true;
    }
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      ZSetCursor rows = reader.set(state.segments(set));
      for (int partition = 0; kept > 0 && partition < store.partitions(); partition++) {
        for (Cursor row = rows.selectPartition(partition); row.next(); ) {
          String bytes = HexFormat.of().formatHex(row.row(), Partitions.PREFIX, row.length());
          if (!startsWithAny(bytes, released)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** No key is the start of another, so a row that starts with a key and a fingerprint has them. */
  private static boolean startsWithAny(String bytes, NavigableSet<String> revisions) {
    String nearest = revisions.floor(bytes);
    return nearest != null && bytes.startsWith(nearest);
  }
}
