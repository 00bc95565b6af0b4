package dev.deltaforge.benchmarks.commit;

import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Makes a small store's state as long as a huge one's. It adds segments and blob files that do not
 * exist, in partitions that have no rows, so a run that changes only present keys never opens them.
 */
final class Padding {
  private static final long BYTES = 16 << 20;
  private static final long ROWS = 100_000;
  private static final int SEGMENTS_A_BLOB_FILE = 10;

  private Padding() {}

  /** Publishes a version with about so many more segments. Each of their files has dead bytes. */
  static void publish(Store store, int segments) {
    Version head = store.head();
    State state = store.state(head.number());
    int[] empty = emptyPartitions(store, state);
    // The sampled check walks all partitions of the input, so only tables get segments.
    List<String> tables = state.sets().keySet().stream().filter(Table::isSet).toList();
    Random random = new Random(1);
    StateEdit edit = new StateEdit(state);
    DeadBytes dead = new DeadBytes(state);
    try (Draft draft = store.draft(head)) {
      for (int i = 0; i < segments / tables.size(); i++) {
        String file = fileIn(draft.stateFolder());
        int partition = empty[i % empty.length];
        // Like the levels of a compacted set, these are too unequal to be worth merging.
        long bytes = BYTES << (i / empty.length);
        tables.forEach(set -> edit.add(set, segment(file, partition, bytes, random)));
        dead.add(segment(file, partition, 1000, random));
      }
      List<BlobFile> blobs = new ArrayList<>();
      for (int i = 0; i < segments / SEGMENTS_A_BLOB_FILE; i++) {
        int at = empty[i % empty.length];
        var live = new BlobFile.BlobUsage(ROWS, BYTES, random.nextLong(), random.nextLong());
        String file = fileIn(draft.inputFolder());
        blobs.add(new BlobFile(random.nextLong(), file, at, at, BYTES, BYTES, live, null));
      }
      String records = SetNames.records(SetNames.inputsIn(state).get(0));
      edit.changeBlobs(none -> blobs.isEmpty() ? none : Map.of(records, blobs));
      draft.commit(
          new Version(
              draft.number(),
              head.inputVersion(),
              head.published(),
              List.of(),
              head.job(),
              head.tables(),
              head.report()),
          dead.notedIn(edit.finish()),
          List.of());
    }
  }

  /** All the sets must be keyed alike. */
  private static int[] emptyPartitions(Store store, State state) {
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      ZSetCursor rows = reader.set(state.sets().values().iterator().next());
      return IntStream.range(0, store.partitions())
          .filter(partition -> !rows.selectPartition(partition).next())
          .toArray();
    }
  }

  private static String fileIn(String folder) {
    return folder + "/1000-" + UUID.randomUUID().toString().replace("-", "") + ".seg";
  }

  private static List<Segment> segment(String file, int partition, long bytes, Random random) {
    Digest digest = new Digest(ROWS, random.nextLong());
    long offset = random.nextInt(1 << 28);
    return List.of(
        new Segment(
            file, random.nextInt(), offset, 4000, partition, partition, ROWS, bytes, digest));
  }
}
