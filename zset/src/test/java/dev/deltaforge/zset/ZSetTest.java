package dev.deltaforge.zset;

import static dev.deltaforge.zset.RandomRows.assertStandsOn;
import static dev.deltaforge.zset.RandomRows.assertWalks;
import static dev.deltaforge.zset.RandomRows.common;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Segments and their cursors against a {@link java.util.TreeMap}. A failure prints its seed. */
@PropertyDefaults(tries = 100, shrinking = ShrinkingMode.OFF)
class ZSetTest {
  @Property
  void segmentCursorFollowsAnyMixOfSeekNextAndRewind(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    NavigableMap<byte[], Long> set = rows.set();
    Segment segment = rows.write(List.of(rows.set(), set)).get(1);
    SegmentReader reader = new SegmentReader(rows.files);
    SegmentCursor cursor = seed % 2 == 0 ? reader.cursor(segment) : reader.scan(segment);
    byte[] beforeAll = {};
    byte[] at = beforeAll;

    for (int move = 0; move < 1500; move++) {
      int dice = rows.random.nextInt(20);
      if (dice == 0) {
        cursor.rewind();
        at = beforeAll;
        continue;
      }
      Map.Entry<byte[], Long> expected;
      if (dice < 12) {
        expected = at == null ? null : set.higherEntry(at);
        assertThat(cursor.next()).isEqualTo(expected != null);
        assertThat(expected == null || cursor.shared() == common(at, expected.getKey())).isTrue();
      } else {
        byte[] target = dice < 16 || at == null ? rows.row() : near(at, set, rows);
        byte[] from = at != null && Arrays.compareUnsigned(at, target) > 0 ? at : target;
        expected = at == null ? null : set.ceilingEntry(from);
        assertThat(cursor.seek(padded(target), target.length))
            .isEqualTo(expected == null ? -1 : common(expected.getKey(), target));
      }
      at = expected == null ? null : expected.getKey();
      if (expected != null) {
        assertStandsOn(cursor, expected);
      }
    }
  }

  /** 2% of a large upload's lines have changed, so each of its chunks has some. */
  @Example
  void aScanReadsManyChunksAtOnceUnlessItSkipsSome() {
    MemoryFiles files = new MemoryFiles();
    SegmentFile file = new SegmentFile(files, "bodies");
    SegmentWriter writer = file.segment(Layout.BULKY);
    Random random = new Random(1);
    byte[] row = new byte[1 << 10];
    for (int line = 0; line < 16_384; line++) {
      random.nextBytes(row);
      writer.add(ByteBuffer.wrap(row).putInt(line).array(), row.length, 1);
    }
    Segment segment = writer.finish().orElseThrow();
    file.finish();

    assertThat(bytesToSeekEvery(50, segment, files)).isLessThan(segment.bytes() * 11 / 10);
    assertThat(files.reads).hasValueLessThan(64 / 4);
    assertThat(bytesToSeekEvery(2048, segment, files)).isLessThan(segment.bytes() / 7);

    SegmentReader reader = new SegmentReader(files);
    SegmentCursor earlier = reader.scan(segment);
    while (earlier.next()) {}
    reader.recycle(earlier);
    files.reads.set(0);
    SegmentCursor later = reader.scan(segment);
    for (int line = 0; line < 1500; line++) {
      assertThat(later.next()).isTrue();
    }
    assertThat(files.reads).as("of its root, and of its first chunks").hasValue(2);
  }

  private static long bytesToSeekEvery(int lines, Segment segment, MemoryFiles files) {
    SegmentReader reader = new SegmentReader(files);
    SegmentCursor cursor = reader.scan(segment);
    for (int line = 0; line < segment.entries(); line += lines) {
      byte[] start = ByteBuffer.allocate(Integer.BYTES).putInt(line).array();
      assertThat(cursor.seek(start, start.length)).isEqualTo(start.length);
    }
    return reader.bytesRead();
  }

  @Property
  void copiesInAnotherFileHaveTheSameRows(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    List<NavigableMap<byte[], Long>> sets = rows.sets();
    SegmentReader reader = new SegmentReader(rows.files);
    SegmentFile file = new SegmentFile(rows.files, "copies");

    List<Segment> copies = rows.write(sets).stream().map(old -> file.copy(old, reader)).toList();
    file.finish();

    MergingCursor merge = MergingCursor.of(copies.stream().map(reader::cursor).toList());
    assertWalks(merge, List.copyOf(RandomRows.sum(sets).entrySet()));
    assertThat(merge.next()).isFalse();
    assertThat(copies).allMatch(copy -> copy.file().equals("copies"));
  }

  @Property
  void mergeOfMergesIsTheSumAndSoIsItsDigest(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    List<NavigableMap<byte[], Long>> sets = rows.sets();
    List<Segment> segments = rows.write(sets);
    NavigableMap<byte[], Long> sum = RandomRows.sum(sets);
    List<SegmentCursor> cursors =
        segments.stream().map(new SegmentReader(rows.files)::cursor).toList();
    int cut = rows.random.nextInt(cursors.size() + 1);
    List<Cursor> sources = new ArrayList<>(cursors.subList(0, cut));
    sources.add(MergingCursor.of(cursors.subList(cut, cursors.size())));

    MergingCursor merge = MergingCursor.of(sources);

    assertWalks(merge, List.copyOf(sum.entrySet()));
    assertThat(merge.next()).isFalse();
    Digest.Sum digest = new Digest.Sum();
    sum.forEach((row, weight) -> digest.add(row, row.length, weight));
    assertThat(segments.stream().map(Segment::digest).reduce(Digest.EMPTY, Digest::plus))
        .isEqualTo(digest.digest());
  }

