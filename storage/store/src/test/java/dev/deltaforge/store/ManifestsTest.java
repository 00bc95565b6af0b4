package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestsTest extends OnAnyDisk {
  private final Disk disk = newDisk(0);
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 64, 400})
  void anotherProcessReadsWhatWasCommittedAndCleanUpKeepsJustThat(int manifestItems) {
    Store store = create(manifestItems);
    Store rival = Store.open(disk.connect(), store.limits());
    for (int version = 1; version <= 60; version++) {
      Store writer = random.nextInt(4) == 0 ? rival : store;
      State wanted = commit(writer, random.nextInt(40), random.nextInt(8) == 0 ? 0.6 : 0.02);
      rival.clean(3);

      State read = Store.open(disk.connect()).state(version);
      assertThat(itemsOf(read)).isEqualTo(itemsOf(wanted));
      assertThat(read.sets()).isEqualTo(writer.state(version).sets());
      assertThat(manifestsOnDisk())
          .hasSameElementsAs(
              store.kept().history(3).stream()
                  .flatMap(kept -> store.state(kept.number()).manifests().stream())
                  .toList());
      assertThat(read.manifests()).hasSizeLessThan(10 + 4 * itemsOf(read).size() / manifestItems);
    }
    assertThat(manifestsOnDisk()).isNotEmpty();
  }

  @Test
  void aSmallCommitWritesLittleOfALargeState() {
    Store store = create(4096);
    commit(store, 50_000, 0);
    long whole = bytesOnDisk();
    for (int version = 0; version < 20; version++) {
      commit(store, 30, 0.0001);
    }
    assertThat((bytesOnDisk() - whole) / 20).isLessThan(whole / 30);
  }

  @Test
  void aDamagedManifestStopsReadsAndCleanUpUnlessABackupStandsIn() {
    Store store = create(1);
    Fixtures.advance(store, "word", 2);
    Disk spare = newDisk(1);
    store.copyTo(spare.connect());
    disk.flipBit(store.state(2).manifests().get(0), 20);
    Set<String> files = store.state(2).files();

    Store cold = Store.open(disk.connect());
    assertFails(ErrorCode.DAMAGED_FILE, () -> cold.state(2));
    assertFails(ErrorCode.DAMAGED_FILE, cold::checkLogs);
    assertFails(ErrorCode.DAMAGED_FILE, () -> cold.clean(1));
    assertFails(ErrorCode.DAMAGED_FILE, () -> store.copyTo(newDisk(2).connect()));
    assertThat(disk.files().keySet()).containsAll(files);
    Store mended = cold.withFilesFrom(Store.open(spare.connect()), List.of(), folder -> false);
    assertThat(mended.requiredFiles().files()).containsAll(files);
  }

  @Test
  void cleanUpGoesPastAnOlderVersionsDamagedManifest() {
    Store store = create(1);
    for (int version = 1; version <= 4; version++) {
      commit(store, 8, 1);
    }
    List<String> expiring = onlyOf(store, 1);
    List<String> own = onlyOf(store, 3);
    disk.flipBit(own.get(0), 20);
    Store cold = Store.open(disk.connect());

    assertThat(cold.clean(3).oldestKept()).isEqualTo(2);
    assertThat(manifestsOnDisk()).containsAll(own).doesNotContainAnyElementsOf(expiring);
    cold.clean(1);
    assertThat(manifestsOnDisk()).hasSameElementsAs(store.state(4).manifests());
  }

  private static List<String> onlyOf(Store store, long version) {
    List<String> own = new ArrayList<>(store.state(version).manifests());
    own.removeAll(store.state(version - 1).manifests());
    own.removeAll(store.state(version + 1).manifests());
    return own;
  }

  private Store create(int manifestItems) {
    Store.create(disk.connect(), 1).close();
    return Store.open(
        disk.connect(), new Limits(1000, 1000, 1 << 30, 1000, manifestItems, Long.MAX_VALUE));
  }

  /** Adds so many items, and removes or changes a share of the old ones. No file of them exists. */
  private State commit(Store store, int added, double changed) {
    Version head = store.head();
    State before = store.state(head.number());
    Map<String, List<Segment>> sets = new HashMap<>();
    before.sets().forEach((set, old) -> sets.put(set, new ArrayList<>(old)));
    sets.values().forEach(list -> list.removeIf(any -> random.nextDouble() < changed));
    Map<String, byte[]> notes = new HashMap<>(before.notes());
    notes.values().removeIf(any -> random.nextDouble() < changed);
    notes.put("note" + random.nextInt(20), new byte[] {(byte) random.nextInt(3)});
    List<BlobFile> blobs = new ArrayList<>(before.blobFiles("set0"));
    blobs.removeIf(any -> random.nextDouble() < changed);
    var one = new BlobFile.BlobUsage(1, 1, 1, 1);
    blobs.replaceAll(file -> random.nextDouble() < changed ? file.without(one) : file);
    try (Draft draft = store.draft(head)) {
      String file = draft.inputFolder() + "/file";
      for (int i = 0; i < added; i++) {
        Digest digest = new Digest(1, random.nextLong());
        sets.computeIfAbsent("set" + random.nextInt(5), none -> new ArrayList<>())
            .add(new Segment(file, random.nextInt(), i, 1, 0, 0, 1, 1, digest));
        if (i % 4 == 0) {
          blobs.add(new BlobFile(random.nextLong(), file, 0, 0, 1, 1, one, null));
        }
      }
      State state = new State(sets, Map.of("set0", blobs), notes);
      draft.commit(Fixtures.after(head, List.of()), state, List.of());
      return state;
    }
  }

  private static List<String> itemsOf(State state) {
    List<String> items = new ArrayList<>();
    state.sets().forEach((set, list) -> list.forEach(segment -> items.add(set + segment)));
    state.blobs().forEach((set, list) -> list.forEach(file -> items.add(set + file)));
    state.notes().forEach((name, note) -> items.add(name + Arrays.toString(note)));
    return items.stream().sorted().toList();
  }

  private List<String> manifestsOnDisk() {
    return disk.files().keySet().stream().filter(file -> file.endsWith(".manifest")).toList();
  }

  private long bytesOnDisk() {
    Storage storage = disk.connect();
    return disk.files().keySet().stream().mapToLong(it -> storage.size(it).orElseThrow()).sum();
  }
}
