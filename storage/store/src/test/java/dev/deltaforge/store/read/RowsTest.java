package dev.deltaforge.store.read;

import static dev.deltaforge.store.read.Publisher.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.WatchedFiles;
import dev.deltaforge.store.read.TableReader.Page;
import dev.deltaforge.store.read.TableReader.RowQuery;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MOST_OPEN = 4;

  private final Map<Visit, Long> model = new HashMap<>();
  private final Random random = new Random(1);
  private Publisher publisher;
  private WatchedFiles files;
  private TableReader tables;

  record Priced(BigDecimal price, @Descending BigDecimal tax, int n) {}

  record Point(int x, boolean seen) {}

  record Everything(
      @Descending String name,
      DayOfWeek day,
      BigDecimal price,
      Optional<Double> ratio,
      List<Point> points,
      Optional<String> missing) {}

  @BeforeEach
  void open(@TempDir Path folder) {
    publisher = new Publisher(folder, 7, 3);
    files = new WatchedFiles(publisher.store.storage());
    tables = new TableReader(publisher.store, files, MOST_OPEN, Long.MAX_VALUE);
  }

  @AfterEach
  void closesEveryFile() {
    tables.close();
    publisher.close();
    assertThat(files.open).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 10_000})
  void pagesHoldEachOccurrenceOnce(int limit) {
    publishChanges(4);

    assertThat(readAll(limit)).containsExactlyInAnyOrderElementsOf(Visit.json(model));
    assertThat(readAll(limit, "site3")).containsExactlyInAnyOrderElementsOf(under("site3\""));
    assertThat(readAll(limit, "site3", "-1"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(under("site3\",\"day\":-1"));
    assertThat(readAll(limit, "site")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void soDoThoseOfATableWithoutAKey(int limit) {
    publisher.add(Visit.class, 0, Visit.change(model, random, 200));
    publisher.add(Visit.class, 0, Visit.change(model, random, 200));

    assertThat(readAll(limit)).containsExactlyInAnyOrderElementsOf(Visit.json(model));
  }

  @Test
  void pagesStayInTheVersionWhereTheyBegan() {
    publishChanges(1);
    List<String> expected = Visit.json(model);
    Page first = tables.rows(query(Optional.empty(), 5));
    publishChanges(1);

    Page rest = tables.rows(query(first.next(), 10_000));

    List<String> seen = rowsOf(first);
    seen.addAll(rowsOf(rest));
    assertThat(rest.version()).isEqualTo(1);
    assertThat(seen).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void tokensStayShortWhenRowsAreHuge() {
    String site = "s".repeat(1 << 20);
    publisher.add(Visit.class, 2, Map.of(new Visit(site, 1, ""), 1L, new Visit(site, 2, ""), 2L));

    assertThat(tables.rows(query(Optional.empty(), 1)).next().orElseThrow()).hasSizeLessThan(400);
    assertThat(readAll(1)).hasSize(3);
    assertThat(readAll(1, site)).hasSize(3);
  }

  @Test
  void aTokenOfAnotherQueryIsRefused() {
    publishChanges(1);
    Optional<String> next = tables.rows(query(Optional.empty(), 1, "site3")).next();

    for (Optional<String> token : List.of(next, Optional.of("?"), Optional.of(""))) {
      assertThatThrownBy(() -> tables.rows(query(token, 1, "site4")))
          .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_USAGE);
    }
  }

  @Test
  void everyShapeIsShownAndCanBeAKey() {
    String name = "\u0000\u0001\"é😀";
    var row =
        new Everything(
            name,
            DayOfWeek.MONDAY,
            new BigDecimal("-1200"),
            Optional.of(0.5),
            List.of(new Point(-3, true)),
            Optional.empty());
    publisher.add(Everything.class, 6, Map.of(row, 1L));

    String points = "[{\"x\":-3,\"seen\":true}]";
    Page page =
        tables.rows(query(Optional.empty(), 9, name, "MONDAY", "-1200.0", "0.5", points, "null"));

    assertThat(new String(page.json(), StandardCharsets.UTF_8))
        .isEqualTo(
            """
            {"version":1,"version_id":"%s","input_version":0,\
            "rows":[{"name":"\\u0000\\u0001\\"é😀","day":"MONDAY",\
            "price":-1200,"ratio":0.5,"points":%s,"missing":null}],"next":null}"""
                .formatted(publisher.store.head().id(), points));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10_000})
  void aDecimalKeyFindsItsNumberInEveryScale(int limit) {
    List<BigDecimal> numbers =
        Stream.of("1.5", "1.50", "1.51", "15", "-1.5", "-1.500", "0", "0.00", "1E+2", "100")
            .map(BigDecimal::new)
            .toList();
    Map<Priced, Long> rows = new HashMap<>();
    numbers.forEach(price -> numbers.forEach(tax -> rows.put(new Priced(price, tax, 1), 2L)));
    publisher.add(Priced.class, 2, rows);

    for (BigDecimal price : numbers) {
      long prices = numbers.stream().filter(other -> other.compareTo(price) == 0).count();
      assertThat(readAll(limit, price.toString())).hasSize((int) (2 * prices * numbers.size()));
      assertThat(readAll(limit, price.toString(), "1.5000")).hasSize((int) (2 * prices * 2));
    }
  }

  @Test
  void mistakesAreExplained() {
    publishChanges(1);
    var misspelt = new RowQuery("vists", List.of(), OptionalLong.empty(), Optional.empty(), 1);

    assertThatThrownBy(() -> tables.rows(misspelt))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND)
        .hasMessageContaining("Did you mean 'visits'?");
    assertThatThrownBy(() -> readAll(1, "site1", "monday")).hasMessageContaining("whole number");
    assertThatThrownBy(() -> readAll(1, "a", "1", "c")).hasMessageContaining("(site, day)");
  }

  @Test
  void aRowThatOccursLessThanNeverStopsTheRead() {
    publisher.add(Visit.class, 2, Map.of(new Visit("a", 1, ""), -1L));

    assertThatThrownBy(() -> readAll(9, "a"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.AUDIT_FAILED);
  }

  @Test
  void aVersionCleanedUpDuringAReadHasExpired() {
    publishChanges(2);
    publisher.fullRun(Visit.class, 2, Map.of(new Visit("a", 1, ""), 1L));
    files.beforeOpen =
        () -> {
          if (files.opened.size() == 2) {
            publisher.store.clean(1);
          }
        };
    var old = new RowQuery(TABLE, List.of(), OptionalLong.of(2), Optional.empty(), 10_000);

    assertThatThrownBy(() -> tables.rows(old))
        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    assertThat(files.opened).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void filesStayOpenAcrossReads() {
    publishChanges(2);

    readAll(9, "site3");
    readAll(9, "site3");

    assertThat(files.opened).hasSize(2);
  }

  @Test
  void aPopularKeyIsServedFromMemory() {
    publishChanges(2);
    readAll(999, "site3");
    readAll(999, "site3");
    long bytes = files.bytesRead.get();

    assertThat(readAll(999, "site3")).containsExactlyInAnyOrderElementsOf(under("site3\""));
    assertThat(files.bytesRead).hasValue(bytes);
  }

  @Test
  void aReadGetsPastABadReplicaAndKeepsNoneOfItsBytes() {
    publishChanges(1);
    files.hasBadReplicas = true;

    // The second read fills the cache, and the third is served from it.
    for (int read = 0; read < 3; read++) {
      assertThat(readAll(999, "site3")).containsExactlyInAnyOrderElementsOf(under("site3\""));
    }
    assertThat(files.distrusted).isNotEmpty();
  }

  @Test
  void readersShareFilesWhileOthersEvictThem() {
    publishChanges(6);

    IntStream.range(0, 2_000)
        .parallel()
        .mapToObj(i -> "site" + i % 30)
        .forEach(site -> assertThat(readAll(99, site)).hasSameSizeAs(under(site + "\"")));

    assertThat(files.open).hasValueLessThanOrEqualTo(MOST_OPEN);
  }

  @Test
  void memoryGivesTheSamePageOrNone() {
    publishChanges(3);
    long head = publisher.store.head().number();
    var query =
        new RowQuery(TABLE, List.of("site3"), OptionalLong.of(head), Optional.empty(), 1000);
    assertThat(tables.rowsInMemory(query)).isEmpty();

    tables.rows(query);
    assertThat(tables.rowsInMemory(query)).isEmpty();
    Page page = tables.rows(query);
    assertThat(tables.rowsInMemory(query).orElseThrow().json()).isEqualTo(page.json());

    publishChanges(1);
    assertThat(tables.rowsInMemory(query)).as("it may have expired").isEmpty();
    assertThat(tables.rowsInMemory(query.at(page.version())).orElseThrow().json())
        .as("a server stays with it while it fetches the next")
        .isEqualTo(page.json());
  }

  @Test
  void aRecentVersionHasExpiredOnlyForAReaderThatMissesAFile() {
    publishChanges(2);
    var named = new RowQuery(TABLE, List.of("site3"), OptionalLong.of(2), Optional.empty(), 99);
    byte[] rows = tables.rows(named).json();
    publisher.fullRun(Visit.class, 2, Map.of(new Visit("a", 1, ""), 1L));
    publisher.store.clean(1);

    assertThat(tables.rows(named.at(2)).json()).isEqualTo(rows);
    assertThatThrownBy(() -> tables.rows(named))
        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    try (var cold = new TableReader(publisher.store)) {
      assertThatThrownBy(() -> cold.rows(named.at(2)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    }
  }

  @Test
  void onlyTheNewSegmentsOfAVersionAreFetchedAhead() {
    Set<String> opened = ConcurrentHashMap.newKeySet();
    try (var cached = new TableReader(publisher.store, cacheThatNotes(opened))) {
      publishChanges(1);
      cached.rows(query(Optional.empty(), 1, "site3"));
      List<String> before = filesOfHead();
      cached.prepare(publisher.store.head(), Share.ALL, Duration.ofHours(1));
      assertThat(opened).containsAll(before);
      publishChanges(1);

      opened.clear();
      cached.prepare(publisher.store.head(), Share.ALL, Duration.ofHours(1));
      assertThat(opened)
          .isNotEmpty()
          .hasSameElementsAs(filesOfHead().stream().filter(it -> !before.contains(it)).toList());
    }
  }

  @Test
  void aTableIsNotFetchedAheadOnlyBecauseItsChangesAreRead() {
    Set<String> opened = ConcurrentHashMap.newKeySet();
    try (var cached = new TableReader(publisher.store, cacheThatNotes(opened))) {
      publishChanges(2);
      cached.changes(TABLE, 1, 2);
      cached.prepare(publisher.store.head(), Share.ALL, Duration.ofHours(1));
      assertThat(opened).isEmpty();
    }
  }

  @Test
  void aTableIsNoLongerFetchedAheadOnceNobodyReadsIt() {
    Set<String> opened = ConcurrentHashMap.newKeySet();
    try (var cached = new TableReader(publisher.store, cacheThatNotes(opened))) {
      publishChanges(2);
      cached.rows(query(Optional.empty(), 1, "site3"));
      // Two versions in turn stand for a hundred.
      for (int turn = 0; turn < 100; turn++) {
        cached.prepare(publisher.store.version(1 + turn % 2), Share.ALL, Duration.ofHours(1));
      }
      publishChanges(1);

      opened.clear();
      cached.prepare(publisher.store.head(), Share.ALL, Duration.ofHours(1));
      assertThat(opened).isEmpty();

      cached.rows(query(Optional.empty(), 1, "site3"));
      opened.clear();
      cached.prepare(publisher.store.head(), Share.ALL, Duration.ofHours(1));
      assertThat(opened).containsAll(filesOfHead());
    }
  }

  private FileIO cacheThatNotes(Set<String> opened) {
    return new FileIO() {
      @Override
      public NewFile create(String path) {
        return files.create(path);
      }

      @Override
      public OpenFile open(String path) {
        opened.add(path);
        return files.open(path);
      }

      @Override
      public long cacheBytes() {
        return 1 << 30;
      }
    };
  }

  private List<String> filesOfHead() {
    return publisher.store.kept().table(publisher.store.head().number(), TABLE).all().stream()
        .map(Segment::file)
        .toList();
  }

  private void publishChanges(int versions) {
    for (int i = 0; i < versions; i++) {
      publisher.add(Visit.class, 2, Visit.change(model, random, 400));
    }
  }

  private List<String> under(String start) {
    return Visit.json(model).stream().filter(row -> row.startsWith(start, 9)).toList();
  }

  private List<String> readAll(int limit, String... key) {
    List<String> rows = new ArrayList<>();
    Optional<String> after = Optional.empty();
    do {
      Page page = tables.rows(query(after, limit, key));
      assertThat(rowsOf(page)).hasSize(page.rows()).hasSizeLessThanOrEqualTo(limit);
      rows.addAll(rowsOf(page));
      after = page.next();
    } while (after.isPresent());
    return rows;
  }

  private static RowQuery query(Optional<String> after, int limit, String... key) {
    return new RowQuery(TABLE, List.of(key), OptionalLong.empty(), after, limit);
  }

  private static List<String> rowsOf(Page page) {
    try {
      List<String> rows = new ArrayList<>();
      JSON.readTree(page.json()).get("rows").forEach(row -> rows.add(row.toString()));
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
