package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.zset.Segment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which kept versions keep their derived files. Versions 1, 8, 15 and so on are full runs. */
class FullVersionsTest extends OnAnyDisk {
  private final Disk disk = newDisk(1);
  private final Store store = Store.create(disk.connect(), 1);

  @BeforeEach
  void startTable() {
    Fixtures.runWithTable(store);
  }

  @Test
  void oldVersionsKeepOnlyTheirDeltas() {
    advance(store, "b", 6);

    store.clean(48);

    assertThat(disk.files().keySet())
        .filteredOn(file -> file.startsWith("state/"))
        .map(file -> file.replaceAll("state/|-\\w+", ""))
        .containsExactlyInAnyOrder(
            "2/delta",
            "3/delta",
            "4/delta",
            "5/delta",
            "6/delta",
            "6/compacted",
            "7/delta",
            "7/count");
    assertAllKeptAreReadable(store);
  }

  @Test
  void theVersionBeforeAFullRunIsAFullVersionUntilItExpires() {
    advance(store, "b", 10);

    store.clean(6);

    assertThat(LongStream.rangeClosed(6, 11).map(store.kept()::baseOf))
        .containsExactly(7L, 7L, 11L, 11L, 11L, 11L);
    assertAllKeptAreReadable(store);
    assertNoGarbage(store, disk);
    store.clean(4);
    assertNoGarbage(store, disk);
  }

  @Test
  void aPinKeepsTheFilesOfItsOwnVersionOnlyAndOnlyWhileItLasts() {
    advance(store, "b", 2);
    store.clean(48);
    Pin pin = store.kept().pin(2, Duration.ofHours(1));
    List<Segment> chosen = store.kept().table(2, WordTable.NAME).all();
    advance(store, "c", 4);

    store.clean(48);

    assertThat(disk.files())
        .containsKeys(chosen.stream().map(Segment::file).toArray(String[]::new));
    assertThat(store.kept().baseOf(4)).isEqualTo(7);
    assertNoGarbage(store, disk);
    pin.close();
    store.clean(48);
    assertThat(store.kept().baseOf(2)).isEqualTo(7);
    assertAllKeptAreReadable(store);
    assertNoGarbage(store, disk);
  }

  /** Version 0.1 does this when it publishes after a newer release. */
  @Test
  void aDeltaThatWasCopiedFromTheVersionBeforeDoesNotCount() {
    advance(store, "b", 1);
    VersionLog versions = StoreLogs.open(disk.connect()).versions();
    versions.append(Fixtures.after(versions.head(), List.of()), versions.saved(2).orElseThrow());
    advance(store, "c", 3);

    store.clean(48);

    assertThat(store.kept().baseOf(2)).isEqualTo(2);
    assertAllKeptAreReadable(store);
  }

  /** Version 0.1 refuses a field that it does not know. */
  @Test
  void theRetentionStateHasNewFieldsOnlyOnceAVersionHasLostFiles() {
    try (Pin unused = store.kept().pin(1, Duration.ofHours(1))) {
      store.clean(48);
      assertThat(retentionState()).doesNotContain("checkpoints", "freezes");
    }
    advance(store, "b", 1);
    store.clean(48);
    assertThat(retentionState()).contains("checkpoints");
  }

  /** A cleaner whose clock is far ahead ends the backup's pin, which may fail it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupHasEveryKeptVersionWheneverCleanUpReplacesFiles(boolean fastClock) {
    advance(store, "b", 2);
    store.clean(48);

    boolean struck = true;
    for (int step = 1; struck; step++) {
      Disk fork = disk.fork(step);
      Store writer = fastClock ? openLater(fork) : Store.open(fork.connect());
      FaultyStorage copier = fork.connect();
      Disk spare = newDisk(step);
      Backup backup =
          Store.open(copier).backupTo(spare.connect(), unchecked -> {}, Optional.empty());
      copier
          .faults()
          .pauseAt(
              step,
              () -> {
                advance(writer, "new", 3);
                writer.clean(48);
              });
      try {
        backup.copyPinned(backup.begin());
      } catch (DeltaForgeException e) {
        assertThat(fastClock && e.code() == ErrorCode.EXPIRED).as(e.getMessage()).isTrue();
        continue;
      }
      struck = writer.head().number() > 3;
      assertAllKeptAreReadable(Store.open(spare.connect()));
    }
  }

  private String retentionState() {
    return new String(
        SavedJson.write(StoreLogs.open(disk.connect()).retentionState().get()), UTF_8);
  }

  private static void assertAllKeptAreReadable(Store store) {
    for (long kept = store.kept().oldest(); kept <= store.head().number(); kept++) {
      assertThat(wordsOf(store, kept)).hasSize((int) store.version(kept).inputVersion());
    }
  }
}
