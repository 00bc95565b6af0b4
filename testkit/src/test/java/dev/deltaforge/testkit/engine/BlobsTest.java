package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.compaction.Compactor;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.lifecycle.BackupCheck;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.quarantine.KeptRecords;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.lifecycle.rollback.RollbackGuard;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Pin;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobFile.BlobUsage;
import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.Pages.Page;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large records, whose bodies are in blob files. */
class BlobsTest {
  private static final String SET = SetNames.records("pages");
  private static final int PAGES = 200;

  @TempDir Path folder;
  private Store store;
  private JobDriver driver;
  private final AtomicLong mapped = new AtomicLong();
  private Thresholds.Blobs sizes = Thresholds.Blobs.DEFAULT;
  private Thresholds.Compaction compaction = Thresholds.Compaction.DEFAULT;
  private String boilerplate = "";
  private boolean areRunsLarge;
  private final AtomicLong shuffledBytes = new AtomicLong();
  private volatile UnaryOperator<Object> tampering = part -> part;

  @BeforeEach
  void start() {
    store = Drivers.newStore(folder, 8);
    driver = new JobDriver(new Pages(mapped), store, runner());
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void aChangeOfNoConsequenceIsMappedAndWrittenOnceAndDoesNotReadTheOldBody() throws IOException {
    RunReport build = publish(0, PAGES, 1, 0);
    overwriteBodies();
    mapped.set(0);
    submit(0, PAGES, 2, 0);

    RunReport restyled = driver.run(Mode.INCREMENTAL);

    assertThat(mapped).hasValue(PAGES);
    assertThat(restyled.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(restyled.bytesWritten()).isLessThan(build.bytesWritten() * 11 / 10);
    assertThat(BlobFile.bytesOf(blobs())).isEqualTo(BlobFile.usageOf(blobs()).bytes());
    assertExact();
  }

  @Test
  void aDamagedBodyStopsARunThatNeedsItAndIsFoundByVerify() throws IOException {
    publish(0, PAGES, 1, 0);
    overwriteBodies();
    String file = blobs().get(0).file();

    assertThatThrownBy(() -> driver.engine().verify(driver.job(), 1)).hasMessageContaining(file);
    assertThatThrownBy(() -> publish(0, 1, 1, 1))
        .hasMessageContaining(file)
        .hasMessageContaining("fails its checksum");
    assertThat(store.head().number()).isEqualTo(1);
  }

  @ParameterizedTest(name = "found by {0}")
  @ValueSource(strings = {"verify", "run", "export", "get", "backup"})
  void recordsThatAreSentAgainReplaceTheirDamagedBodies(String finder) throws IOException {
    publish(0, PAGES, 1, 0);
    overwriteBodies();
    publish(PAGES, PAGES + 10, 1, 0);
    Path out = folder.resolve("out");
    assertThatThrownBy(
            () -> {
              switch (finder) {
                case "verify" -> driver.engine().verify(driver.job(), 2);
                case "run" -> driver.run(Mode.FULL);
                case "get" ->
                    new KeptRecords(
                            store,
                            state(),
                            driver.job(),
                            driver.job().graph().inputs().iterator().next())
                        .current(List.of("0"));
                case "export" ->
                    new Exporter(store, runner(), driver.job())
                        .exportInputs(2, List.of("pages"), out.toString());
                default -> store.copyTo(new LocalStorage(out), BackupCheck::run);
              }
            })
        .hasMessageContaining("is damaged");

    submit(0, PAGES + 10, 1, 0);

    assertThat(driver.run(Mode.INCREMENTAL).changedRecords()).isEqualTo(PAGES);
    assertExact();
  }

  @Test
  void repeatsBecomeMarkersAgainOnceTheNewestVersionIsVerified() throws IOException {
    publish(0, 2, 1, 0);
    damageAndFind();
    publish(0, 1, 1, 0);
    assertThatThrownBy(this::assertExact).hasMessageContaining("key 1 ");
    publish(1, 2, 1, 0);
    assertExact();

    submit(0, 2, 1, 0);

    assertThat(store.batches(3, 4).get(0).parts().get(0).wholeLines()).isZero();
  }

  @Test
  void aRecordWithTooManyRowsToHoldIsRepairedToo() throws IOException {
    List<Change> hub = List.of(Change.upsert(new Page(1, 0, 600_000, markup(1, 1))));
    driver.submit("pages", hub);
    driver.run();
    damageAndFind();
    driver.submit("pages", hub);
    mapped.set(0);

    driver.run(Mode.INCREMENTAL);

    assertThat(mapped).as("the record is also mapped to retract its rows").hasValue(2);
    assertThat(driver.engine().verify(driver.job(), 2).ok()).isTrue();
  }

  @Test
  void soIsAQuarantinedRecord() throws IOException {
    publish(0, 1, 1, 0);
    Quarantines quarantines = new Quarantines(store, driver.job());
    quarantines.quarantine(QuarantineRequest.of("pages", List.of("0")));
    driver.run();
    overwriteBodies();
    assertThat(driver.engine().verify(driver.job(), 2).ok()).isFalse();

    publish(0, 1, 1, 0);

    assertThat(blobs()).isEmpty();
    assertThat(new String(quarantines.record(Optional.empty(), List.of("0")), UTF_8))
        .contains(markup(0, 1));
  }

  @Test
  void soAreRecordsWhoseDictionaryIsLost() throws IOException {
    useDictionaries();
    publish(0, PAGES, 1, 0);
    Files.delete(dictionary());
    assertThatThrownBy(() -> driver.run(Mode.FULL)).hasMessageContaining(".dict");

    submit(0, PAGES / 2, 1, 0);
    driver.run(Mode.INCREMENTAL);
    publish(0, PAGES, 1, 0);

    assertExact();
  }

  @Test
  void soAreRecordsWhoseDamageOnlyTheSampledCheckHasMet() throws IOException {
    publish(0, 1, 1, 0);
    overwriteBodies();
    publish(1, 2, 1, 0);

    publish(0, 1, 1, 0);

    assertExact();
  }

  @ParameterizedTest(name = "deleted: {0}")
  @ValueSource(booleans = {true, false})
  void aRunThatCannotRetractADamagedRecordTurnsFull(boolean isDeleted) throws IOException {
    publish(0, 1, 1, 0);
    overwriteBodies();
    submit(0, 2, 1, 1);
    if (isDeleted) {
      driver.submit("pages", Pages.range(0, 1, Change::delete));
    }

    assertThat(driver.run(Mode.INCREMENTAL).mode()).isEqualTo(Mode.FULL);
    assertExact();
  }

  @ParameterizedTest(name = "edited: {0}")
  @ValueSource(booleans = {true, false})
  void aRunLetsNoRecordRestOnABodyThatOnlyItsCacheHas(boolean isEdited) throws IOException {
    boilerplate = markup(-1, 0) + markup(-2, 0);
    publish(0, 1, 1, 0);
    DiskCache cache = new DiskCache(Optional.of(folder.resolve("cache")), 64 << 20);
    try (Runner cached = new ThreadRunner(cache.wrap(store.storage(), store.id()), 1)) {
      Lifecycle.engine(store, cached).run(driver.job(), Mode.FULL);
      damageAndFind();
      submit(0, 1, 1, isEdited ? 1 : 0);

      Lifecycle.engine(store, cached).run(driver.job(), Mode.FULL);
    }

    assertExact();
  }

  private void damageAndFind() throws IOException {
    overwriteBodies();
    assertThatThrownBy(() -> driver.run(Mode.FULL)).hasMessageContaining("fails its checksum");
  }

  @Test
  void theErrorForADamagedBodyNamesItsKeyAndNothingOfTheBody() throws IOException {
    publish(77, 78, 1, 0);
    overwriteBodies();
    Exporter exporter = new Exporter(store, runner(), driver.job());
    String out = folder.resolve("out").toString();

    for (ThrowingCallable read :
        List.<ThrowingCallable>of(
            () -> driver.engine().verify(driver.job(), 1),
            () ->
                new Compactor(
                        runner(), driver.job(), store.partitions(), ProgressTracker.unwatched())
                    .check(state()),
            () -> exporter.exportInputs(1, List.of("pages"), out),
            () -> driver.run(Mode.FULL))) {
      assertThatThrownBy(read)
          .hasMessageContaining("the record with key 77 of input 'pages'")
          .hasMessageNotContaining(markup(77, 1).substring(0, 8));
    }
  }

  @Test
  void theCompactionAndTheCheckOfBlobFilesShowAsProgress() {
    publish(0, PAGES, 1, 0);
    publish(0, PAGES * 9 / 10, 2, 1);
    submit(0, 1, 3, 1);
    List<String> stages = new CopyOnWriteArrayList<>();

    driver.engine().run(driver::job, Mode.INCREMENTAL, status -> stages.add(status.name()));
    driver.engine().verify(driver.job(), 3, status -> stages.add(status.name()));

    assertThat(stages)
        .containsSubsequence("compact blob files", "check the saved files", "check the blob files");
  }

  @ParameterizedTest(name = "while idle: {0}")
  @ValueSource(booleans = {true, false})
  void aMostlyDeadFileIsEmptiedAndStaysOnlyForTheVersionsThatPointIntoIt(boolean whileIdle) {
    publish(0, PAGES, 1, 0);
    Path first = folder.resolve("store").resolve(blobs().get(0).file());
    publish(0, PAGES * 9 / 10, 2, 1);

    if (whileIdle) {
      driver.engine().prepare(driver.job());
    }
    publish(0, 1, 3, 1);

    assertThat(BlobFile.bytesOf(blobs())).isLessThan(BlobFile.usageOf(blobs()).bytes() * 102 / 100);
    store.clean(3);
    assertThat(driver.engine().verify(driver.job(), 1).ok()).isTrue();
    driver.engine().prepare(driver.job());
    publish(0, 1, 4, 1);
    store.clean(1);
    assertThat(first).doesNotExist();
    assertExact();
  }

  @Test
  void aRunMovesOnlyASliceOfALargeFileAndLaterRunsFinishIt() {
    publish(0, PAGES, 1, 0);
    long large = blobs().get(0).id();
    publish(0, PAGES * 7 / 10, 2, 1);
    useSlicesOf(8 << 10);
    List<Long> left = new ArrayList<>(List.of(bodiesIn(large)));

    for (int run = 0; run < 40 && bodiesIn(large) > 0; run++) {
      publish(PAGES + run, PAGES + run + 1, 1, 0);
      assertThat(left.get(run) - bodiesIn(large)).isBetween(1L, 8L);
      left.add(bodiesIn(large));
    }

    assertThat(left).startsWith(60L).endsWith(0L);
    assertExact();
  }

  @Test
  void aPartitionWithManyBodiesGetsSeveralFiles() {
    useSlicesOf(1 << 10);

    publish(0, PAGES, 1, 0);

    assertThat(blobs()).allSatisfy(file -> assertThat(file.bytes()).isLessThan(20 << 10));
    assertExact();
  }

  private void useSlicesOf(long bytes) {
    compaction = new Thresholds.Compaction(bytes, 6, 20, bytes, bytes, 0.7, 0.1, 0.5);
  }

  private long bodiesIn(long file) {
    return BlobFile.usageOf(blobs().stream().filter(it -> it.id() == file).toList()).bodies();
  }

  @Test
  void theSmallFilesOfManyRunsAreJoinedAndTheLargeOneIsLeftAlone() {
    sizes = new Thresholds.Blobs(1 << 10, 1 << 20, 4, 0.5, 0.3, Thresholds.Differences.DEFAULT);
    publish(0, PAGES, 1, 0);
    long large = blobs().get(0).id();

    for (int run = 0; run < 12; run++) {
      publish(PAGES + 8 * run, PAGES + 8 * run + 8, 1, 0);
      driver.engine().prepare(driver.job());
    }

    assertThat(blobs()).hasSizeLessThan(8).anyMatch(file -> file.id() == large);
    assertExact();
  }

  @Test
  void aRollbackBringsBackBodiesThatTheHeadHasLetGoAndSkipsThoseThatOnlyMoved() {
    publish(0, PAGES, 1, 0);
    publish(0, 150, 2, 1);
    driver.engine().prepare(driver.job());
    publish(0, 1, 3, 1);

    driver.rollBack(1);
    RunReport report = driver.run();
    store.clean(1);

    assertThat(report.changedRecords()).isEqualTo(150);
    assertExact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackToADamagedBodyIsRefusedAndAnotherGetsPastIt(boolean isQuarantined)
      throws IOException {
    publish(0, 1, 1, 0);
    if (isQuarantined) {
      new Quarantines(store, driver.job()).quarantine(QuarantineRequest.of("pages", List.of("0")));
      driver.run();
    }
    long damaged = store.head().number();
    Shape key = driver.job().input(Optional.of("pages")).keyShape();
    overwriteBodies();
    publish(0, 1, 2, 1);

    assertThatThrownBy(() -> RollbackGuard.checkBodies(store, damaged, input -> key))
        .hasMessageContainingAll("input/", "is damaged", "was not accepted");

    // As if the damage had come after the check.
    driver.rollBack(damaged);
    assertThatThrownBy(driver::run).hasMessageContaining("roll back to another version");
    RollbackGuard.checkBodies(store, damaged + 1, input -> key);
    driver.rollBack(damaged + 1);
    driver.run();
    assertExact();
  }

  @Test
  void aRollbackRestoresTheBodiesOfAnInputThatTheJobHasDropped() {
    publish(0, PAGES, 1, 0);
    State first = state();
    publish(0, 150, 2, 1);
    try (JobDriver other = otherJob()) {
      other.run(Mode.FULL);
      other.engine().prepare(other.job());
      store.rollBack("undo", 1, true);
      other.run();
      store.clean(1);

      assertThat(state().contentDigest(SET)).isEqualTo(first.contentDigest(SET));
      assertThat(other.engine().verify(other.job(), 4).ok()).isTrue();
    }
  }

  @Test
  void aFullRunMovesInlineBodiesOutAndARollbackCanCrossThat() {
    sizes =
        new Thresholds.Blobs(
            Integer.MAX_VALUE, 1 << 20, 32, 0.5, 0.3, Thresholds.Differences.DEFAULT);
    publish(0, PAGES, 1, 0);
    State inline = state();
    sizes = Thresholds.Blobs.DEFAULT;

    driver.run(Mode.FULL);

    assertThat(inline.blobs()).isEmpty();
    assertThat(BlobFile.usageOf(blobs()).bodies()).isEqualTo(PAGES);
    assertThat(state().contentDigest(SET)).isEqualTo(inline.digest(SET));
    publish(0, 10, 2, 1);
    driver.rollBack(1);
    assertThat(driver.run().changedRecords()).isEqualTo(10);
    driver.engine().prepare(driver.job());
    publish(0, 1, 2, 1);
    assertThat(Segment.bytesOf(state().segments(SET)))
        .isLessThan(Segment.bytesOf(inline.segments(SET)) / 10);
    assertExact();
  }

  @ParameterizedTest(name = "trained on inline records: {0}")
  @ValueSource(booleans = {false, true})
  void aDictionaryShrinksSimilarBodiesAndOutlivesTheFilesThatFirstUsedIt(boolean inline)
      throws IOException {
    boilerplate = markup(-1, 0).substring(0, 1000);
    sizes =
        new Thresholds.Blobs(
            inline ? Integer.MAX_VALUE : 1 << 10,
            200 << 10,
            32,
            0.5,
            0.3,
            Thresholds.Differences.DEFAULT);
    publish(0, PAGES, 1, 0);
    sizes = new Thresholds.Blobs(1 << 10, 200 << 10, 32, 0.5, 0.3, Thresholds.Differences.DEFAULT);
    driver.run(Mode.FULL);
    Path dictionary = folder.resolve("store").resolve(blobs().get(0).dictionary().file());

    publish(0, 150, 2, 1);
    driver.engine().prepare(driver.job());
    publish(0, 1, 3, 1);
    store.clean(1);

    assertThat(BlobFile.bytesOf(blobs())).isLessThan(PAGES * 250);
    assertExact();
    byte[] bytes = Files.readAllBytes(dictionary);
    bytes[0] ^= 1;
    Files.write(dictionary, bytes);
    assertExact();
    bytes[bytes.length - 1] ^= 1;
    Files.write(dictionary, bytes);
    assertThatThrownBy(this::assertExact).hasMessageContaining(dictionary.getFileName().toString());
  }

  @Test
  void aDictionaryStaysForThePinnedVersionThatNeedsItAndARollbackCrossesToAnother() {
    useDictionaries();
    publish(0, PAGES, 1, 0);
    State first = state();
    Path old = dictionary();
    Pin pin = store.kept().pin(1, Duration.ofHours(1));
    driver.submit(
        "pages",
        LongStream.range(0, PAGES).mapToObj(id -> Change.delete(new Page(id, 0, 0, ""))).toList());
    driver.run();
    publish(0, PAGES, 2, 1);
    store.clean(1);
    assertThat(dictionary()).isNotEqualTo(old);
    assertThat(driver.engine().verify(driver.job(), 1).ok()).isTrue();

    driver.rollBack(1);
    pin.close();
    store.clean(1);
    driver.run();
    store.clean(1);

    assertThat(old).doesNotExist();
    assertThat(state().contentDigest(SET)).isEqualTo(first.contentDigest(SET));
    assertExact();
  }

  @Test
  void ofTwoRunsThatEachTrainADictionaryOnlyTheWinnersIsKept() throws IOException {
    useDictionaries();
    submit(0, PAGES, 1, 0);
    try (Store again = Store.open(new LocalStorage(folder.resolve("store")));
        Runner rival =
            new WithThresholds(
                new ThreadRunner(again.storage(), 1), () -> WithThresholds.of(sizes))) {
      tampering =
          part -> {
            Lifecycle.engine(again, rival).run(driver.job(), Mode.AUTO);
            return part;
          };
      driver.run();
      tampering = part -> part;
    }
    publish(0, 10, 2, 1);
    store.clean(1);

    try (Stream<Path> files = Files.walk(folder.resolve("store"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".dict")))
          .containsExactly(dictionary());
    }
    assertExact();
  }

  @Test
  void withoutItsDictionaryAStoreIsNotBackedUpAndGoesOnOnceTheFileIsRestored() throws IOException {
    useDictionaries();
    publish(0, PAGES, 1, 0);
    Path lost = dictionary();
    String name = blobs().get(0).dictionary().file();
    store.copyTo(new LocalStorage(folder.resolve("backup")));
    Files.delete(lost);

    assertThatThrownBy(() -> publish(PAGES, PAGES + 1, 1, 0)).hasMessageContaining(name);
    assertThatThrownBy(() -> store.copyTo(new LocalStorage(folder.resolve("later"))))
        .hasMessageContaining(name);

    Files.copy(folder.resolve("backup").resolve(name), lost);
    assertThat(driver.run().version()).isEqualTo(2);
    assertExact();
  }

  @Test
  void aRecordKeepsItsBodyInQuarantineAfterItsBlobFileIsGone() {
    publish(0, 1, 1, 0);
    State first = state();
    Quarantines quarantines = new Quarantines(store, driver.job());
    quarantines.quarantine(QuarantineRequest.of("pages", List.of("0")));
    driver.run();
    driver.engine().prepare(driver.job());
    driver.run(Mode.FULL);
    store.clean(1);
    assertThat(blobs()).isEmpty();
    assertThat(new String(quarantines.record(Optional.empty(), List.of("0")), UTF_8))
        .contains(markup(0, 1));

    quarantines.release(QuarantineRequest.of("pages", List.of("0")));
    driver.run();

    assertThat(state().contentDigest(SET)).isEqualTo(first.contentDigest(SET));
    assertExact();
  }

  @Test
  void aBackupAndAnExportHaveTheBodies() throws IOException {
    publish(0, PAGES, 1, 0);
    Path out = folder.resolve("export");
    store.copyTo(new LocalStorage(folder.resolve("backup")));

    try (Store backup = Store.open(new LocalStorage(folder.resolve("backup")));
        Runner threads = new ThreadRunner(backup.storage(), 2)) {
      new Exporter(backup, threads, driver.job()).exportInputs(1, List.of("pages"), out.toString());
    }

    StringBuilder lines = new StringBuilder();
    try (Stream<Path> files = Files.list(out.resolve("pages"))) {
      for (Path file : files.toList()) {
        lines.append(Files.readString(file));
      }
    }
    assertThat(LongStream.range(0, PAGES)).allMatch(id -> lines.indexOf(markup(id, 1)) > 0);
  }

  @Test
  void theAuditRefusesARunThatLosesOrMiscountsBlobFiles() {
    publish(0, PAGES, 1, 0);
    submit(0, 10, 2, 1);
    List<UnaryOperator<Object>> faults =
        List.of(
            part -> part instanceof BlobUsage usage ? usage.plus(usage) : part,
            Tampering.dropping((id, usage) -> usage instanceof BlobUsage),
            Tampering.dropping(
                (set, files) ->
                    files instanceof List<?> list
                        && list.stream().anyMatch(BlobFile.class::isInstance)));

    for (UnaryOperator<Object> fault : faults) {
      tampering = fault;
      assertThatThrownBy(driver::run)
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.AUDIT_FAILED));
    }

    tampering = part -> part;
    assertThat(driver.run().version()).isEqualTo(2);
    assertExact();
  }

