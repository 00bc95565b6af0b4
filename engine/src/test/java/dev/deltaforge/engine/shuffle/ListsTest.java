package dev.deltaforge.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListsTest {
  private static final int PARTITIONS = 3;
  private static final Shape TEXT = Shape.Scalar.STRING;
  private static final Channel.ListKey KEY =
      new Channel.ListKey(
          TEXT,
          new Shape.Struct(List.of(new Shape.Field("site", TEXT), new Shape.Field("word", TEXT))));

  @TempDir Path scratch;
  private int spills;

  @Test
  void unpackedListsAreTheSortedSumOfTheirRows() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      SortBuffer lists = new SortBuffer(PARTITIONS);
      Map<byte[], Long> sum = packSome(random, lists);
      try (Spool spool = new Spool(scratch, new AtomicLong(1 << 10))) {
        Cursor rows =
            new ListUnpacker(
                lists.drain(new RowSorter()),
                TEXT,
                1L << random.nextInt(14),
                sorted -> {
                  spills++;
                  return SpooledRows.spilled(sorted, spool, 64).cursor();
                });
        assertGives(rows, sum);
      }
    }
    assertThat(spills).isPositive();
  }

  @Test
  void rowsArePackedOnlyIfTheyComeInRunsAndCouldNotBeCombined() {
    assertThat(packedOf(n -> row("site" + n / 50, "word" + n))).isGreaterThan(90_000);
    assertThat(packedOf(n -> row("site" + n / 2, "word" + n))).isZero();
    assertThat(packedOf(n -> row("site" + n / 50 % 20, "word" + n % 50))).isZero();
  }

  /** Few letters make rows cancel, at times all of a prefix. Some suffixes are long. */
  private static Map<byte[], Long> packSome(Random random, SortBuffer lists) {
    var thresholds = new Thresholds.Lists(1 + random.nextInt(4), 1, 1, random.nextInt(200), 0);
    ListPacker packer =
        new ListPacker(
            KEY, thresholds, (list, weight) -> lists.add(list.bytes(), list.length(), weight));
    Map<byte[], Long> sum = new TreeMap<>(Arrays::compareUnsigned);
    long grossWeight = 0;
    int longestRun = 1 + random.nextInt(1 + random.nextInt(20));
    for (int run = random.nextInt(60); run > 0; run--) {
      String site = text(random, 4);
      long weight = random.nextBoolean() ? 2 : -2;
      for (int i = random.nextInt(longestRun); i >= 0; i--) {
        byte[] row = row(site, text(random, longestRun).repeat(random.nextInt(30) == 0 ? 50 : 1));
        if (packer.offer(row, row.length, weight)) {
          sum.merge(row, weight, Long::sum);
          grossWeight += 2;
        }
        if (random.nextInt(40) == 0) {
          packer.flush();
        }
      }
    }
    packer.flush();
    assertThat(packer.takeGrossWeight() + (long) lists.weightAdded()).isEqualTo(grossWeight);
    sum.values().removeIf(weight -> weight == 0);
    return sum;
  }

  private static void assertGives(Cursor rows, Map<byte[], Long> sum) {
    byte[] last = {};
    for (Map.Entry<byte[], Long> row : sum.entrySet()) {
      assertThat(rows.next()).isTrue();
      assertThat(Arrays.copyOf(rows.row(), rows.length())).isEqualTo(row.getKey());
      assertThat(rows.weight()).isEqualTo(row.getValue());
      assertThat(rows.shared()).isEqualTo(Arrays.mismatch(last, row.getKey()));
      last = row.getKey();
    }
    assertThat(rows.next()).isFalse();
  }

  private static long packedOf(IntFunction<byte[]> rows) {
    ListPacker packer = new ListPacker(KEY, Thresholds.Lists.DEFAULT, (list, weight) -> {});
    return IntStream.range(0, 100_000)
        .mapToObj(rows)
        .filter(row -> packer.offer(row, row.length, 1))
        .count();
  }

  private static String text(Random random, int bound) {
    return Integer.toBinaryString(1 + random.nextInt((1 << bound) - 1)).substring(1);
  }

  private static byte[] row(String site, String word) {
    RowWriter row = new RowWriter();
    row.writeFixed(0, Partitions.PREFIX);
    row.writeString(site);
    Partitions.route(row.bytes(), row.length(), PARTITIONS);
    row.writeString(word);
    return row.toArray();
  }
}
