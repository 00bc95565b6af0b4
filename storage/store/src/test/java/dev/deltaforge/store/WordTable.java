package dev.deltaforge.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.read.ResumingCursor;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.SignedSegments;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A table for the engine of {@link Fixtures}: a row for each word, and one with their number, which
 * each run retracts. Runs compact it often, and every seventh is a full run.
 *
 * @param written the segments that the run added, without compaction's
 */
record WordTable(List<Segment> segments, List<Segment> written) {
  static final String NAME = "words";
  static final String SET = Table.setOf(NAME);
  static final String DELTA = "/delta";

  private static final int COMPACT_AT = 3;
  private static final int FULL_EVERY = 7;

  /** Writes the table of a draft whose base has the words {@code before}. */
  static WordTable write(Store store, Draft draft, List<String> before, List<String> after) {
    List<Segment> segments = new ArrayList<>(store.state(draft.base().number()).segments(SET));
    if (draft.base().number() % FULL_EVERY == 0) {
      List<Segment> all = write(store, draft.stateFolder() + "/full", rowsOf(after));
      return new WordTable(all, all);
    }
    if (segments.size() >= COMPACT_AT) {
      segments = new ArrayList<>(write(store, draft.stateFolder() + "/compacted", rowsOf(before)));
    }
    Map<String, Long> change = rowsOf(after);
    rowsOf(before).forEach((row, weight) -> change.merge(row, -weight, Long::sum));
    change.values().removeIf(weight -> weight == 0);
    List<Segment> delta = write(store, draft.stateFolder() + DELTA, change);
    segments.addAll(delta);
    return new WordTable(segments, delta);
  }

  static Map<String, Long> rowsOf(List<String> words) {
    Map<String, Long> rows = new TreeMap<>(Map.of("#" + words.size(), 1L));
    words.forEach(word -> rows.merge(word, 1L, Long::sum));
    return rows;
  }

  /** Reads as a stream does: it takes no pin, and goes on when clean-up moves the version. */
  static Map<String, Long> read(Store store, long version) {
    return read(store, version, store.kept().table(version, NAME));
  }

  static Map<String, Long> read(Store store, long version, SignedSegments start) {
    Map<String, Long> found = new HashMap<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      Cursor rows =
          new ResumingCursor(reader, start, () -> store.kept().table(version, NAME))
              .select(new byte[Partitions.PREFIX], Partitions.PREFIX);
      while (rows.next()) {
        String row = new String(rows.row(), 2, rows.length() - 2, UTF_8);
        found.merge(row, rows.weight(), Long::sum);
      }
    }
    return found;
  }

  private static List<Segment> write(Store store, String path, Map<String, Long> sorted) {
    try (SegmentFile file = new SegmentFile(store.storage(), path)) {
      SegmentWriter writer = file.segment(Layout.PROBED);
      sorted.forEach(
          (text, weight) -> {
            byte[] row = ("\0\0" + text).getBytes(UTF_8);
            writer.add(row, row.length, weight);
          });
      List<Segment> segments = writer.finish().stream().toList();
      file.finish();
      return segments;
    }
  }
}