  @Property
  void setCursorAnswersLookupsInAnyOrderHoweverFarEachIsRead(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    List<NavigableMap<byte[], Long>> sets = rows.sets();
    ZSetCursor cursor = new SegmentReader(rows.files).set(rows.write(sets));
    NavigableMap<byte[], Long> sum = RandomRows.sum(sets);
    List<byte[]> lookups = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      lookups.add(rows.row());
    }
    lookups.subList(0, 200).sort(Arrays::compareUnsigned);

    for (byte[] from : lookups) {
      int dice = rows.random.nextInt(4);
      if (dice == 0) {
        assertThat(cursor.weightOf(padded(from), from.length))
            .isEqualTo(sum.getOrDefault(from, 0L));
        continue;
      }
      int prefix = dice == 1 ? 2 + rows.random.nextInt(from.length - 1) : from.length;
      int wanted = rows.random.nextInt(40);
      List<Map.Entry<byte[], Long>> expected =
          sum.tailMap(from, true).entrySet().stream()
              .limit(wanted)
              .takeWhile(row -> common(row.getKey(), from) >= prefix)
              .toList();
      assertWalks(cursor.select(padded(from), prefix, from.length), expected);
      assertThat(expected.size() < wanted && cursor.next()).isFalse();
    }
  }

  /** Neighbouring lookups share long prefixes with each other, the rows and the separators. */
  @Property
  void setCursorAnswersDenseAscendingLookups(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    List<NavigableMap<byte[], Long>> sets = rows.sets();
    ZSetCursor cursor = new SegmentReader(rows.files).set(rows.write(sets));
    NavigableMap<byte[], Long> sum = RandomRows.sum(sets);
    List<byte[]> lookups = new ArrayList<>();
    int stride = 1 + rows.random.nextInt(8);
    sum.keySet().stream().filter(row -> rows.random.nextInt(stride) == 0).forEach(lookups::add);
    for (int i = 0; i < 1000; i++) {
      lookups.add(rows.row());
    }
    lookups.sort(Arrays::compareUnsigned);

    for (byte[] row : lookups) {
      assertThat(cursor.weightOf(padded(row), row.length)).isEqualTo(sum.getOrDefault(row, 0L));
    }
  }

  @Property
  void flippedBitIsNoticedBeforeAnyWrongRow(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    NavigableMap<byte[], Long> set = rows.set();
    Segment segment = rows.write(List.of(set)).get(0);
    int magic = 8;
    rows.files.flipBit(
        segment.file(), magic + rows.random.nextInt((int) segment.bytes()), rows.random);
    Cursor cursor = new SegmentReader(rows.files).cursor(segment);

    assertThatThrownBy(() -> assertWalks(cursor, List.copyOf(set.entrySet())))
        .isInstanceOf(DamagedFileException.class);
  }

  @Property
  void flippedBitIsNotCopied(@ForAll long seed) {
    RandomRows rows = new RandomRows(seed);
    Segment segment = rows.write(List.of(rows.set())).get(0);
    int magic = 8;
    rows.files.flipBit(
        segment.file(), magic + rows.random.nextInt((int) segment.bytes()), rows.random);
    SegmentFile file = new SegmentFile(rows.files, "copies");

    assertThatThrownBy(() -> file.copy(segment, new SegmentReader(rows.files)))
        .isInstanceOf(DamagedFileException.class);
  }

  @Example
  void fileWithTheSameRowsCannotPassForTheOneThatIsNamed() {
    RandomRows rows = new RandomRows(1);
    NavigableMap<byte[], Long> set = RandomRows.sum(List.of());
    set.put(new byte[] {0, 0, 7}, 1L);
    Segment named = rows.write(List.of(set)).get(0);
    Segment copy = rows.write(List.of(set)).get(0);
    Segment mixedUp =
        new Segment(
            copy.file(),
            named.id(),
            named.rootOffset(),
            named.rootSize(),
            0,
            0,
            1,
            0,
            named.digest());

    assertThatThrownBy(new SegmentReader(rows.files).cursor(mixedUp)::next)
        .isInstanceOf(DamagedFileException.class);
  }

  @Example
  void writerRefusesRowsOutOfOrderOrWithoutWeight() {
    SegmentWriter writer = new SegmentFile(new RandomRows(1).files, "file").segment(Layout.PROBED);
    writer.add(new byte[] {0, 0, (byte) 0x80}, 3, 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> writer.add(new byte[] {0, 0, -128}, 3, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> writer.add(new byte[] {0, 0, 127}, 3, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> writer.add(new byte[] {0, 0}, 2, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> writer.add(new byte[] {0, 1}, 2, 0));
  }

  /**
   * Returns a row a little further on, so that the cursor stays in its block or goes to the next.
   */
  private static byte[] near(byte[] at, NavigableMap<byte[], Long> set, RandomRows rows) {
    return set.tailMap(at, false).keySet().stream()
        .skip(rows.random.nextInt(8))
        .findFirst()
        .orElseGet(rows::row);
  }

  /** Callers pass buffers that are longer than the row in them. */
  private static byte[] padded(byte[] row) {
    byte[] buffer = Arrays.copyOf(row, row.length + 3);
    Arrays.fill(buffer, row.length, buffer.length, (byte) 0x55);
    return buffer;
  }
}
