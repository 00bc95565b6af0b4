package dev.deltaforge.engine.input;

import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The current and quarantined records of an input whose bodies lie in lost files. It reads only
 * their keys.
 */
public final class LostBodies {
  private final Store store;
  private final State state;
  private final List<String> sets;
  private final List<BlobFile> blobs;

  public LostBodies(Store store, State state, String input, Set<String> lost) {
    this.store = store;
    this.state = state;
    sets = List.of(SetNames.records(input), SetNames.quarantined(input));
    blobs =
        sets.stream()
            .flatMap(set -> state.blobFiles(set).stream())
            .filter(it -> !Collections.disjoint(it.paths(), lost))
            .toList();
  }

  public boolean isEmpty() {
    return blobs.isEmpty();
  }

  /** Without this, a record that is sent again would be dropped as unchanged. */
  public void expectRepeats() {
    store.damagedBodies().note(new DamagedFileException(blobs.get(0).file(), "it is lost"));
  }

  /** Gives each one's stored row, which starts with its key, and returns how many there are. */
  public long forEach(Consumer<byte[]> action) {
    return sets.stream().mapToLong(set -> forEachIn(set, action)).sum();
  }

  private long forEachIn(String set, Consumer<byte[]> action) {
    Set<Long> ids = blobs.stream().map(BlobFile::id).collect(Collectors.toSet());
    long records = 0;
    try (SegmentReader files = new SegmentReader(store.storage())) {
      ZSetCursor rows = files.set(state.segments(set));
      for (int partition = 0; partition < store.partitions(); partition++) {
        int own = partition;
        if (blobs.stream().noneMatch(it -> it.overlaps(own, own))) {
          continue;
        }
        for (rows.selectPartition(partition); rows.next(); ) {
          if (BlobPointer.isIn(rows.row(), rows.length())
              && ids.contains(BlobPointer.in(rows.row(), rows.length()).fileId())) {
            action.accept(rows.row());
            records++;
          }
        }
      }
    }
    return records;
  }
}