  @Test
  void aCompactionThatLosesItsPointersIsRefused() {
    publish(0, PAGES, 1, 0);
    publish(0, 150, 2, 1);
    tampering = Tampering.dropping((id, usage) -> usage instanceof BlobUsage);

    assertThatThrownBy(() -> driver.engine().prepare(driver.job()))
        .hasMessageContaining("no file was deleted");

    tampering = part -> part;
    publish(0, 1, 3, 1);
    store.clean(1);
    assertExact();
  }

  /** An author can choose the bytes of a double freely. The row is the one that 0.1 would keep. */
  @Test
  void aSmallRecordThatEndsLikeAPointerIsNotTakenForOne() {
    record Crafted(long id, String filler, double last) {}
    Job job =
        pipeline ->
            pipeline.output("copy", pipeline.input(Input.of("rows", Crafted.class, "id")), "id");
    double mark = Double.longBitsToDouble(0xF8B1_0BC3_97E4_D5FAL ^ Long.MIN_VALUE);
    Store own = Drivers.newStore(folder.resolve("crafted"), 1);
    try (JobDriver other = new JobDriver(job, own, new ThreadRunner(own.storage(), 1))) {
      other.submit("rows", List.of(Change.upsert(new Crafted(1, "x".repeat(60), mark))));
      other.run();
      assertThat(own.state(1).blobs()).isEmpty();

      other.run(Mode.FULL);

      other.checkAgainstRerun();
    }
  }

