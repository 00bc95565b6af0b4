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
import dev.deltaforge.server.peer.Datagrams;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Partitions;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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
  private static final String GENERATION = UUID.randomUUID().toString();
  private static final Input<Page> INPUT = Input.of("pages", Page.class, "id");

  private final Map<String, FingerprintCache> owners = new HashMap<>();
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final JobCode job = JobCode.of("copy", it -> it.output("copy", it.input(INPUT), "id"));
  private List<String> rosterOfOwners = URLS;
  private String generationOfOwners = GENERATION;
  private Store store;
  private Ingest ingest;

  record Page(long id, String html) {}

  @BeforeEach
  void publishACrawl(@TempDir Path folder) {
    store = Store.create(new LocalStorage(folder), URLS.size());
    ingest = new Ingest(store, job, 1);
    // One segment holds all partitions, so an owner has room only if it reads no more than its own.
    submit(IntStream.range(0, PAGES), "a");
    run();
    for (String url : URLS) {
      owners.put(url, ingest.markings().newCache(CACHE_BYTES, range -> range.segmentsIn(store)));
    }
    ingest.markings().lookUpThrough(lookupAmong(URLS));
  }

  @AfterEach
  void close() {
    ingest.close();
    store.close();
  }

  @Test
  void eachOwnerIsAskedAboutItsHundredKeysInTwoDatagrams() {
    submit(IntStream.of(7), "b");
    run();
    calls.clear();

    assertThat(submit(IntStream.range(0, PAGES), "a").wholeLines()).isEqualTo(1);
    assertThat(calls).containsExactlyInAnyOrder("a", "a", "b", "b", "c", "c", "d", "d");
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
    assertThat(calls).hasSizeLessThan(12 * 2 * URLS.size());
    for (int upload = 0; upload < 16; upload++) {
      submit(IntStream.range(0, PAGES), "a");
    }

    assertThat(submit(IntStream.range(0, PAGES), "a").wholeLines()).isZero();
  }

  @Test
  void anOwnerWithAnotherRosterFindsOnlyWhatItOwnsByThat() {
    rosterOfOwners = List.of("a", "b", "d");

    Part part = submit(IntStream.range(0, PAGES), "a");

    // By their roster "a" owns 0 and 1, "b" owns 2, and "d" owns 3.
    assertThat(part.wholeLines())
        .isEqualTo(IntStream.range(0, PAGES).filter(id -> partitionOf(id) % 3 != 0).count());
    assertThat(run()).isZero();
  }

  /** They may serve a copy of the store, whose version of that number has other records. */
  @Test
  void theProcessesOfOtherServersAtTheOwnersAddressesGiveNoMarkers() {
    generationOfOwners = UUID.randomUUID().toString();

    assertThat(submit(IntStream.range(0, PAGES), "a").wholeLines()).isEqualTo(PAGES);
    assertThat(calls).isNotEmpty();
  }

  @Test
  void amongAThousandOwnersOnlyLargeRecordsAreAskedAbout() {
    ingest.markings().lookUpThrough(lookupAmong(Collections.nCopies(1000, "a")));

    submit(IntStream.range(0, PAGES), "a");
    assertThat(calls).isEmpty();
    submit(IntStream.of(1), "a".repeat(20));
    assertThat(calls).hasSize(1);
  }

  @Test
  void theChunksOfAnUploadOfMarkersShareOnePart() {
    String large = "a".repeat(20);
    submit(IntStream.range(0, PAGES), large);
    run();
    ingest
        .markings()
        .lookUpThrough(ingest.markings().newCache(1 << 20, it -> it.segmentsIn(store)));
    submit(IntStream.of(0, PAGES - 1), "b");
    Part part = submit(IntStream.range(0, PAGES), large);

    assertThat(part.markers().count()).isEqualTo(PAGES);
    assertThat(run()).isZero();
  }

  private OwnerLookup lookupAmong(List<String> urls) {
    return lookupAmong(urls, GENERATION);
  }

  private OwnerLookup lookupAmong(List<String> urls, String generation) {
    return new OwnerLookup(
        null, URLS.size(), () -> urls, () -> generation, this::call, Duration.ofMillis(10));
  }

  private CompletableFuture<byte[]> call(String url, byte[] question) {
    assertThat(question.length).isLessThanOrEqualTo(Datagrams.MOST_BYTES);
    calls.add(url);
    return owners.containsKey(url)
        ? CompletableFuture.completedFuture(
            lookupAmong(rosterOfOwners, generationOfOwners).answer(url, owners.get(url), question))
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
