package dev.deltaforge.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockWriter;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private static final Thresholds.Spills TINY_BLOCKS = new Thresholds.Spills(0, 0, 0, 64, 0, 0, 0);

  @TempDir Path scratch;

  @Test
  void unpackedListsAreTheSortedSumOfTheirRows() {
    int spills = 0;
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      SortBuffer lists = new SortBuffer(PARTITIONS);
      Map<byte[], Long> sum = packSome(random, lists);
      AtomicLong room = new AtomicLong(1 << 10);
      try (Spool spool = new Spool(scratch, room)) {
        var reader = new ShuffleReader(List.of(), 0, 0, spool, TINY_BLOCKS);
        Cursor rows =
            new ListUnpacker(
                lists.drain(new RowSorter()),
                TEXT,
                1L << random.nextInt(14),
                reader.overflow(random.nextInt(1 << 17)));
        assertGives(rows, sum);
        spills += room.get() < 1 << 10 ? 1 : 0;
      }
    }
    assertThat(spills).isPositive();
  }

  /** Each open run holds a row and a window, so one merge of them all could fill the heap. */
  @Test
  void theSpillsOfOnePrefixAreMergedInPassesIfTheyAreTooManyToReadAtOnce() {
    SortBuffer lists = new SortBuffer(PARTITIONS);
    var thresholds = new Thresholds.Lists(1, 1, 1, 0, 1 << 16);
    Map<byte[], Long> sum = new TreeMap<>(Arrays::compareUnsigned);
    for (int n = 0; n < 300; n++) {
      String word = n + "x".repeat(20_000 - n);
      RowList list = list("site", List.of(word), -1);
      lists.add(list.bytes(), list.length(), -1);
      sum.put(row("site", word), -1L);
    }
    ShuffleBlock block = blockOf(lists);
    AtomicLong room = new AtomicLong(Long.MAX_VALUE);

    try (Spool spool = new Spool(scratch, room)) {
      var reader = new ShuffleReader(List.of(block), 0, 3 << 20, spool, Thresholds.Spills.DEFAULT);
      assertGives(reader.open(0, Optional.of(KEY), thresholds, rows -> rows), sum);

      long spooled = Long.MAX_VALUE - room.get();
      assertThat(spooled).isGreaterThan(block.size() * 3L / 2);
    }
  }

  /** Otherwise a bug in packing or unpacking would pass the audit. */
  @Test
  void theReceiversDigestIsOfTheRowsThatItsStepTook() {
    SortBuffer lists = new SortBuffer(PARTITIONS);
    ChannelDigest sent = new ChannelDigest(Optional.of(KEY));
    packSome(new Random(1), lists)
        .forEach(
            (row, weight) -> {
              RowReader in = new RowReader().reset(row, Partitions.PREFIX);
              sent.add(list(in.readString(), List.of(in.readString()), weight));
            });
    try (Spool spool = new Spool(scratch, new AtomicLong())) {
      var reader = new ShuffleReader(List.of(blockOf(lists)), 0, 1 << 20, spool, TINY_BLOCKS);
      var rows = reader.open(0, Optional.of(KEY), Thresholds.Lists.DEFAULT, same -> same);
      do {
        assertThat(rows.digest()).isNotEqualTo(sent.digest());
      } while (rows.next() && !rows.digest().equals(sent.digest()));
      assertThat(rows.next()).isFalse();
      assertThat(rows.digest()).isEqualTo(sent.digest());
    }
  }

  @Test
  void aListsDigestChangesWithItsPrefixAndWithAnyLetterOfASuffix() {
    List<RowList> lists = new ArrayList<>(List.of(list("other", List.of("a"), 1)));
    for (int length = 1; length < 24; length++) {
      lists.add(list("site", List.of("a".repeat(length)), 1));
      for (int at = 0; at < length; at++) {
        lists.add(list("site", List.of("a".repeat(at) + "b" + "a".repeat(length - at - 1)), 1));
      }
    }

    assertThat(lists)
        .map(
            list -> {
              ChannelDigest digest = new ChannelDigest(Optional.of(KEY));
              digest.add(list);
              return digest.digest();
            })
        .doesNotHaveDuplicates();
  }

  @Test
  void listsTravelWholeOnlyIfTheyAreLongAndCouldNotBeCombined() {
    assertThat(wholeOf(n -> list("site" + n, words(50), 1))).isEqualTo(10_000);
    assertThat(wholeOf(n -> list("site" + n, words(2), 1))).isLessThan(5_000);
    assertThat(wholeOf(n -> list("site" + n % 20, words(50), 1))).isLessThan(200);
  }

  @Test
  void aSuffixThatWasNotEndedIsNoPartOfTheList() {
    RowList list = list("site", List.of("cat"), 1);
    list.beginSuffix().writeString("half a row");
    list.beginSuffix().writeString("dog");
    list.endSuffix();
    list.beginSuffix().writeString("another half");

    assertThat(rowsOf(list)).containsExactly(row("site", "cat"), row("site", "dog"));
  }

  @Test
  void theRowsOfASpreadListGoByTheirWholeKeys() {
    RowList list = list("site", words(50), 1);
    list.spread(1, KEY.whole(), PARTITIONS);

    assertThat(rowsOf(list).stream().map(Partitions::of).distinct()).hasSize(PARTITIONS);
  }

  /** Few letters make rows cancel, at times all of a prefix. Some suffixes are long. */
  private static Map<byte[], Long> packSome(Random random, SortBuffer lists) {
    Map<byte[], Long> sum = new TreeMap<>(Arrays::compareUnsigned);
    int longestRun = 1 + random.nextInt(1 + random.nextInt(20));
    for (int run = random.nextInt(60); run > 0; run--) {
      String site = text(random, 4);
      long weight = random.nextBoolean() ? 2 : -2;
      List<String> words = new ArrayList<>();
      for (int i = random.nextInt(longestRun); i >= 0; i--) {
        words.add(text(random, longestRun).repeat(random.nextInt(30) == 0 ? 50 : 1));
      }
      words.forEach(word -> sum.merge(row(site, word), weight, Long::sum));
      RowList list = list(site, words, weight);
      lists.add(list.bytes(), list.length(), weight);
    }
    sum.values().removeIf(weight -> weight == 0);
    return sum;
  }

  private static RowList list(String site, List<String> words, long weight) {
    byte[] first = row(site, "");
    RowList list = new RowList();
    list.begin(0, first, first.length - 1, weight);
    for (String word : words) {
      list.beginSuffix().writeString(word);
      list.endSuffix();
    }
    return list;
  }

  private static List<byte[]> rowsOf(RowList list) {
    List<byte[]> rows = new ArrayList<>();
    for (list.rewind(); list.next(); ) {
      rows.add(list.row().toArray());
    }
    return rows;
  }

  private static List<String> words(int count) {
    return IntStream.range(0, count).mapToObj(n -> "word" + n).toList();
  }

  private static ShuffleBlock blockOf(SortBuffer lists) {
    ShuffleBlockWriter writer = new ShuffleBlockWriter();
    for (Cursor sorted = lists.drain(new RowSorter()); sorted.next(); ) {
      writer.add(sorted);
    }
    return ShuffleBlock.of(writer.finish(ShuffleReader.LISTS, 0));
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

  private static long wholeOf(IntFunction<RowList> lists) {
    ListSampler sampler = new ListSampler(KEY.whole(), Thresholds.Lists.DEFAULT);
    return IntStream.range(0, 10_000).mapToObj(lists).filter(sampler::travelsWhole).count();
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
