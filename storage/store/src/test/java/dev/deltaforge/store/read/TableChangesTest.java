package dev.deltaforge.store.read;

import static dev.deltaforge.store.read.Publisher.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.WatchedFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableChangesTest {
  private static final int MOST_OPEN = 8;

  private final Map<Visit, Long> model = new HashMap<>();
  private final Random random = new Random(2);
  private Publisher publisher;
  private WatchedFiles files;
  private TableReader tables;

  record Site(String site) {}

  @BeforeEach
  void open(@TempDir Path folder) {
    publisher = new Publisher(folder, 2_000, 40);
    files = new WatchedFiles(publisher.store.storage());
    tables = new TableReader(publisher.store, files, MOST_OPEN, Long.MAX_VALUE);
  }

  @AfterEach
  void close() {
    tables.close();
    publisher.close();
  }

  @Test
  void turnAnyVersionIntoAnyOtherAcrossAFullRun() throws IOException {
    List<List<String>> versions = new ArrayList<>(List.of(List.of()));
    for (int version = 1; version <= 5; version++) {
      Map<Visit, Long> change = Visit.change(model, random, 150);
      model.values().removeIf(weight -> weight == 0);
      if (version == 3) {
        publisher.fullRun(Visit.class, 2, model);
      } else {
        publisher.add(Visit.class, 2, change);
      }
      versions.add(Visit.json(model));
    }

    for (int from = 0; from <= 5; from++) {
      for (int to = from == 0 ? 1 : 0; to <= 5; to++) {
        assertThat(apply(changes(from, to), versions.get(from)))
            .as("from %d to %d", from, to)
            .containsExactlyInAnyOrderElementsOf(versions.get(to));
      }
    }
    assertThat(files.mostOpen).hasValueLessThanOrEqualTo(MOST_OPEN + 1);
  }

  @Test
  void removeAllRowsFirstIfTheTableHasNoKey() throws IOException {
    publisher.add(Visit.class, 0, Visit.change(model, random, 300));
    List<String> before = Visit.json(model);
    publisher.add(Visit.class, 0, Visit.change(model, random, 300));

    assertThat(apply(changes(1, 2), before)).containsExactlyInAnyOrderElementsOf(Visit.json(model));
    assertThat(apply(changes(2, 1), Visit.json(model))).containsExactlyInAnyOrderElementsOf(before);
    assertThat(changes(1, 2).stream().map(line -> line.startsWith("{\"op\":\"+\"")))
        .contains(false, true)
        .isSorted();
  }

  @Test
  void removeAllRowsFirstIfTheKeyHoldsADecimal() throws IOException {
    record Price(BigDecimal size) {}
    publisher.add(
        Price.class,
        1,
        Map.of(new Price(new BigDecimal("3.50")), 1L, new Price(new BigDecimal("4.50")), 1L));
    publisher.fullRun(
        Price.class,
        1,
        Map.of(new Price(new BigDecimal("3.5")), 1L, new Price(new BigDecimal("4.5")), 1L));

    for (List<String> lines : List.of(changes(1, 2), changes(2, 1))) {
      assertThat(lines.stream().map(line -> line.startsWith("{\"op\":\"+\"")))
          .containsExactly(false, false, true, true);
    }
  }

  @Test
  void removeAllRowsFirstIfTheKeyChanges() throws IOException {
    publisher.add(Visit.class, 1, Map.of(new Visit("a", 2, ""), 1L, new Visit("b", 2, ""), 1L));
    publisher.fullRun(Visit.class, 2, Map.of(new Visit("a", 1, ""), 1L, new Visit("b", 3, ""), 1L));

    for (List<String> lines : List.of(changes(1, 2), changes(2, 1))) {
      assertThat(lines.stream().map(line -> line.startsWith("{\"op\":\"+\"")))
          .containsExactly(false, false, true, true);
    }
  }

  @Test
  void readOnlyTheSegmentsThatDiffer() throws IOException {
    publisher.add(Visit.class, 2, Visit.change(model, random, 500));
    publisher.add(Visit.class, 2, Map.of(new Visit("new", 1, "a"), 1L));

    assertThat(changes(1, 2))
        .containsExactly("{\"op\":\"+\",\"row\":{\"site\":\"new\",\"day\":1,\"note\":\"a\"}}");
    assertThat(files.opened).hasSize(1);
  }

  @Test
  void replaceEveryRowWhenTheFieldsChange() throws IOException {
    publisher.add(Visit.class, 2, Map.of(new Visit("a", 1, ""), 1L));
    publisher.fullRun(Site.class, 1, Map.of(new Site("a"), 1L));

    assertThat(changes(1, 2))
        .containsExactly(
            "{\"op\":\"-\",\"row\":{\"site\":\"a\",\"day\":1,\"note\":\"\"}}",
            "{\"op\":\"+\",\"row\":{\"site\":\"a\"}}");
  }

  @Test
  void fromTheEmptyVersionAreAllRowsHoweverLongAgoItWas() throws IOException {
    publisher.add(Visit.class, 2, Visit.change(model, random, 50));
    publisher.add(Visit.class, 2, Visit.change(model, random, 50));
    List<String> all = changes(0, 2);

    publisher.store.clean(1);

    assertThat(changes(0, 2)).isNotEmpty().isEqualTo(all);
  }

  @Test
  void failAsExpiredWhenCleanUpOvertakesThem() {
    publisher.add(Visit.class, 2, Visit.change(model, random, 500));
    publisher.fullRun(Visit.class, 2, Map.of(new Visit("a", 1, ""), 1L));
    files.beforeOpen =
        () -> {
          if (files.opened.size() == 5) {
            publisher.store.clean(1);
          }
        };

    assertThatThrownBy(() -> changes(1, 2)).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    assertThat(files.opened).hasSizeGreaterThanOrEqualTo(5);
  }

  private List<String> changes(long from, long to) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    tables.changes(TABLE, from, to).writeTo(out, List.of());
    return out.toString(StandardCharsets.UTF_8).lines().toList();
  }

  /** Also checks that no line undoes another, and that under a key none goes after one came. */
  private static List<String> apply(List<String> lines, List<String> before) {
    List<String> rows = new ArrayList<>(before);
    Set<String> gone = new HashSet<>();
    Set<String> keysThatCame = new HashSet<>();
    for (String line : lines) {
      String row = line.substring(line.indexOf("{", 1), line.length() - 1);
      String key = row.substring(0, row.indexOf("note"));
      if (line.startsWith("{\"op\":\"+\"")) {
        assertThat(gone).doesNotContain(row);
        keysThatCame.add(key);
        rows.add(row);
      } else {
        assertThat(keysThatCame).doesNotContain(key);
        assertThat(rows.remove(row)).isTrue();
        gone.add(row);
      }
    }
    return rows;
  }
}