  /** That release reads only format 1, and its clean-up would take blob files for garbage. */
  @Test
  void aVersionIsWrittenInAFormatAtWhichTheFirstReleaseStops() throws IOException {
    publish(0, 1, 1, 0);

    try (Stream<Path> entries = Files.walk(folder.resolve("store/logs/versions"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        assertThat(ByteBuffer.wrap(Files.readAllBytes(entry)).getInt(4)).isEqualTo(9);
      }
    }
  }

  @ParameterizedTest(name = "the delete is pending: {0}")
  @ValueSource(booleans = {true, false})
  void aFullRunOnRequestTakesDeletedTextOutOfTheDictionary(boolean isPending) throws IOException {
    useDictionaries();
    submit(0, PAGES, 1, 0);
    boilerplate = "Ada Lovelace, 12 St James's Square. ".repeat(30);
    publish(PAGES, 2 * PAGES, 1, 0);
    Path old = dictionary();
    driver.run(Mode.FULL);
    assertThat(dictionary()).isEqualTo(old).content(ISO_8859_1).contains("Lovelace");
    driver.submit("pages", Pages.range(PAGES, 2 * PAGES, Change::delete));
    if (!isPending) {
      driver.run();
    }

    driver.run(Mode.FULL);
    Path renewed = dictionary();
    driver.run(Mode.FULL);
    store.clean(1);

    assertThat(old).doesNotExist();
    assertThat(dictionary()).isEqualTo(renewed).content(ISO_8859_1).doesNotContain("Lovelace");
    publish(0, 10, 2, 1);
    assertExact();
  }

  @Test
  void damageInADroppedInputDoesNotStopAFullRunOnRequest() throws IOException {
    useDictionaries();
    publish(0, PAGES, 1, 0);
    publish(0, 1, 2, 1);
    overwriteBodies();

    try (JobDriver other = otherJob()) {
      assertThat(other.run(Mode.FULL).version()).isEqualTo(3);
    }
  }

  private void useDictionaries() {
    boilerplate = markup(-1, 0).substring(0, 1000);
    sizes = new Thresholds.Blobs(1 << 10, 200 << 10, 32, 0.5, 0.3, Thresholds.Differences.DEFAULT);
  }

  private Path dictionary() {
    return folder.resolve("store").resolve(blobs().get(0).dictionary().file());
  }

  @Test
  void largeRecordsReachTheMapsWithoutAFetchStageAndSmallOnesWithOne() {
    boilerplate = "x".repeat(20_000);
    assertThat(stageNames(publish(0, PAGES, 1, 0))).doesNotContain("fetch pages");
    assertThat(stageNames(publish(10, 20, 2, 1))).doesNotContain("fetch pages");

    submit(15, 25, 3, 2);
    boilerplate = "";
    assertThat(stageNames(publish(20, 30, 4, 3))).contains("fetch pages");
    assertExact();
  }

  @Test
  void aLargeRunShufflesBodiesAsTheirFilesWillHoldThem() {
    useDictionaries();
    areRunsLarge = true;

    assertThat(stageNames(publish(0, 2 * PAGES, 1, 0))).doesNotContain("detect changes in pages");
    assertThat(shuffledBytes.getAndSet(0)).isLessThan(2 * PAGES * 500);
    publish(PAGES, 3 * PAGES, 2, 1);

    assertThat(shuffledBytes).hasValueLessThan(2 * PAGES * 500);
    assertThat(blobs()).allMatch(file -> file.dictionary() != null);
    assertExact();
  }

  private static List<String> stageNames(RunReport report) {
    return report.stages().stream().map(stage -> stage.name()).toList();
  }

  private RunReport publish(int from, int to, int style, int firstLink) {
    submit(from, to, style, firstLink);
    return driver.run();
  }

  private void submit(int from, int to, int style, int firstLink) {
    driver.submit(
        "pages",
        LongStream.range(from, to)
            .mapToObj(id -> Change.upsert(new Page(id, id + firstLink, 3, markup(id, style))))
            .toList());
  }

  private String markup(long id, int style) {
    byte[] bytes = new byte[boilerplate.isEmpty() ? 2000 : 100];
    new Random(id * 100 + style).nextBytes(bytes);
    return boilerplate + HexFormat.of().formatHex(bytes);
  }

  private JobDriver otherJob() {
    record Row(long id) {}
    Job job =
        pipeline ->
            pipeline.output("copy", pipeline.input(Input.of("rows", Row.class, "id")), "id");
    Store again = Store.open(new LocalStorage(folder.resolve("store")));
    return new JobDriver(job, again, new ThreadRunner(again.storage(), 1));
  }

  /** The bodies come first in their file, and the segment of pointers after them. */
  private void overwriteBodies() throws IOException {
    for (BlobFile blobs : state().blobs().values().stream().flatMap(List::stream).toList()) {
      Path file = folder.resolve("store").resolve(blobs.file());
      byte[] bytes = Files.readAllBytes(file);
      Arrays.fill(bytes, (int) (blobs.end() - blobs.bytes()), (int) blobs.end(), (byte) 1);
      Files.write(file, bytes);
    }
  }

  private void assertExact() {
    driver.checkAgainstRerun();
    assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
  }

  private State state() {
    return store.state(store.head().number());
  }

  private List<BlobFile> blobs() {
    return state().blobFiles(SET);
  }

  private Runner runner() {
    Runner threads = new InterceptingRunner(new ThreadRunner(store.storage(), 1), this::attempt);
    return new WithThresholds(
        threads,
        () ->
            areRunsLarge
                ? WithThresholds.ofLargeRuns(sizes)
                : WithThresholds.of(compaction, sizes));
  }

  private <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
    shuffledBytes.addAndGet(AttemptLog.Times.bytesOf(context.inbox()));
    return Tampering.copy(task.run(context), tampering);
  }
}
