package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobFile.BlobUsage;
import dev.deltaforge.store.cache.CacheFolder;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.Pages.Page;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Bodies that are kept as differences from an earlier body, at the usual thresholds. */
class BodyDifferencesTest {
  private static final String SET = SetNames.records("pages");
  private static final int PAGES = 60;

  @TempDir Path folder;
  private Store store;
  private JobDriver driver;
  private volatile UnaryOperator<Object> tampering = part -> part;
  private RunReport build;

  @BeforeEach
  void publishWholePages() {
    store = Drivers.newStore(folder, 8);
    Runner runner = new InterceptingRunner(new ThreadRunner(store.storage(), 1), this::attempt);
    driver = new JobDriver(new Pages(new AtomicLong()), store, runner);
    build = publish(0, PAGES, id -> fetched(id, 0));
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void newTokensCostTheirBytesAndTheFirstBodyStaysTheBase(Mode mode) throws IOException {
    List<Long> first = fileIds();

    for (int fetch = 1; fetch <= 4; fetch++) {
      int current = fetch;
      submit(0, PAGES, id -> fetched(id, current));
      assertThat(driver.run(mode).bytesWritten()).isLessThan(build.bytesWritten() / 15);
      store.clean(1);
    }

    // A full run on request ends by erasing what the bases have and the records have not.
    assertThat(differences()).isEqualTo(mode == Mode.FULL ? 0 : PAGES);
    assertThat(fileIds().equals(first)).isEqualTo(mode != Mode.FULL);
    assertKeeps(store, id -> fetched(id, 4));
  }

  @Test
  void behindACacheBasesAreCheckedSideBySideAndOnlyADamagedOneCostsAWholeBody() throws IOException {
    Set<Thread> readers = ConcurrentHashMap.newKeySet();
    FileIO watched =
        new FileIO() {
          @Override
          public NewFile create(String path) {
            return store.storage().create(path);
          }

          @Override
          public OpenFile open(String path) {
            if (path.startsWith(Folders.INPUT)) {
              readers.add(Thread.currentThread());
            }
            return store.storage().open(path);
          }
        };
    var cache = new CacheFolder(folder.resolve("cache"), 1 << 30);
    FileIO cached = new CachedFiles(watched, "store", cache, path -> true);
    OpenFile.readStart(cached, state().blobFiles(SET).get(0).file(), (int) Files.size(firstFile()));
    byte[] damaged = Files.readAllBytes(firstFile());
    damaged[damaged.length / 2] ^= 1;
    Files.write(firstFile(), damaged);
    readers.clear();

    submit(0, PAGES, id -> fetched(id, 1));
    try (Runner runner = new ThreadRunner(cached, 1)) {
      new Engine(store, runner, Phases.NONE).run(driver.job(), Mode.INCREMENTAL);
    }

    assertThat(readers).isNotEmpty().allMatch(it -> it.getName().equals("original-body"));
    assertThat(differences()).isEqualTo(PAGES - 1);
    assertKeeps(store, id -> fetched(id, 1));
  }

  @Test
  void aBodyIsDecodedFromItsDifferenceToRetractItsRows() {
    publish(0, PAGES, id -> fetched(id, 1));

    submit(0, PAGES, id -> fetched(id, 2).relinked());
    driver.run(Mode.INCREMENTAL);

    assertThat(differences()).isEqualTo(PAGES);
    assertExact();
  }

  @Test
  void aBodyIsWholeAgainOnceItHasDriftedFarAndItsBaseIsFreed() throws IOException {
    Path first = firstFile();
    publish(0, PAGES, id -> withMarkup(id, fetched(id, 0).markup() + hex(~id, 500)));
    assertThat(differences()).isEqualTo(PAGES);

    LongFunction<Page> grown = id -> withMarkup(id, fetched(id, 0).markup() + hex(~id, 1000));
    publish(0, PAGES, grown);

    assertThat(differences()).isZero();
    compactAndClean();
    assertThat(first).doesNotExist();
    assertKeeps(store, grown);
  }

  @Test
  void aBodyThatHasLostMostOfItsBytesDoesNotKeepThemInABase() {
    publish(0, PAGES, id -> withMarkup(id, fetched(id, 0).markup().substring(0, 5000)));

    assertThat(differences()).isZero();
    assertExact();
  }

  /** Its difference would be short, but checking that takes a second copy of the whole body. */
  @Test
  void aHugeBodyThatRepeatsItsBaseIsKeptWhole() {
    String token = hex(0, 50_000);
    publish(0, 1, id -> withMarkup(id, token));

    publish(0, 1, id -> withMarkup(id, token.repeat(50)));

    assertThat(differences()).isZero();
    assertExact();
  }

  @Test
  void compactionMovesTheBasesAndOlderVersionsKeepTheirs() throws IOException {
    Path first = firstFile();
    publish(0, PAGES, id -> fetched(id, 1));
    publish(10, PAGES, id -> withMarkup(id, "short"));
    driver.engine().prepare(driver.job());
    LongFunction<Page> last = id -> id < 10 ? fetched(id, 2) : withMarkup(id, "short");
    publish(0, 10, last);

    store.clean(3);
    assertThat(driver.engine().verify(driver.job(), 2).ok()).isTrue();
    compactAndClean();

    assertThat(first).doesNotExist();
    assertThat(differences()).isEqualTo(10);
    assertKeeps(store, last);
  }

  @Test
  void aRollbackBringsBackDifferencesWhoseBasesTheHeadHasLetGo() throws IOException {
    Path first = firstFile();
    publish(0, PAGES, id -> fetched(id, 1));
    publish(0, PAGES, id -> withMarkup(id, hex(~id, 10_000)));

    driver.rollBack(2);
    driver.run();

    compactAndClean();
    assertThat(first).doesNotExist();
    assertKeeps(store, id -> fetched(id, 1));
  }

  @Test
  void soDoesOneOfAnInputThatTheJobHasDropped() {
    publish(0, PAGES, id -> fetched(id, 1));
    State wanted = state();
    publish(0, PAGES / 2, id -> fetched(id, 2));
    record Row(long id) {}
    Job job =
        pipeline ->
            pipeline.output("copy", pipeline.input(Input.of("rows", Row.class, "id")), "id");
    Store again = Store.open(new LocalStorage(folder.resolve("store")));
    try (JobDriver other = new JobDriver(job, again, new ThreadRunner(again.storage(), 1))) {
      other.run(Mode.FULL);

      store.rollBack("undo", 2, true);
      other.run();

      store.clean(1);
      assertThat(state().contentDigest(SET)).isEqualTo(wanted.contentDigest(SET));
      assertThat(other.engine().verify(other.job(), 5).ok()).isTrue();
    }
  }

  @Test
  void aQuarantinedRecordNeedsNoBase() {
    Path first = firstFile();
    publish(0, PAGES, id -> id == 0 ? fetched(id, 1) : withMarkup(id, "short"));
    State before = state();
    Quarantines quarantines = new Quarantines(store, driver.job());
    quarantines.quarantine(QuarantineRequest.of("pages", List.of("0")));
    driver.run();
    compactAndClean();
    assertThat(first).doesNotExist();
    assertThat(new String(quarantines.record(Optional.empty(), List.of("0")), UTF_8))
        .contains(fetched(0, 1).markup());

    quarantines.release(QuarantineRequest.of("pages", List.of("0")));
    driver.run();

    assertThat(state().contentDigest(SET)).isEqualTo(before.contentDigest(SET));
    assertExact();
  }

  @Test
  void aBackupHasTheBasesOfVersionsThatAreNoLongerKept() throws IOException {
    publish(0, PAGES, id -> fetched(id, 1));
    compactAndClean();

    store.copyTo(new LocalStorage(folder.resolve("backup")));

    try (Store backup = Store.open(new LocalStorage(folder.resolve("backup")))) {
      assertKeeps(backup, id -> fetched(id, 1));
    }
  }

  @Test
  void aDamagedBaseIsFoundAndGetsNoNewDifference() throws IOException {
    publish(0, PAGES, id -> fetched(id, 1));
    BlobFile blobs = state().blobFiles(SET).get(0);
    byte[] bytes = Files.readAllBytes(firstFile());
    Arrays.fill(bytes, (int) (blobs.end() - blobs.bytes()), (int) blobs.end(), (byte) 1);
    Files.write(firstFile(), bytes);
    assertThatThrownBy(this::assertExact)
        .hasMessageContaining(blobs.file())
        .hasMessageContaining("fails its checksum");

    submit(0, PAGES, id -> fetched(id, 2));
    driver.run(Mode.INCREMENTAL);

    assertThat(differences()).isZero();
    assertKeeps(store, id -> fetched(id, 2));
  }

  /** The count of bodies stays the same in such a run, so only the hashes can show the loss. */
  @Test
  void theAuditRefusesARunThatDoesNotCountItsDifferences() {
    submit(0, PAGES, id -> fetched(id, 1));
    tampering = Tampering.dropping((id, usage) -> usage instanceof BlobUsage);

    assertThatThrownBy(driver::run)
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.AUDIT_FAILED));

