package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Verification;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large quarantined records, whose bodies are in blob files and never in a row or a block. */
class QuarantinedBodiesTest {
  private static final String SET = SetNames.quarantined("crawl");
  private static final int LARGE = 20_000;

  record Page(String url, String html) {}

  record Size(String url, long size) {}

  @TempDir Path folder;
  private Store store;
  private Runner runner;
  private JobDriver driver;
  private Quarantines quarantines;
  private final AtomicLong largestBlock = new AtomicLong();

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void noBodyIsInARowOrIsSentBetweenTasksOnItsWayInOrOut() {
    start(Drivers.newStore(folder, 4));
    submit("a", "b");
    driver.run();
    submit("c");
    quarantine("a", "b", "c");
    driver.run();
    release("b");
    quarantine("b");
    driver.run();
    assertQuarantined("a", "b", "c");

    quarantines.releaseAll(QuarantineRequest.of("crawl", List.of()));

    assertThat(driver.run().records()).isEqualTo(3);
    assertThat(largestBlock.get()).isPositive().isLessThan(LARGE);
    assertThat(state().blobFiles(SET)).isEmpty();
    driver.checkAgainstRerun();
  }

  @Test
  void onlyPrintingReleasingAndVerifyReadABody() throws IOException {
    start(Drivers.newStore(folder, 4));
    submit("a", "b");
    quarantine("a");
    driver.run();
    BlobFile blobs = state().blobFiles(SET).get(0);
    Path file = folder.resolve("store").resolve(blobs.file());
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) blobs.end() - 1] ^= 1;
    Files.write(file, bytes);

    submit("a");
    assertThat(driver.run(Mode.FULL).quarantinedRecords()).isEqualTo(1);
    assertThat(listed()).singleElement().returns(LARGE + 3L, QuarantineList.Entry::bytes);
    assertThat(driver.engine().verify(driver.job(), 2).ok()).isFalse();
    assertThatThrownBy(() -> record("a")).hasMessageContainingAll(blobs.file(), "of input 'crawl'");
    quarantines.releaseAll(QuarantineRequest.of("crawl", List.of()));
    assertThatThrownBy(driver::run).hasMessageContainingAll(blobs.file(), "of input 'crawl'");
  }

  @Test
  void bodiesSurviveCompactionCleanUpARollbackAndABackup() {
    start(Drivers.newStore(folder, 1));
    String[] urls = IntStream.range(0, 10).mapToObj(String::valueOf).toArray(String[]::new);
    submit(urls);
    quarantine(urls);
    driver.run();
    BlobFile first = state().blobFiles(SET).get(0);
    release(Arrays.copyOfRange(urls, 1, urls.length));
    driver.run();
    driver.engine().prepare(driver.job());
    driver.run(Mode.FULL);
    assertThat(state().blobFiles(SET)).extracting(BlobFile::id).doesNotContain(first.id());
    assertQuarantined("0");

    rollBackTo(1);
    store.clean(1);
    store.copyTo(new LocalStorage(folder.resolve("backup")));
    driver.close();
    start(Store.open(new LocalStorage(folder.resolve("backup"))));

    assertQuarantined(urls);
  }

  /**
   * Commit e80d6dd2 wrote the store, with every quarantined body inline. Version 2 quarantined a,
   * b, c and the small e; version 3 released a and b; version 4 quarantined b and d; and version 5
   * released c and quarantined it again.
   */
  @Test
  void aStoreWithInlineBodiesGoesOnAsItIs() throws IOException {
    start(unzip("store-with-inline-quarantine.zip"));
    List<QuarantineList.Entry> before = listed();
    assertThat(before).hasSize(4);
    assertThat(record("c")).contains(html("c"));

    driver.run(Mode.FULL);

    assertThat(listed()).isEqualTo(before);
    assertReadable("b", "c", "d", "e");

    rollBackTo(2);
    store.clean(1);
    assertReadable("a", "b", "c", "e");

    quarantines.releaseAll(QuarantineRequest.of("crawl", List.of()));
    assertThat(driver.run().records()).isEqualTo(6);
    assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
  }

  private void assertQuarantined(String... urls) {
    assertReadable(urls);
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Segment segment : state().segments(SET)) {
        for (Cursor row = reader.cursor(segment); row.next(); ) {
          assertThat(row.length()).isLessThan(200);
        }
      }
    }
  }

  private void assertReadable(String... urls) {
    assertThat(listed()).map(it -> it.key().get("url").asText()).containsExactlyInAnyOrder(urls);
    Stream.of(urls).forEach(url -> assertThat(record(url)).contains('"' + html(url) + '"'));
    Verification found = driver.engine().verify(driver.job(), store.head().number());
    assertThat(found.ok()).as("%s", found).isTrue();
  }

  private void start(Store opened) {
    store = opened;
    runner = new InterceptingRunner(new ThreadRunner(store.storage(), 2), this::attempt);
    driver = new JobDriver(QuarantinedBodiesTest::define, store, runner);
    quarantines = new Quarantines(store, driver.job());
  }

  private static void define(Pipeline pipeline) {
    var pages = pipeline.input(Input.of("crawl", Page.class, "url"));
    pipeline.output(
        "sizes", pages.map(Size.class, page -> new Size(page.url(), page.html().length())), "url");
  }

  /** Notes the largest block that a task sends. */
  private <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
    return task.run(
        (TaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TaskContext.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("send")) {
                    largestBlock.accumulateAndGet(((byte[]) arguments[2]).length, Math::max);
                  }
                  return method.invoke(context, arguments);
                }));
  }

  private static String html(String url) {
    return url.repeat(url.equals("e") ? 3 : LARGE);
  }

  private void submit(String... urls) {
    driver.submit(
        "crawl", Stream.of(urls).map(url -> Change.upsert(new Page(url, html(url)))).toList());
  }

  private void quarantine(String... urls) {
    quarantines.quarantine(QuarantineRequest.of("crawl", List.of(urls)));
  }

  private void release(String... urls) {
    quarantines.release(QuarantineRequest.of("crawl", List.of(urls)));
  }

  private void rollBackTo(long version) {
    store.rollBack(UUID.randomUUID().toString(), version, /* confirmed= */ true);
    driver.run();
  }

  private List<QuarantineList.Entry> listed() {
    return quarantines.list(Optional.empty(), 100).records();
  }

  private String record(String url) {
    return new String(quarantines.record(Optional.empty(), List.of(url)), UTF_8);
  }

  private State state() {
    return store.state(store.head().number());
  }

  private Store unzip(String resource) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(folder.resolve(entry.getName()));
        } else {
          Files.copy(zip, folder.resolve(entry.getName()));
        }
      }
    }
    return Store.open(new LocalStorage(folder));
  }
}
