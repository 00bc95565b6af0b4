package dev.deltaforge.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PacksTest {
  private final Disk disk = new Disk(1);
  private final Store store = Store.create(disk.connect(), 4);
  private final Map<String, UploadContext> outlooks = new ConcurrentHashMap<>();
  private final Map<String, Batch> batches = new ConcurrentHashMap<>();

  /** Writes "a" alone. Meanwhile "b", "c" and "d" gather, and so share the next pack. */
  @BeforeEach
  void writeTwoPacks() throws InterruptedException {
    var release = new CompletableFuture<Void>();
    Storage slow =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              release.join();
              return method.invoke(store.storage(), arguments);
            });
    var packs = new PackWriter(slow, Duration.ofDays(1), never -> {});
    List<Thread> writers = new ArrayList<>();
    for (String id : List.of("a", "b", "c", "d")) {
      outlooks.put(id, store.outlook(id));
      var file = new UploadFile(store.storage(), packs, outlooks.get(id).upload());
      Segment word = Fixtures.write(file.files(), file.path(), id);
      Thread writer =
          startUntilItWaits(
              () ->
                  batches.put(
                      id,
                      Fixtures.batch(
                          id,
                          file.pack(List.of(new Part(word, word, 1, null, null, null))).get(0))));
      writers.add(writer);
    }
    release.complete(null);
    for (Thread writer : writers) {
      writer.join();
    }
  }

  @Test
  void aPackWaitsForTheUploadsThatAreBeingParsed() throws InterruptedException {
    var packs = new PackWriter(store.storage(), Duration.ofDays(1), never -> {});
    List<UploadFile> files =
        Stream.of("first", "second", "refused")
            .map(id -> new UploadFile(store.storage(), packs, store.outlook(id).upload()))
            .toList();
    files.forEach(file -> file.expect(1));

    List<Thread> writers = new ArrayList<>();
    for (UploadFile file : files.subList(0, 2)) {
      Segment word = Fixtures.write(file.files(), file.path(), "word");
      writers.add(
          startUntilItWaits(() -> file.pack(List.of(new Part(word, word, 1, null, null, null)))));
    }
    files.get(2).stopExpecting();
    for (Thread writer : writers) {
      writer.join();
    }

    assertThat(members(store)).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, true", "1, 1, false", "0, 2, false"})
  void thePackThatWasOpenedAheadIsUsedOnlyByAllItsMembers(int written, int refused, boolean isUsed)
      throws InterruptedException {
    List<String> opened = new CopyOnWriteArrayList<>();
    Storage watched =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (method.getName().equals("createAhead")) {
                opened.add((String) arguments[0]);
              }
              return method.invoke(store.storage(), arguments);
            });
    List<Runnable> guesses = new ArrayList<>();
    var packs = new PackWriter(watched, Duration.ofDays(1), guesses::add);
    List<UploadFile> files =
        Stream.of("first", "second")
            .map(id -> new UploadFile(store.storage(), packs, store.outlook(id).upload()))
            .toList();
    files.forEach(file -> file.expect(1));
    guesses.forEach(Runnable::run);

    List<String> named = new CopyOnWriteArrayList<>();
    List<Thread> writers = new ArrayList<>();
    for (UploadFile file : files.subList(0, written)) {
      Segment word = Fixtures.write(file.files(), file.path(), "word");
      List<Part> parts = List.of(new Part(word, word, 1, null, null, null));
      writers.add(startUntilItWaits(() -> named.add(file.pack(parts).get(0).index().file())));
    }
    files.subList(written, written + refused).forEach(UploadFile::stopExpecting);
    for (Thread writer : writers) {
      writer.join();
    }

    assertThat(opened).hasSize(1);
    assertThat(named)
        .hasSize(written)
        .allMatch(pack -> PackName.of(pack).orElseThrow().members() == written)
        .allMatch(pack -> pack.equals(opened.get(0)) == isUsed);
  }

  @Test
  void aPackGoesOnceItsLastMemberIsPublished() {
    assertThat(members(store)).containsExactly(1, 3);
    List.of("a", "b", "c").forEach(this::accept);
    runAndClean(store);
    assertThat(members(store)).as("one is yet to be accepted").containsExactly(3);
    accept("d");
    store.clean(1);
    assertThat(members(store)).as("one is pending").containsExactly(3);

    assertThat(runAndClean(store)).containsExactly("a", "b", "c", "d");
    assertThat(members(store)).isEmpty();
  }

  @Test
  void aMemberThatIsOfferedTwiceCountsOnce() {
    List.of("b", "c", "c").forEach(this::accept);
    runAndClean(store);

    accept("d");

    assertThat(runAndClean(store)).containsExactly("b", "c", "d");
  }

  @Test
  void theFenceEndsAnAbandonedMemberAndSparesAPendingOne() {
    accept("b");

    Fixtures.openLater(disk).clean(1);

    assertThat(members(store)).containsExactly(3);
    assertThat(runAndClean(Fixtures.openLater(disk))).containsExactly("b");
    assertThat(members(store)).isEmpty();
    assertThatThrownBy(() -> accept("d")).hasMessageContaining("given up");
  }

  @Test
  void aBackupHasItsPendingMembers() {
    accept("b");
    Disk other = new Disk(2);
    store.copyTo(other.connect());
    Store restored = Store.open(other.connect());
    List.of("a", "c", "d").forEach(this::accept);
    assertThat(runAndClean(restored)).containsExactly("b");
  }

  private static Thread startUntilItWaits(Runnable work) throws InterruptedException {
    Thread thread = new Thread(work);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return thread;
  }

  private void accept(String id) {
    var unused =
        BatchAttempt.make(
            outlooks.get(id),
            id,
            Set::of,
            store::refuse,
            attempt -> store.upload(attempt).accept(batches.get(id)));
  }

  private static List<String> runAndClean(Store store) {
    long version = Fixtures.run(store).number();
    store.clean(1);
    return Fixtures.wordsOf(store, version);
  }

  private static List<Integer> members(Store store) {
    return store.storage().list(Folders.UPLOADS).stream()
        .map(name -> PackName.of(Folders.UPLOADS + "/" + name).orElseThrow().members())
        .sorted()
        .toList();
  }
}
