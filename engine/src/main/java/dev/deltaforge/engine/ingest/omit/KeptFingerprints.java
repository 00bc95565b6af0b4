package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.LookupCache;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import dev.deltaforge.store.sorted.SetCursor;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the fingerprints of an input's live and quarantined records in one version. It relies only
 * on each kept row starting with its partition, key and fingerprint. For one thread.
 */
final class KeptFingerprints implements AutoCloseable {
  /**
   * A reader keeps its files open, and a large store has thousands, so it is replaced this often.
   */
  private static final int PARTITIONS_PER_READER = 32;

  private final int partitions;
  private final FileSystem files;
  private final LookupCache blocks;
  private final List<List<Segment>> sets;
  private SegmentReader reader;
  private List<SetCursor> cursors;
  private int range = -1;

  KeptFingerprints(int partitions, CheckCaches caches, State state, String input) {
    this.partitions = partitions;
    // A version whose job did not declare the input has its records, but no fingerprints.
    List<Segment> live = state.segments(Sets.fingerprints(input));
    sets =
        List.of(
            live.isEmpty() ? state.segments(Sets.records(input)) : live,
            state.segments(Sets.quarantined(input)));
    blocks = caches.blocks();
    files = caches.pages().viewOf(sets.stream().flatMap(List::stream).toList());
  }

  /** Makes {@code out} the key's fingerprint, or empty if it has none. Keys should ascend. */
  void lookUp(RowWriter routedKey, RowWriter out) {
    int keyEnd = routedKey.length();
    out.truncate(0);
    for (SetCursor set : cursorsFor(Partitions.of(routedKey.bytes()))) {
      if (set.select(routedKey.bytes(), keyEnd).next()) {
        out.writeBytes(set.row(), keyEnd, keyEnd + Parts.FINGERPRINT);
        return;
      }
    }
  }

  void forEachRow(Consumer<Cursor> action) {
    for (int partition = 0; partition < partitions; partition++) {
      for (SetCursor set : cursorsFor(partition)) {
        for (set.selectPartition(partition); set.next(); ) {
          action.accept(set);
        }
      }
    }
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }

  private List<SetCursor> cursorsFor(int partition) {
    if (partition / PARTITIONS_PER_READER != range) {
      close();
      range = partition / PARTITIONS_PER_READER;
      reader = new SegmentReader(files, blocks);
      cursors = sets.stream().map(reader::set).toList();
    }
    return cursors;
  }
}
