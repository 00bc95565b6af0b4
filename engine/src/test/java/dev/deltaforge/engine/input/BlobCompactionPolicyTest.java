package dev.deltaforge.engine.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobFile.BlobUsage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates thousands of small runs, each of which adds one blob file over all partitions. */
class BlobCompactionPolicyTest {
  private static final String SET = "records";
  private static final int RUNS = 5_000;
  private static final long RUN_BYTES = 100_000;

  private final List<BlobFile> files = new ArrayList<>();
  private long nextId;

  /** All sizes are multiples of the bodies that one run writes. */
  @ParameterizedTest
  @CsvSource({"10, 45, 12", "140, 90, 12", "1000, 300, 22", "20000, 300, 100"})
  void smallFilesDoNotPileUpAndJoiningThemStaysCheap(int rows, int mostFiles, int mostReadInARun) {
    var segment = new Segment("rows", 0, 0, 0, 0, 63, 1, rows * RUN_BYTES, Digest.EMPTY);
    long bytesRead = 0;
    int peak = 0;
    for (int run = 0; run < RUNS; run++) {
      add(RUN_BYTES);
      var state = new State(Map.of(SET, List.of(segment)), Map.of(SET, files), Map.of());
      for (BlobCompactionJob job :
          BlobCompactionPolicy.choose(
              state, false, budget(Long.MAX_VALUE, 1), Thresholds.DEFAULT)) {
        bytesRead += job.bytes();
        long joined = BlobFile.bytesOf(files.stream().filter(job::isVictim).toList());
        files.removeIf(job::isVictim);
        add(joined);
      }
      peak = Math.max(peak, files.size());
    }

    assertThat(peak).isLessThanOrEqualTo(mostFiles);
    assertThat((double) bytesRead / RUNS / RUN_BYTES).isLessThan(mostReadInARun);
  }

  @Test
  void aRoundGivesEveryShardOneSliceOfItsHugeFiles() {
    long gigabyte = 1 << 30;
    for (int i = 0; i < 3 * 64; i++) {
      // Those of the first partitions are the deadest.
      var live = new BlobUsage(1, gigabyte + i, 0, 0);
      files.add(new BlobFile(i, "blobs" + i, i / 3, i / 3, 0, 4 * gigabyte, live, null));
    }
    var state = new State(Map.of(), Map.of(SET, files), Map.of());

    BlobCompactionJob job =
        BlobCompactionPolicy.choose(state, false, budget(16 << 20, 16), Thresholds.DEFAULT).get(0);

    assertThat(job.byShard(new Shards(16, 64)))
        .allSatisfy(share -> assertThat(share.bytes()).isBetween(16L << 20, 32L << 20));
  }

  @Test
  void filesAsLargeAsASliceAreNotJoined() {
    var live = new BlobUsage(1, 16 << 20, 0, 0);
    for (int i = 0; i < 300; i++) {
      files.add(new BlobFile(i, "blobs" + i, 0, 0, 0, live.bytes(), live, null));
    }
    var state = new State(Map.of(), Map.of(SET, files), Map.of());

    assertThat(BlobCompactionPolicy.choose(state, false, budget(1 << 30, 1), Thresholds.DEFAULT))
        .isEmpty();
  }

  private static CompactionBudget budget(long bytesAShard, int shards) {
    return new CompactionBudget(Long.MAX_VALUE, bytesAShard, new Shards(shards, 64));
  }

  private void add(long bytes) {
    var live = new BlobUsage(1, bytes, 0, 0);
    files.add(new BlobFile(nextId++, "blobs", 0, 63, bytes, bytes, live, null));
  }
}
