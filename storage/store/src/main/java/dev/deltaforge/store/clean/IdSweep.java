package dev.deltaforge.store.clean;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.ArchivedIds;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.zset.Segment;
import java.util.List;
import java.util.NavigableMap;

/**
 * Shortens the batch log, but first copies the receipts and refusals of its old entries into {@link
 * ArchivedIds}.
 */
public record IdSweep(Storage storage, StoreLogs logs) {

  /** Archives and drops the entries whose uploads are gone, and returns the dead files of ids. */
  public List<String> garbage(RetentionState retentionState) {
    ArchivedIds ids = archive(retentionState.ids(), retentionState.done().inputVersion());
    logs.batches().drop(ids);
    List<String> live = ids.allSegments().stream().map(Segment::file).toList();
    // A file with a higher number may be one that another cleaner is still writing.
    return SweepListings.numberedIn(storage, Folders.IDS).stream()
        .filter(file -> Folders.numberIn(file) <= ids.slot() && !live.contains(file))
        .toList();
  }

  private ArchivedIds archive(ArchivedIds before, long swept) {
    NavigableMap<Long, BatchEntry> entries = logs.batches().entries();
    long firstNeeded =
        entries.keySet().stream()
            .filter(slot -> entries.get(slot).accepted() > swept)
            .findFirst()
            .orElse(entries.lastKey());
    long end = logs.batches().firstSpared(firstNeeded);
    // Entries that start later mean that another cleaner has archived meanwhile.
    if (end <= before.slot() || entries.firstKey() > before.slot()) {
      return before;
    }

    ArchivedIds after;
    try {
      after = before.plus(entries.subMap(before.slot(), end).values(), end, storage);
    } catch (DiskFullException e) {
      // The ids can wait in the log until there is room.
      return before;
    } catch (DeltaForgeException e) {
      // A cleaner that archived first deletes the files that this one reads and writes.
      if (logs.retentionState().get().ids().equals(before)) {
        throw e;
      }
      return before;
    }
    return logs.retentionState().update(state -> state.replacing(before, after)).ids();
  }
}
