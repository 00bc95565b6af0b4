package dev.deltaforge.store.read;

import static dev.deltaforge.store.read.Publisher.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.RowLog;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests in a store with more versions than any cache holds, which only their age keeps. */
class ManyVersionsTest {
  private static final int VERSIONS = 400;
  private static final int PARTITIONS = 3;
  private static Publisher publisher;

  private final AtomicLong calls = new AtomicLong();

  @BeforeAll
  static void publish(@TempDir Path folder) {
    publisher = new Publisher(folder, PARTITIONS, 1);
    Random random = new Random(1);
    Map<Visit, Long> model = new HashMap<>();
    publisher.add(Visit.class, 2, Map.of(new Visit("quiet", 1, ""), 1L));
    for (int version = 2; version <= VERSIONS; version++) {
      Map<Visit, Long> change = Visit.change(model, random, 5);
      for (int i = 0; i < 4; i++) {
        change.put(new Visit("site" + random.nextInt(30), version, "y".repeat(200) + i), 1L);
      }
      publisher.add(Visit.class, 2, change);
    }
    publisher.store.clean(RetentionOptions.of(new Retention(2, Duration.ofDays(1))));
  }

  @AfterAll
  static void close() {
    publisher.close();
  }

  /** On S3 each such look is three requests. */
  @Test
  void theLogOfAQuietKeyDoesNotAskForEachVersionWhetherItHasExpired() {
    InvocationHandler counting =
        (proxy, method, arguments) -> {
          calls.addAndGet(Arrays.deepToString(arguments).contains("upkeep") ? 1 : 0);
          return method.invoke(publisher.store.storage(), arguments);
        };
    try (Store store = Store.open(Intercepted.storage(counting));
        TableReader tables = new TableReader(store)) {
      new RowHistory(store, tables).of(TABLE, List.of("quiet"), Long.MAX_VALUE, 20, () -> {});

      assertThat(calls).hasPositiveValue().hasValueLessThan(VERSIONS / 4);
    }
  }

  @Test
  void aLogEndsWhereCleanUpHasOvertakenIt(@TempDir Path folder) {
    try (Publisher cleaned = new Publisher(folder, 1, 1);
        Store store = counted(cleaned);
        TableReader tables = new TableReader(store)) {
      for (int version = 1; version <= 100; version++) {
        cleaned.add(Visit.class, 2, Map.of(new Visit("site", version, ""), 1L));
      }
      Runnable cleanUp =
          () -> cleaned.store.clean(RetentionOptions.of(new Retention(3, Duration.ZERO)));

      RowLog log = new RowHistory(store, tables).of(TABLE, List.of("site"), 101, 100, cleanUp);

      assertThat(log.entries()).extracting(RowLog.Entry::version).containsExactly(100L, 99L);
      assertThat(log.since()).isEqualTo(98);
      assertThat(log.more()).isFalse();
    }
  }

  @Test
  void theInventoryReadsEachVersionAFewTimes() {
    try (Store store = counted()) {
      Set<Segment> listed =
          store
              .requiredFiles()
              .olderTables(
                  damage -> {
                    throw damage;
                  });

      assertThat(calls).hasValueLessThan(20L * VERSIONS);
      Set<Segment> needed = new HashSet<>();
      for (long version : List.of(1, 200, VERSIONS - 1)) {
        needed.addAll(store.kept().table(version, TABLE).all());
      }
      assertThat(listed).containsAll(needed);
    }
  }

  @Test
  void theLogOfAQuietKeyReadsEachVersionAFewTimes() {
    try (Store store = counted();
        TableReader tables = new TableReader(store)) {
      RowLog log =
          new RowHistory(store, tables).of(TABLE, List.of("quiet"), Long.MAX_VALUE, 20, () -> {});

      assertThat(log.entries()).extracting(RowLog.Entry::version).containsExactly(1L);
      assertThat(calls).hasValueLessThan(40L * VERSIONS);
    }
  }

  @Test
  void theCachedListsOfOldVersionsSegmentsHaveABudget(@TempDir Path folder) {
    try (Publisher compacting = new Publisher(folder, 1, 1)) {
      Map<Visit, Long> all = new HashMap<>();
      for (int version = 1; version <= 200; version++) {
        all.put(new Visit("site", version, ""), 1L);
        compacting.add(Visit.class, 2, Map.of(new Visit("site", version, ""), 1L));
      }
      compacting.compactAndAdd(all, Map.of(new Visit("last", 0, ""), 1L));
      compacting.store.clean(RetentionOptions.of(new Retention(2, Duration.ofDays(1))));

      try (Store store = counted(compacting);
          TableReader tables = new TableReader(store, compacting.store.storage(), 100, 150)) {
        for (long version : List.of(1, 2, 1)) {
          calls.set(0);
          var query =
              new TableReader.RowQuery(
                  TABLE, List.of("site"), OptionalLong.of(version), Optional.empty(), 1);

          assertThat(tables.rows(query).rows()).isOne();
          assertThat(calls).as("reads of the log for version %d", version).hasValueGreaterThan(50);
        }
      }
    }
  }

