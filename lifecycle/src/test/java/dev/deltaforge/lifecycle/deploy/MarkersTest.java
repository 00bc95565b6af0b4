package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.lifecycle.BackupCheck;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.RepartitionedCopy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines whose bodies were not written, when their keys change before they are published. */
class MarkersTest {
  private static final String ROW = "record Row(long id, String v) {}";

  @TempDir Path folder;
  private ChangingStore site;

  /** No lease runs out by this clock. */
  private final Clock clock = Clock.fixed(Instant.now(), ZoneOffset.UTC);

  @BeforeEach
  void publishThreeRecords() {
    Store.create(new LocalStorage(folder.resolve("store")), 4).close();
    site = new ChangingStore(folder, Store.open(new LocalStorage(folder.resolve("store")), clock));
    site.deploy(ROW);
    site.submit(line(1, "a"), line(2, "a"), line(3, "a"));
    site.run();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void onlyTheChangedBodyIsWritten() {
    site.submit(line(1, "a").replace("{", "{'fetched':7,"), line(2, "b"), line(3, "a"));

    assertThat(lastPart().markers()).extracting("basis", "count").containsExactly(1L, 2);
    assertThat(lastPart().bodies().bytes()).isBetween(2000L, 2200L);
    assertThat(site.run().changedRecords()).isEqualTo(1);
    assertThat(site.table()).containsExactly(line(1, "a"), line(2, "b"), line(3, "a"));
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void aMarkerOfTheNewestVersionUndoesOnlyTheLinesBeforeIt(Mode mode) {
    site.submit(line(1, "b"), line(2, "a"), line(3, "a"));
    site.submit(line(1, "a"), line(2, "b"), line(3, "a"));
    assertThat(lastPart().markers()).extracting("basis", "count").containsExactly(1L, 2);

    assertThat(site.run(Jobs.current(site.store), mode).changedRecords()).isEqualTo(1);
    assertThat(site.table()).containsExactly(line(1, "a"), line(2, "b"), line(3, "a"));
  }

  @Test
  void aRepeatIsADuplicateWhicheverLinesWereMarkers() {
    Submission batch = Submission.fresh();
    site.submit(batch, line(1, "a"), line(2, "b"));
    site.run();

    assertThat(site.submit(batch, line(1, "a"), line(2, "b")).duplicate()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void aMarkerUndoesARivalsEditAndASnapshotsDelete(Mode mode) {
    site.submit(snapshot(), line(1, "b"), line(3, "a"));
    site.submit(line(1, "a"), line(2, "a"));

    assertThat(lastPart().markers().count()).isEqualTo(2);
    site.run(Jobs.current(site.store), mode);
    assertThat(site.table()).containsExactly(line(1, "a"), line(2, "a"), line(3, "a"));
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void soDoTheMarkersOfASnapshotThatGoesInSlices(Mode mode) {
    Submission slow = snapshot();
    var files =
        List.of(
            stage(slow, line(1, "a"), line(2, "c")),
            stage(slow, line(2, "a"), line(4, "c")),
            stage(slow, line(5, "c")));
    publishAndClean(line(1, "b"));
    site.ingest.accept(slow, files);
    assertThat(lastPart().markers().count()).isOne();

    Limits tiny = new Limits(9, 9, 500, 9, 16, Long.MAX_VALUE);
    try (Store sliced = Store.open(new LocalStorage(folder.resolve("store")), tiny);
        ThreadRunner runner = new ThreadRunner(sliced.storage(), 1)) {
      assertThat(Lifecycle.engine(sliced, runner).run(Jobs.current(sliced), mode).reason())
          .endsWith("slices");
    }
    assertThat(published()).containsExactly(line(1, "a"), line(2, "a"), line(4, "c"), line(5, "c"));
  }

  @Test
  void markersCountAsTheirRecordsWhenARunIsSized() {
    site.submit(snapshot(), line(3, "a"));
    site.submit(line(1, "a"));
    site.submit(line(2, "a"));

    Limits oneRecord = new Limits(9, 9, 3000, 9, 16, Long.MAX_VALUE);
    try (Store small = Store.open(new LocalStorage(folder.resolve("store")), oneRecord);
        ThreadRunner runner = new ThreadRunner(small.storage(), 1)) {
      assertThat(Lifecycle.engine(small, runner).run(Jobs.current(small), Mode.AUTO).version())
          .isEqualTo(4);
    }
    assertThat(published()).containsExactly(line(1, "a"), line(2, "a"), line(3, "a"));
  }

  @Test
  void anArchiveIsKeptAsItCameOnlyIfMuchOfItIsNew() {
    site.submit(snapshot(), line(1, "b"), line(2, "b"), line(3, "a"));
    assertThat(lastPart().original()).isNotNull();
    site.submit(snapshot(), line(1, "a"), line(2, "c"), line(3, "a"));
    assertThat(lastPart().original()).isNull();

    assertThat(published()).containsExactly(line(1, "a"), line(2, "c"), line(3, "a"));
  }

  @Test
  void aStagedFileAndThenItsBatchKeepTheBasisFromCleanUp() {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    publishAndClean(line(1, "b"));
    site.ingest.accept(slow, List.of(staged));
    site.store.clean(1);

    assertThat(site.store.kept().oldest()).isEqualTo(1);
    assertThat(published()).contains(line(1, "a"));
    site.store.clean(1);
    assertThat(site.store.kept().oldest()).isEqualTo(3);
  }

  @Test
  void aFileThatWasStagedWithoutItsBatchsIdEndsItsLeaseToo() {
    site.ingest.accept(Submission.fresh(), List.of(stage(Submission.fresh(), line(1, "a"))));
    publishAndClean(line(1, "b"));

    assertThat(site.store.kept().oldest()).isEqualTo(2);
  }

  @Test
  void afterItsLeaseAFileIsSentAgainOnlyIfOneOfItsRecordsIsGone() {
    Submission intact = Submission.fresh();
    Submission overtaken = Submission.fresh();
    var first = stage(intact, line(2, "a"));
    var second = stage(overtaken, line(1, "a"));
    publishAndClean(line(1, "b"));
    Clock later = Clock.offset(clock, Duration.ofSeconds(11));
    try (Store cleaner = Store.open(new LocalStorage(folder.resolve("store")), later)) {
      cleaner.clean(1);
    }
    assertThat(site.store.kept().oldest()).isEqualTo(2);

    site.submit(line(2, "b"));
    site.ingest.accept(intact, List.of(first));
    assertThatThrownBy(() -> site.ingest.accept(overtaken, List.of(second)))
        .isInstanceOf(SendAgainException.class)
        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    site.submit(overtaken, line(1, "a"));
    assertThat(published()).containsExactly(line(1, "a"), line(2, "a"), line(3, "a"));
  }

  @Test
  void markersMoveToTheOldestVersionIfTheNewestLacksTheirRecord() {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    site.store.bases().release(List.of(slow.id()));
    publishAndClean(line(2, "b"));
    site.submit(line(1, "b"));
    site.run();

    site.ingest.accept(slow, List.of(staged));

    assertThat(published()).containsExactly(line(1, "a"), line(2, "b"), line(3, "a"));
  }

  @Test
  void aBatchGetsInThoughAVersionIsPublishedEachTimeThatItsMarkersMove() {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    site.store.bases().release(List.of(slow.id()));
    publishAndClean(line(2, "b"));
    String index = staged.lines().parts().get(0).index().file();
    Storage busy =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (method.getName().equals("open") && index.equals(arguments[0])) {
                assertThat(site.store.head().number()).isLessThan(10);
                publishAndClean(line(2, "" + site.store.head().number()));
              }
              return method.getName().equals("close")
                  ? null
                  : method.invoke(site.store.storage(), arguments);
            });

    try (Store store = Store.open(busy, clock);
        Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.accept(slow, List.of(staged));
    }

    publishAndClean(line(2, "b"));
    assertThat(site.store.kept().oldest()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aQuickUploadWhoseBasisIsCleanedUpIsSentAgainOnlyIfItsRecordIsGone(int changed) {
    try (Ingest ingest = Jobs.ingest(site.store, 1)) {
      var cache = ingest.markings().newCache(1 << 20, range -> range.segmentsIn(site.store));
      var rival = Executors.newSingleThreadExecutor();
      // A thread that the lookup started would count as the job's.
      CompletableFuture.runAsync(() -> {}, rival).join();
      ingest
          .markings()
          .lookUpThrough(
              (version, input, probes) -> {
                var found = cache.find(version, input, probes);
                CompletableFuture.runAsync(() -> publishAndClean(line(changed, "b")), rival).join();
                rival.shutdown();
                return found;
              });
      var bytes = new ByteArrayInputStream(ChangingStore.bytesOf(line(1, "a")));
      Runnable upload =
          () -> ingest.submit(Submission.fresh(), "body", StreamCompression.UNSTATED, bytes);

      if (changed == 1) {
        assertThatThrownBy(upload::run).hasMessageContaining("Send its files again");
        assertThat(published()).containsExactly(line(1, "b"), line(2, "a"), line(3, "a"));
      } else {
        upload.run();
        assertThat(lastPart().markers().basis()).isGreaterThan(1);
        assertThat(published()).containsExactly(line(1, "a"), line(2, "b"), line(3, "a"));
      }
    }
  }

  @Test
  void anUploadEndsItsLeaseWithoutListingThoseOfAllOthers() {
    List<String> calls = new ArrayList<>();
    Storage watched =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              calls.add(method.getName());
              return method.getName().equals("close")
                  ? null
                  : method.invoke(site.store.storage(), arguments);
            });

    try (Store store = Store.open(watched, clock)) {
      var lease = store.bases().holderFor("slow");
      lease.keep(1);
      assertThat(folder.resolve("store/logs")).isDirectoryContaining("glob:**basis_*");
      calls.clear();
      lease.release();
    }

    assertThat(calls).doesNotContain("list");
    assertThat(folder.resolve("store/logs")).isDirectoryNotContaining("glob:**basis_*");
  }

  @Test
  void anUploadKeepsItsLeaseWhileItsLaterLinesAreNew() {
    var now = new AtomicReference<>(clock.instant().minusSeconds(15));
    InstantSource slowly = now::get;
    Submission batch = Submission.fresh();
    List<Ingest.StagedBatch> files = new ArrayList<>();
    try (Store store =
            Store.open(new LocalStorage(folder.resolve("store")), slowly.withZone(ZoneOffset.UTC));
        Ingest ingest = Jobs.ingest(store, 1)) {
      for (String line : List.of(line(1, "a"), line(4, "a"), line(5, "a"))) {
        files.add(stage(ingest, batch, line));
        now.set(now.get().plusSeconds(5));
      }
    }
    publishAndClean(line(1, "b"));

    site.ingest.accept(batch, files);

    assertThat(published()).contains(line(1, "a"));
  }

  @Test
  void aLineOfOneInputIsNotRecognizedInAnotherWhoseSchemaHasAnotherPast() {
    String other =
        "; job.output(\"others\", job.input(Input.of(\"other\", Other.class, \"id\")), \"id\")";
    String types = "record Row(long id, String v, %s) {} record Other(long id, String v, %s) {}";
    String both = "Optional<Long> x, Optional<Long> y";
    String withX = line(1, "a").replace("}", ",'x':5}");
    site.close();
    site = new ChangingStore(folder, Store.create(new LocalStorage(folder.resolve("two")), 4));
    site.deployUnchecked(types.formatted("Optional<Long> y", "Optional<Long> x"), other);
    site.submit(Submission.fresh().withInput("rows"), line(1, "a").replace("}", ",'y':5}"));
    site.submit(Submission.fresh().withInput("other"), withX);
    site.run();
    site.deployUnchecked(types.formatted(both, both), other);
    site.run();

    site.submit(Submission.fresh().withInput("other"), withX);
    site.submit(Submission.fresh().withInput("rows"), withX);

    assertThat(published()).containsExactly(withX.replace("}", ",'y':null}"));
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void pagesThatAreSentAgainMendAMarkerWhoseBodyIsDamaged(Mode mode) throws IOException {
    String[] pages = {line(1, "a"), line(2, "a"), line(3, "a")};
    Submission slow = Submission.fresh();
    var staged = stage(slow, pages);
    site.submit(line(1, "b"), line(2, "b"), line(3, "b"));
    site.run();
    site.ingest.accept(slow, List.of(staged));
    damageABodyOfTheFirstVersion();
    assertThatThrownBy(site::run)
        .isInstanceOf(DamagedFileException.class)
        .hasMessageFindingMatch("key [123]\\. To go on, send");

    site.submit(pages);
    site.run(Jobs.current(site.store), mode);

    assertThat(site.table()).containsExactly(pages);
  }

  @Test
  void aDamagedKeptBodyIsMendedByADeleteAFullRunAndItsPage() throws IOException {
    damageABodyOfTheFirstVersion();
    JobCode job = Jobs.current(site.store);
    assertThatThrownBy(() -> site.verify(job)).hasMessageContaining("damaged");

    site.submit("{'id':1,'deleted':true}", "{'id':2,'deleted':true}", "{'id':3,'deleted':true}");
    site.run(job, Mode.FULL);
    site.submit(line(1, "a"), line(2, "a"), line(3, "a"));

    assertThat(published()).containsExactly(line(1, "a"), line(2, "a"), line(3, "a"));
    assertThat(site.verify(job)).isTrue();
  }

  @Test
  void aMarkersRecordCanBeQuarantinedAndReleased() {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    publishAndClean(line(1, "b"));
    site.ingest.accept(slow, List.of(staged));
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1")));
    publishAndClean(line(2, "b"));
    site.submit(line(1, "a"));

    assertThat(lastPart().markers()).isNull();
    assertThat(published()).hasSize(2);
    site.quarantines().release(QuarantineRequest.of("rows", List.of("1")));
    assertThat(published()).contains(line(1, "a"));
  }

  @Test
  void aJobThatWasDeployedMeanwhileChecksAMarkersRecord() {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    site.deploy(ROW, "aaa");

    assertThatThrownBy(() -> site.ingest.accept(slow, List.of(staged)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_INPUT)
        .hasMessageContaining("forbidden");
  }

  @Test
  void aBuildWithAWiderSchemaTakesMarkersAndNewFields() {
    JobCode old = Jobs.current(site.store);
    JobCode wider = site.deploy("record Row(long id, String v, Optional<Long> n) {}");
    site.build(
        () -> {
          site.submit(line(1, "b"));
          site.submit(line(1, "a"), line(2, "a").replace("}", ",'n':5}"));
          assertThat(lastPart().markers().count()).isEqualTo(1);
          site.run(old, Mode.AUTO);
          site.submit(line(3, "b"));
          site.submit(line(3, "a"));
        });

    assertThat(published())
        .containsExactly(
            line(1, "a").replace("}", ",'n':null}"),
            line(2, "a").replace("}", ",'n':5}"),
            line(3, "a").replace("}", ",'n':null}"));
    assertThat(site.verify(wider)).isTrue();
  }

  @Test
  void aMarkerFromBeforeAnOrderHasTheValueOfItsRecord() {
    String row = "record Row(long id, String v, Optional<Long> at) {}";
    String kept = line(1, "a").replace("}", ",'at':5}");
    site.deploy(row);
    publishAndClean(kept);
    site.submit(line(1, "b"));
    site.submit(kept);
    assertThat(lastPart().markers()).isNotNull();
    site.changingOrdersAsEarlierReleases();
    site.cuttingOverAtOnce(true).deployOrdered(row, "at");
    site.submit("{'id':1,'v':'old','at':4}");

    assertThat(published()).contains(kept);
  }

  @Test
  void aBackupHasTheBasisOfItsPendingMarkers() throws IOException {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    publishAndClean(line(1, "b"));
    site.ingest.accept(slow, List.of(staged));
    site = site.moveToBackup();
    site.store.clean(1);

    assertThat(published()).contains(line(1, "a"));
  }

  @Test
  void aCopyWithOtherPartitionsAcceptsNoMarkerWhoseBasisItLacks() throws IOException {
    Submission slow = Submission.fresh();
    var staged = stage(slow, line(1, "a"));
    site.submit(line(1, "b"));
    site.run();
    Path copy = folder.resolve("copy");
    site.store.copyTo(
        new LocalStorage(copy), BackupCheck::run, new RepartitionedCopy(11, 1, Optional.empty()));

    try (Store moved = Store.open(new LocalStorage(copy));
        Ingest ingest = Jobs.ingest(moved, 1)) {
      assertThatThrownBy(() -> ingest.accept(slow, List.of(staged))).hasMessageContaining("again");
      assertThat(moved.acceptedAs(slow.id())).isEmpty();
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void slowUploadsAmongAllKindsOfBatchesGiveWhatWholeLinesWould(long seed) {
    checkRandomHistory(seed, /* leasesLapse= */ false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void slowUploadsAreExactInBoundedAndSlicedRunsAndWithoutLeases(long seed) {
    site.close();
    Limits small = new Limits(1000, 2, 1000, 1, 2, Long.MAX_VALUE);
    site = new ChangingStore(folder, Store.open(new LocalStorage(folder.resolve("store")), small));
    checkRandomHistory(seed, /* leasesLapse= */ true);
  }

  private void checkRandomHistory(long seed, boolean leasesLapse) {
    Random random = new Random(~seed * 31);
    Map<Integer, String> model =
        new TreeMap<>(Map.of(1, line(1, "a"), 2, line(2, "a"), 3, line(3, "a")));
    Map<Long, Map<Integer, String>> byBatch = new HashMap<>(Map.of(1L, Map.copyOf(model)));
    List<Runnable> underWay = new ArrayList<>();
    for (int step = 0; step < 120; step++) {
      int choice = random.nextInt(10);
      if (choice < 3 || (choice < 7 && underWay.isEmpty())) {
        Map<Integer, String> lines = new TreeMap<>();
        random
            .ints(4, 1, 6)
            .forEach(id -> lines.put(id, line(id, random.nextInt(3) == 0 ? "b" : "a")));
        Submission batch = random.nextInt(5) == 0 ? snapshot() : Submission.fresh();
        var staged = stage(batch, lines.values().toArray(String[]::new));
        if (leasesLapse && step % 4 != 0) {
          site.store.bases().release(List.of(batch.id()));
        }
        underWay.add(
            () -> {
              try {
                site.ingest.accept(batch, List.of(staged));
              } catch (SendAgainException e) {
                assertThat(leasesLapse).isTrue();
                site.submit(batch, lines.values().toArray(String[]::new));
              }
              model.keySet().removeIf(id -> batch.kind().isSnapshot());
              model.putAll(lines);
            });
      } else if (choice < 7) {
        underWay.remove(random.nextInt(underWay.size())).run();
      } else if (choice == 7) {
        long version =
            random.nextLong(
                Math.max(1, site.store.kept().oldest()), site.store.head().number() + 1);
        site.store.rollBack("undo" + step, version, true);
        model.clear();
        model.putAll(byBatch.get(site.store.version(version).inputVersion()));
      } else {
        site.store.clean(1);
        do {
          site.run(Jobs.current(site.store), step % 4 == 0 ? Mode.FULL : Mode.INCREMENTAL);
        } while (site.store.head().inputVersion() < site.store.accepted());
        assertThat(site.table()).containsExactlyElementsOf(model.values());
      }
      byBatch.put(site.store.accepted(), Map.copyOf(model));
    }
    assertThat(site.verify(Jobs.current(site.store))).isTrue();
  }

  private Ingest.StagedBatch stage(Submission batch, String... lines) {
    return stage(site.ingest, batch, lines);
  }

  private static Ingest.StagedBatch stage(Ingest ingest, Submission batch, String... lines) {
    var bytes = new ByteArrayInputStream(ChangingStore.bytesOf(lines));
    return ingest.stage(batch, "body", StreamCompression.UNSTATED, bytes, UploadWait.ALONE);
  }

  private void damageABodyOfTheFirstVersion() throws IOException {
    var blobs = site.store.state(1).blobFiles(SetNames.records("rows")).get(0);
    Path file = folder.resolve("store").resolve(blobs.file());
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) blobs.end() - 1] ^= 1;
    Files.write(file, bytes);
  }

  private void publishAndClean(String line) {
    site.submit(line);
    site.run();
    site.store.clean(1);
  }

  private List<String> published() {
    site.run();
    return site.table();
  }

  private Part lastPart() {
    long last = site.store.accepted();
    return site.store.batches(last - 1, last).get(0).parts().get(0);
  }

  private static Submission snapshot() {
    return Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT);
  }

  private static String line(int id, String letter) {
    return "{'id':%d,'v':'%s'}".formatted(id, letter.repeat(2000));
  }
}
