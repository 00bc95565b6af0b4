package dev.deltaforge.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.marker.FingerprintCache;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Partitions;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four owners, none of whose caches has room for all the fingerprints. */
class OwnerLookupTest {
  private static final int PAGES = 400;
  private static final int CACHE_BYTES = 23 * PAGES / 2;
  private static final List<String> URLS = List.of("a", "b", "c", "d");
  private static final Input<Page> INPUT = Input.of("pages", Page.class, "id");

  private final Map<String, OwnerLookup> owners = new HashMap<>();
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final JobCode job = JobCode.of("copy", it -> it.output("copy", it.input(INPUT), "id"));
  private Store store;
  private Ingest ingest;

  record Page(long id, String html) {}

  @BeforeEach
  void publishACrawl(@TempDir Path folder) {
    store = Store.create(new LocalStorage(folder), URLS.size());
    ingest = new Ingest(store, job, 1);
    // One run for each partition gives each a segment of its own, as a large store has.
    for (int partition = 0; partition < URLS.size(); partition++) {
      int own = partition;
      submit(IntStream.range(0, PAGES).filter(id -> partitionOf(id) == own), "a");
      run();
    }
    URLS.forEach(
        url ->
            owners.put(
                url, lookup(new FingerprintCache(store, any -> INPUT.keyShape(), CACHE_BYTES))));
    ingest.markings().lookUpThrough(CACHE_BYTES, this::lookup);
  }

  @AfterEach
  void close() {
    ingest.close();
    store.close();
  }

  @Test
  void eachOwnerIsAskedOnceAboutItsOwnKeys() {
    submit(IntStream.of(7), "b");
    run();
    calls.clear();

    assertThat(submit(IntStream.range(0, PAGES), "a").wholeLines()).isEqualTo(1);
    assertThat(calls).containsExactlyInAnyOrderElementsOf(URLS);
    assertThat(run()).isEqualTo(1);
  }

  @Test
  void theLinesOfASilentOwnerKeepTheirBodies() {
    owners.remove("b");

    Part part = submit(IntStream.range(0, PAGES), "a");

    assertThat(part.wholeLines())
        .isEqualTo(IntStream.range(0, PAGES).filter(id -> partitionOf(id) == 1).count());
    assertThat(run()).isZero();
  }

  @Test
  void aNoisyCrawlSeldomAsksAndAQuietOneAfterItGetsMarkersAgain() {
    for (int upload = 0; upload < 32; upload++) {
      submit(IntStream.range(0, PAGES), "n");
    }
    assertThat(calls).hasSizeLessThan(12 * URLS.size());
    for (int upload = 0; upload < 16; upload++) {
      submit(IntStream.range(0, PAGES), "a");
    }

    assertThat(submit(IntStream.range(0, PAGES), "a").wholeLines()).isZero();
  }

  private OwnerLookup lookup(FingerprintCache cache) {
    return new OwnerLookup(cache, URLS.size(), () -> URLS, this::call, Duration.ofMillis(10));
  }

  private CompletableFuture<byte[]> call(String url, byte[] question) {
    calls.add(url);
    return owners.containsKey(url)
        ? CompletableFuture.completedFuture(owners.get(url).answer(question))
        : new CompletableFuture<>();
  }

  private Part submit(IntStream ids, String letter) {
    String lines =
        ids.mapToObj(id -> "{\"id\":%d,\"html\":\"%s\"}\n".formatted(id, letter.repeat(1000)))
            .collect(Collectors.joining());
    var bytes = new ByteArrayInputStream(lines.getBytes(UTF_8));
    long number =
        ingest.submit(Submission.fresh(), "a", StreamCompression.UNSTATED, bytes).inputVersion();
    return store.batches(number - 1, number).get(0).parts().get(0);
  }

  private long run() {
    try (ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      return new Engine(store, runner, Phases.NONE).run(job, Mode.INCREMENTAL).changedRecords();
    }
  }

  private static int partitionOf(int id) {
    RowWriter row = OperatorContext.begin(new RowWriter());
    row.writeLong(id);
    Partitions.route(row.bytes(), row.length(), URLS.size());
    return Partitions.of(row.bytes());
  }
}