  @Test
  void aLookupHoldsNoCursorForEachVersion() throws IllegalAccessException {
    List<Segment> all = publisher.store.kept().table(VERSIONS, TABLE).added();
    byte[] prefix = new byte[Partitions.PREFIX];
    try (SegmentReader reader = new SegmentReader(publisher.store.storage())) {
      Cursor rows = new Difference(reader, SignedSegments.of(all)).select(prefix, prefix.length);
      assertThat(rows.next()).isTrue();

      assertThat(cursorsHeldBy(rows, Collections.newSetFromMap(new IdentityHashMap<>())))
          .isBetween(1, 32);
    }
  }

  @Test
  void foldedSegmentsGiveTheRowsOfMergedOnes() {
    List<Segment> all = publisher.store.kept().table(VERSIONS, TABLE).added();
    try (SegmentReader reader = new SegmentReader(publisher.store.storage())) {
      List<byte[]> rows = new ArrayList<>();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        for (Cursor it = reader.set(all).selectPartition(partition); it.next(); ) {
          rows.add(Arrays.copyOf(it.row(), it.length()));
        }
      }
      Random random = new Random(2);
      Difference folded = null;
      for (int i = 0; i < 60; i++) {
        folded = i % 4 == 0 ? new Difference(reader, SignedSegments.of(all)) : folded;
        byte[] from = rows.get(random.nextInt(rows.size()));
        int prefix = Partitions.PREFIX + (random.nextBoolean() ? 0 : random.nextInt(8));
        int length = random.nextBoolean() ? prefix : from.length;

        assertThat(linesOf(folded.select(from, prefix, length)))
            .isNotEmpty()
            .isEqualTo(linesOf(reader.set(all).select(from, prefix, length)));
      }
    }
  }

  @Test
  void aKeyThatFitsOnlyTheNewLayoutHasNoRowsInTheOld(@TempDir Path folder) throws IOException {
    try (Publisher rekeyed = new Publisher(folder, PARTITIONS, 1);
        TableReader tables = new TableReader(rekeyed.store)) {
      Map<Visit, Long> rows = Map.of(new Visit("a", 1, ""), 1L);
      rekeyed.fullRun(Visit.class, 1, rows);
      rekeyed.fullRun(Visit.class, 2, rows);
      var history = new RowHistory(rekeyed.store, tables);
      var lines = new ByteArrayOutputStream();

      tables.changes(TABLE, 1, 2).writeTo(lines, List.of("a", "1"));

      assertThat(lines.toString(UTF_8)).startsWith("{\"op\":\"+\"").hasLineCount(1);
      assertThat(history.of(TABLE, List.of("a", "1"), 9, 9, () -> {}).entries())
          .extracting(RowLog.Entry::version)
          .containsExactly(2L);
      assertThatThrownBy(() -> history.of(TABLE, List.of("a", "b"), 9, 9, () -> {}))
          .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_USAGE);
      assertThatThrownBy(() -> tables.changes(TABLE, 1, 2).writeTo(lines, List.of("a", "b")))
          .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_USAGE);
    }
  }

  private static int cursorsHeldBy(Object holder, Set<Object> seen) throws IllegalAccessException {
    if (holder == null || !seen.add(holder)) {
      return 0;
    }
    List<Object> held = new ArrayList<>();
    if (holder instanceof SegmentCursor) {
      return 1;
    } else if (holder instanceof Object[] array) {
      held.addAll(Arrays.asList(array));
    } else if (holder instanceof Collection<?> list) {
      held.addAll(list);
    } else if (holder instanceof Cursor) {
      for (Class<?> type = holder.getClass(); type != Cursor.class; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          field.setAccessible(true);
          held.add(field.get(holder));
        }
      }
    }
    int count = 0;
    for (Object next : held) {
      count += cursorsHeldBy(next, seen);
    }
    return count;
  }

  private static List<String> linesOf(Cursor rows) {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      int shared = lines.isEmpty() ? 0 : rows.shared();
      lines.add(
          HexFormat.of().formatHex(rows.row(), 0, rows.length())
              + " "
              + shared
              + " "
              + rows.weight());
    }
    return lines;
  }

  private Store counted() {
    return counted(publisher);
  }

  private Store counted(Publisher of) {
    return Store.open(
        Intercepted.storage(
            (proxy, method, arguments) -> {
              calls.incrementAndGet();
              return method.invoke(of.store.storage(), arguments);
            }));
  }
}
