package dev.deltaforge.store.read;

import static dev.deltaforge.store.read.Publisher.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.WatchedFiles;
import dev.deltaforge.store.metadata.FullVersions;
import dev.deltaforge.store.read.TableReader.Page;
import dev.deltaforge.store.read.TableReader.RowQuery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads versions whose own files are gone, and versions that lose them during the read. */
class OldVersionsTest {
  private final Map<Visit, Long> model = new HashMap<>();
  private final List<List<String>> rowsOf = new ArrayList<>(List.of(List.of()));
  private final Random random = new Random(3);
  private Publisher publisher;
  private WatchedFiles files;
  private TableReader tables;

  @BeforeEach
  void open(@TempDir Path folder) {
    publisher = new Publisher(folder, 6, 2);
    files = new WatchedFiles(publisher.store.storage());
    tables = new TableReader(publisher.store, files, 1, Long.MAX_VALUE);
  }

  @AfterEach
  void close() {
    tables.close();
    publisher.close();
  }

  @Test
  void theChangesOfALongLagOpenABoundedNumberOfFiles() throws IOException {
    int versions = 6 * FullVersions.MOST_DELTAS;
    publish(versions, 3);
    publisher.store.clean(1000);
    files.opened.clear();

    // The writer audits the changes against both digests.
    assertThat(changes(1, versions)).isNotEmpty();
    assertThat(Set.copyOf(files.opened)).hasSizeLessThan(3 * FullVersions.MOST_DELTAS);
  }

  @Test
  void pagesAreExactThoughEachIsReadFromOtherFiles() throws IOException {
    publish(4, 30);
    List<String> rows = new ArrayList<>();

    Optional<String> after = Optional.empty();
    do {
      Page page = tables.rows(new RowQuery(TABLE, List.of(), OptionalLong.of(2), after, 7));
      rows.addAll(rowsIn(page));
      after = page.next();
      publish(1, 30);
      publisher.store.clean(1000);
    } while (after.isPresent());

    assertThat(rows).containsExactlyInAnyOrderElementsOf(rowsOf.get(2)).hasSizeGreaterThan(21);
  }

  /** With one file open at a time, a reader opens files all the way through a partition. */
  @Test
  void changesGoOnWhereTheyWereWheneverTheirFilesAreReplaced() throws IOException {
    publish(1, 3000);
    publisher.fullRun(Visit.class, 2, model);
    rowsOf.add(rowsOf.get(1));
    publish(1, 3000);
    List<String> expected = changes(1, 3);
    int[] opens = {0};
    files.beforeOpen = () -> opens[0]++;
    changes(1, 3);

    int all = opens[0];
    for (int open = 1; open <= all; open += 1 + all / 12) {
      int[] left = {open};
      files.beforeOpen =
          () -> {
            if (--left[0] == 0) {
              publish(1, 5);
              publisher.store.clean(1000);
            }
          };
      assertThat(changes(1, 3)).as("at open %d", open).isEqualTo(expected);
      assertThat(left[0]).isNotPositive();
    }
  }

  @Test
  void theChangesOfOneRunAreReadFromItsDeltaAloneThoughItCompacted() throws IOException {
    publish(4, 30);
    publisher.store.clean(1000);

    assertThat(changes(2, 3)).isNotEmpty();

    assertThat(files.opened).allMatch(file -> file.startsWith("state/3-"));
  }

  @Test
  void noReadSubtractsMoreThanSoManyDeltas() throws IOException {
    int versions = FullVersions.MOST_DELTAS + 6;
    publish(versions - 3, 3);
    publisher.store.clean(1000);
    publish(3, 3);
    publisher.store.clean(1000);

    for (int version = 1; version <= versions; version++) {
      assertThat(publisher.store.kept().baseOf(version)).isIn(65L, (long) versions);
      assertThat(rowsIn(whole(version))).containsExactlyInAnyOrderElementsOf(rowsOf.get(version));
    }
    assertThat(publisher.store.kept().baseOf(1)).isEqualTo(65);
  }

  @Test
  void aVersionThatOnlyItsAgeKeepsHasNoCopyOfTheState() throws IOException {
    int versions = 3 * FullVersions.MOST_DELTAS;
    publish(versions - 3, 3);
    publisher.store.clean(1000);
    publish(3, 3);
    assertThat(publisher.store.kept().baseOf(1)).isEqualTo(65);

    publisher.store.clean(RetentionOptions.of(new Retention(48, Duration.ofDays(1))));

    for (int version = 1; version <= versions; version += 8) {
      assertThat(publisher.store.kept().baseOf(version)).isEqualTo(versions);
      assertThat(rowsIn(whole(version))).containsExactlyInAnyOrderElementsOf(rowsOf.get(version));
    }
  }

  @Test
  void aLostDeltaIsDamageAndNotAReasonToTryForEver() {
    publish(4, 30);
    publisher.store.clean(1000);
    String delta = publisher.store.kept().table(1, TABLE).subtracted().get(0).file();
    publisher.store.storage().delete(List.of(delta));

    assertThatThrownBy(() -> whole(1)).hasFieldOrPropertyWithValue("code", ErrorCode.DAMAGED_FILE);
    assertThatThrownBy(() -> changes(1, 4)).hasMessageContaining(delta);
  }

  /** HDFS is like this while its NameNode cannot write its journal. */
  @Test
  void aNamedVersionIsReadWhileTheStorageCanConfirmNothing() throws IOException {
    publish(4, 30);
    publisher.store.clean(1000);
    AtomicBoolean confirms = new AtomicBoolean(true);
    try (Store store = Store.open(confirmingIf(confirms, publisher.store.storage()));
        TableReader cutOff = new TableReader(store)) {
      store.kept().history(1);
      confirms.set(false);

      for (int version = 1; version <= 4; version++) {
        assertThat(rowsIn(cutOff.rows(allOf(version))))
            .containsExactlyInAnyOrderElementsOf(rowsOf.get(version));
      }
      assertThatThrownBy(store::head).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
  }

  private static Storage confirmingIf(AtomicBoolean confirms, Storage storage) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("confirm") && !confirms.get()) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No barrier can be passed.");
          }
          return method.invoke(storage, arguments);
        };
    return Intercepted.storage(handler);
  }

  /** Each version compacts all that came before it. */
  private void publish(int versions, int changes) {
    for (int i = 0; i < versions; i++) {
      publisher.compactAndAdd(Map.copyOf(model), Visit.change(model, random, changes));
      model.values().removeIf(weight -> weight == 0);
      rowsOf.add(Visit.json(model));
    }
  }

  private Page whole(long version) {
    return tables.rows(allOf(version));
  }

  private static RowQuery allOf(long version) {
    return new RowQuery(TABLE, List.of(), OptionalLong.of(version), Optional.empty(), 10_000);
  }

  private static List<String> rowsIn(Page page) throws IOException {
    List<String> rows = new ArrayList<>();
    new ObjectMapper().readTree(page.json()).get("rows").forEach(row -> rows.add(row.toString()));
    return rows;
  }

  private List<String> changes(long from, long to) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    tables.changes(TABLE, from, to).writeTo(out, List.of());
    return out.toString(StandardCharsets.UTF_8).lines().toList();
  }
}
