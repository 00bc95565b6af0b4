package dev.deltaforge.store.read;

import static dev.deltaforge.store.read.Publisher.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.WatchedFiles;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumingCursorTest {
  private static final int ROWS = 5000;

  /**
   * On HDFS any read may be the first to miss a deleted file, also in the middle of a partition.
   */
  @Test
  void eachRowComesOnceWhicheverReadFails(@TempDir Path folder) {
    Random random = new Random(1);
    Map<Visit, Long> first = anyVisits(random);
    try (Publisher publisher = new Publisher(folder, 1, 1)) {
      publisher.add(Visit.class, 2, first);
      Map<Visit, Long> more = anyVisits(random);
      publisher.add(Visit.class, 2, more);
      more.putAll(first);
      publisher.compactAndAdd(more, anyVisits(random));
      publisher.store.clean(10);
      publisher.fullRun(Visit.class, 2, first);
      SignedSegments subtracting = publisher.store.kept().table(1, TABLE);
      SignedSegments plain = publisher.store.kept().table(4, TABLE);
      assertThat(subtracting.subtracted()).isNotEmpty();

      failEachRead(new WatchedFiles(publisher.store.storage()), plain, subtracting);
      failEachRead(new WatchedFiles(publisher.store.storage()), subtracting, plain);
    }
  }

  private static void failEachRead(WatchedFiles files, SignedSegments start, SignedSegments later) {
    int[] reads = {0};
    files.beforeRead = into -> reads[0]++;
    List<String> expected = walk(files, start, later);
    assertThat(expected).hasSize(ROWS);
    assertThat(reads[0]).as("reads, of which the later ones follow a row").isGreaterThan(3);

    for (int failing = 1; failing <= reads[0]; failing++) {
      int[] left = {failing};
      files.beforeRead =
          into -> {
            if (--left[0] == 0) {
              throw new DamagedFileException("state/any", "it is missing");
            }
          };
      assertThat(walk(files, start, later)).as("read %d fails", failing).isEqualTo(expected);
      assertThat(left[0]).isNotPositive();
    }
  }

  /** Describes each row, and checks how many bytes it claims to share with the one before. */
  private static List<String> walk(WatchedFiles files, SignedSegments start, SignedSegments later) {
    List<String> seen = new ArrayList<>();
    byte[] last = new byte[Partitions.PREFIX];
    try (SegmentReader reader = new SegmentReader(files)) {
      Cursor rows = new ResumingCursor(reader, start, () -> later).select(last, last.length);
      while (rows.next()) {
        byte[] row = Arrays.copyOf(rows.row(), rows.length());
        assertThat(rows.shared()).isEqualTo(Arrays.mismatch(last, row));
        seen.add(Arrays.hashCode(row) + " * " + rows.weight());
        last = row;
      }
    }
    return seen;
  }

  private static Map<Visit, Long> anyVisits(Random random) {
    Map<Visit, Long> visits = new HashMap<>();
    for (int day = 0; day < ROWS; day++) {
      Visit visit = new Visit("site" + random.nextInt(30), day, Long.toString(random.nextLong()));
      visits.put(visit, 1L + random.nextInt(3));
    }
    return visits;
  }
}