    tampering = part -> part;
    driver.run();
    assertThat(differences()).isEqualTo(PAGES);
    assertExact();
  }

  /** Returns a page of 20 KB with four tokens, whose letters and lengths are new in each fetch. */
  private static Page fetched(long id, int fetch) {
    StringBuilder markup = new StringBuilder(hex(id, 10_000));
    Random random = new Random(1000 * id + fetch);
    for (int at = 18_000; at > 0; at -= 5000) {
      markup.insert(at, hex(random.nextLong(), 4 + random.nextInt(20)));
    }
    return withMarkup(id, markup.toString());
  }

  private static Page withMarkup(long id, String markup) {
    return new Page(id, id, 3, markup);
  }

  private static String hex(long seed, int size) {
    byte[] bytes = new byte[size];
    new Random(seed).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private RunReport publish(int from, int to, LongFunction<Page> pages) {
    submit(from, to, pages);
    return driver.run();
  }

  private void submit(int from, int to, LongFunction<Page> pages) {
    driver.submit("pages", LongStream.range(from, to).mapToObj(pages).map(Change::upsert).toList());
  }

  private void compactAndClean() {
    driver.engine().prepare(driver.job());
    driver.submit("pages", List.of());
    driver.run(Mode.INCREMENTAL);
    store.clean(1);
  }

  private void assertKeeps(Store kept, LongFunction<Page> pages) throws IOException {
    Path out = folder.resolve("export");
    try (Runner threads = new ThreadRunner(kept.storage(), 1)) {
      new Exporter(kept, threads, driver.job())
          .exportInputs(kept.head().number(), List.of("pages"), out.toString());
    }
    StringBuilder lines = new StringBuilder();
    try (Stream<Path> files = Files.list(out.resolve("pages"))) {
      for (Path file : files.toList()) {
        lines.append(Files.readString(file));
      }
    }
    assertThat(LongStream.range(0, PAGES))
        .allMatch(id -> lines.indexOf('"' + pages.apply(id).markup() + '"') > 0);
    assertExact();
  }

  private void assertExact() {
    driver.checkAgainstRerun();
    assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
  }

  private long differences() {
    return Drivers.differencesIn(store, store.head().number());
  }

  private State state() {
    return store.state(store.head().number());
  }

  private List<Long> fileIds() {
    return state().blobFiles(SET).stream().map(BlobFile::id).toList();
  }

  private Path firstFile() {
    return folder.resolve("store").resolve(state().blobFiles(SET).get(0).file());
  }

  private <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
    return Tampering.copy(task.run(context), tampering);
  }
}
