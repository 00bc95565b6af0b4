package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.SegmentReader;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Revisit records of fetches in other files and batches. */
class RevisitTest {
  private static final String URL = "http://a.test/";
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n";

  @TempDir Path folder;
  private Site site;

  /** How each batch is published at once, or null if they stay pending. */
  private Mode mode = Mode.INCREMENTAL;

  @BeforeEach
  void open() {
    site = new Site(folder);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"INCREMENTAL", "FULL"})
  void aPageThatChangesBackIsNotLeftAsItWas(Mode each) throws IOException {
    mode = each;
    send(response(URL, "a", "open", 1));
    send(revisit(URL, "a", 1));
    send(response(URL, "b", "closed", 3));
    send(revisit(URL, "b", 3));

    assertStale(revisit(URL, "a", 1));
    assertStale(revisit(URL, "a", 0));

    send(response(URL, "a", "open", 5));
    send(revisit(URL, "a", 1));
    assertThat(site.publish()).isEqualTo(Map.of(URL, "open"));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "INCREMENTAL")
  void norIsOneThatWasDeletedOrReplacedInAnyOtherWay(Mode each) throws IOException {
    send(response(URL, "a", "open", 1) + response(URL + 2, "a", "open", 1));
    mode = each;
    send(record("response", URL, "", OK.replace("200", "404")));
    assertStale(revisit(URL, "a", 1));

    site.file("edit", Site.page(URL + 2, "edited"));
    site.submit("edit");
    publish();
    assertStale(revisit(URL + 2, "a", 1));

    site.file("edit", Site.page(URL, "edited"));
    site.submit(Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT), "edit");
    publish();
    assertStale(revisit(URL, "a", 1));
    assertStale(revisit(URL + 2, "a", 1));
  }

  @Test
  void aRevisitBeforeItsFetchIsListedAsOneLine() throws IOException {
    site.close();
    site = new Site(folder.resolve("ordered"), Site.PAGES.orderedBy("fetched"), "url");
    site.file("crawl.warc", revisitOn(2, URL, "a") + response(URL, "a", "open", 1));
    site.submit("crawl.warc");

    assertThat(site.lastBatch().parts()).hasSize(2);
    assertThat(site.store.listBatches(Long.MAX_VALUE, 1).batches().get(0).lines()).isEqualTo(2);
  }

  @Test
  void aPageThatChangesWhileItsOwnerIsAskedMakesItsRevisitStale() throws IOException {
    send(response(URL, "a", "open", 1));
    site.file("meanwhile.warc", response(URL, "b", "closed", 2));
    AtomicBoolean wasAsked = new AtomicBoolean();
    site.ingest.lookUpOn(
        question -> {
          try (var reader = new SegmentReader(site.store.storage())) {
            byte[][] answers = question.read(reader);
            if (!wasAsked.getAndSet(true)) {
              site.submit("meanwhile.warc");
              site.publish();
              site.store.clean(1);
            }
            return answers;
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });
    site.file("crawl.warc", revisit(URL, "a", 1));

    assertThatThrownBy(() -> site.submit("crawl.warc")).hasMessageContaining(URL);

    assertThat(site.store.accepted()).isEqualTo(2);
  }

  /** Each judgement is overtaken by a fetch of the same page, a run and a clean-up. */
  @Test
  void aSteadyCrawlDoesNotKeepARevisitOut() throws IOException {
    site.file("steady.warc", response(URL, "a", "open", 1));
    site.submit("steady.warc");
    AtomicInteger judgements = new AtomicInteger();
    site.ingest.lookUpOn(
        question -> {
          if (judgements.incrementAndGet() < 10) {
            site.submit("steady.warc");
            publish();
            site.submit("steady.warc");
          }
          return KeptKeys.Owners.NONE.ask(question);
        });

    assertThat(send(revisitOn(2, URL, "a")).refetch().count()).isZero();

    assertThat(judgements).hasValue(2);
    assertThat(site.uploads()).as("the lease has ended").isEmpty();
  }

  @Test
  void theCheckHoldsUntilTheCommit() throws IOException {
    send(response(URL, "a", "open", 1));
    mode = null;
    site.file("revisit.warc", revisit(URL, "a", 1));

    submitOvertakenBy(response(URL + 2, "b", "closed", 2));
    assertThat(site.store.accepted()).isEqualTo(3);

    assertThatThrownBy(() -> submitOvertakenBy(response(URL, "b", "closed", 3)))
        .hasMessageContaining("--skip-revisits");
    assertThat(site.store.accepted()).isEqualTo(4);
  }

  @Test
  void soDoesTheListOfUrlsToFetchAgain() throws IOException {
    send(response(URL, "a", "open", 1));
    mode = null;
    site.file("revisit.warc", revisit(URL, "a", 1));

    Submitted submitted =
        submitOvertakenBy(response(URL, "b", "closed", 2), skipping(), "revisit.warc");

    assertThat(submitted.refetch().urls()).containsExactly(URL);
  }

  @Test
  void soDoesTheListOfARepeatWhoseFirstTryFailedAfterItsCommit() throws IOException {
    send(response(URL, "a", "open", 1));
    mode = null;
    Submission tuesday = skipping();
    String name = "store/inbox/revisit.warc";
    site.file(name, revisit(URL, "a", 1));
    Path inPlaceOfTheFolder = site.file("store/refetch", "");
    assertThatThrownBy(() -> submitOvertakenBy(response(URL, "b", "closed", 2), tuesday, name))
        .isInstanceOf(DeltaForgeException.class);
    Files.delete(inPlaceOfTheFolder);

    assertThat(site.submit(tuesday, name).refetch().urls()).containsExactly(URL);
  }

  @Test
  void noBatchIsAcceptedBeforeItsListIsSaved() throws IOException {
    send(response(URL, "a", "open", 1));
    mode = null;
    site.file("revisit.warc", revisit(URL, "a", 1));
    site.file("store/refetch", "");

    assertThatThrownBy(
            () -> submitOvertakenBy(response(URL, "b", "closed", 2), skipping(), "revisit.warc"))
        .isInstanceOf(DeltaForgeException.class);
    assertThat(site.store.accepted()).isEqualTo(2);
  }

  @Test
  void aPendingBatchWithOtherKeysIsReadForOnlyOneUpload() throws IOException {
    send(response(URL, "a", "open", 1));
    mode = null;
    send(response(URL + 2, "b", "other", 2));
    Path other = folder.resolve("store").resolve(site.lastBatch().parts().get(0).index().file());
    send(revisit(URL, "a", 1));
    Files.delete(other);

    assertThat(send(revisit(URL, "a", 1)).refetch().urls()).isEmpty();
    send(response(URL, "b", "closed", 3));
    assertStale(revisit(URL, "a", 1));
  }

  private void submitOvertakenBy(String records) {
    submitOvertakenBy(records, Submission.fresh(), "revisit.warc");
  }

  /** Another process gets its records in just before this one writes to the log. */
  private Submitted submitOvertakenBy(String records, Submission submission, String name) {
    Storage disk = new LocalStorage(folder.resolve("store"));
    var isFirst = new AtomicBoolean(true);
    InvocationHandler stalling =
        (proxy, method, arguments) -> {
          if (method.getName().equals("putIfAbsent")
              && arguments[0].toString().startsWith("logs/batches/")
              && isFirst.getAndSet(false)) {
            send(records);
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Storage storage = Intercepted.storage(stalling);
    try (Site slow = new Site(folder, Store.open(storage), Site.PAGES, "url")) {
      return slow.submit(submission, name);
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "INCREMENTAL")
  void theSamePageFromAnotherFormatKeepsItsFetch(Mode each) throws IOException {
    mode = each;
    send(response(URL, "a", "open", 1));
    send(response(URL, "z", "open", 2));
    site.file("same", Site.page(URL, "open"));
    site.submit("same");

    assertThat(send(revisit(URL, "z", 2)).refetch().count()).isZero();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "INCREMENTAL")
  void whatCannotBeComparedIsRefusedUnlessItIsSkipped(Mode each) throws IOException {
    mode = each;
    assertStale(revisit(URL, "a", 1));
    assertUnconfirmed(record("revisit", URL, digest("a"), ""));
    site.file("old", Site.page(URL, "open"));
    site.submit("old");
    assertUnconfirmed(revisit(URL, "a", 1));
    send(response(URL, "b", "closed", 3));

    assertStale(revisit(URL, "a", 1));
    assertStale(revisit(URL, "u", 4));
    assertUnconfirmed(revisit(URL, "another spelling", 1));
    assertUnconfirmed(notModified("", 4));
  }

  @Test
  void aRefusalStandsOnceThePageIsSentButANewIdIsAccepted() throws IOException {
    Submission first = Submission.fresh();
    site.file("revisit.warc", revisit(URL, "a", 1));
    assertThatThrownBy(() -> site.submit(first, "revisit.warc")).hasMessageContaining(URL);

    send(response(URL, "a", "open", 1));

    assertThatThrownBy(() -> site.submit(first, "revisit.warc")).hasMessageContaining("final");
    assertThat(site.submit("revisit.warc").refetch().count()).isZero();
  }

  @Test
  void aRevisitMustBeDecodedAsItsPageWas() throws IOException {
    send(record("response", URL, digest("a"), OK.replace("html", "html; charset=latin1") + "text"));

    assertThat(
            send(record("revisit", URL, digest("a"), OK.replace("html", "html;charset=ISO-8859-1")))
                .refetch()
                .count())
        .isZero();
    assertStale(record("revisit", URL, digest("a"), OK.replace("html", "html; charset=utf-8")));
  }

  @ParameterizedTest
  @CsvSource({"ETag: W/\"1-gzip\", ETag: \"1\"", "Last-Modified: day 1, Last-Modified: day 1"})
  void a304MovesTheOrderOnOnlyIfItNamesTheKeptPage(String sent, String repeated)
      throws IOException {
    send(
        record(
            "response",
            URL,
            date("WARC-Date", 1),
            OK.replace("html", "html\r\n" + sent) + "first"));

    assertThat(send(notModified(repeated + "\r\n", 3)).refetch().count()).isZero();
    send(response(URL, "b", "older", 2));
    assertThat(site.publish()).containsEntry(URL, "first");

    assertUnconfirmed(notModified(repeated.replace('1', '4') + "\r\n", 5));
    send(response(URL, "c", "late", 4));
    assertThat(site.publish()).containsEntry(URL, "late");
  }

  @Test
  void a304OfAnImageIsNoMissingPage() throws IOException {
    String etag = "ETag: \"1\"\r\n";
    send(record("response", URL, "", OK.replace("text/html\r\n", "image/png\r\n" + etag)));
    assertThat(send(notModified(etag, 2)).refetch().count()).isZero();

    send(record("response", URL, "", OK.replace("200", "404")));
    assertUnconfirmed(notModified(etag, 3));
  }

  @Test
  void theDateOfAFetchFillsADeclaredOrderField() throws IOException {
    record Fetched(String url, Instant at, String html) {}
    site.close();
    site =
        new Site(
            folder.resolve("other"), Input.of("in", Fetched.class, "url").orderedBy("at"), "url");

    send(response(URL, "a", "open", 2));

    assertThat(site.records().at("/0/at").asText()).isEqualTo("2020-01-02T00:00:00Z");
  }

  @Test
  void a304WithTheTagOfAnErrorIsAMissingPage() throws IOException {
    String etag = "ETag: \"1\"\r\n";
    send(record("response", URL, "", OK.replace("200 OK\r\n", "404 Gone\r\n" + etag)));

    assertUnconfirmed(notModified(etag, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "SNAPSHOT,",
    "SNAPSHOT,INCREMENTAL",
    "CONFIRMED_SNAPSHOT,",
    "CONFIRMED_SNAPSHOT,FULL"
  })
  void aSnapshotKeepsWhatRevisitsAreJudgedBy(Submission.Kind kind, Mode each) throws IOException {
    mode = each;
    send(response(URL, "a", "open", 1) + response(URL + 2, "a", "open", 1));
    site.file("dump", Site.page(URL, "open") + Site.page(URL + 2, "edited"));
    site.submit(Submission.fresh().withKind(kind), "dump");
    publish();

    assertStale(revisit(URL + 2, "a", 1));
    assertThat(send(revisitOn(3, URL, "a")).refetch().count()).isZero();
    send(response(URL, "b", "older", 2));
    assertThat(site.publish()).containsEntry(URL, "open");
  }

  @Test
  void anExportHasTheDateOfARevisitBesideThatOfItsRecord() throws IOException {
    record Fetched(String url, Instant at, String html) {}
    Input<Fetched> input = Input.of("in", Fetched.class, "url").orderedBy("at");
    site.close();
    site = new Site(folder.resolve("old"), input, "url");
    send(response(URL, "a", "open", 1) + revisitOn(3, URL, "a"));

    try (Site copy = new Site(folder.resolve("new"), input, "url")) {
      copy.file("export.jsonl", site.export("in", Format.JSONL));
      copy.file("late.warc", response(URL, "b", "older", 2));
      copy.submit("export.jsonl");
      copy.publish();
      copy.submit("late.warc");

      assertThat(copy.publish()).containsEntry(URL, "open");
    }
  }

  @Test
  void allUrlsAreKeptThoughTheAnswerHasRoomForFew() throws IOException {
    String url = URL + "x".repeat(300);
    Submission batch = skipping();
    Path file = site.file("crawl.warc", many(i -> revisit(url + i, "a", 1)));

    try (var sent = Files.newInputStream(file)) {
      assertThat(
              site.ingest
                  .submit(batch, "crawl.warc", StreamCompression.UNSTATED, sent)
                  .refetch()
                  .urls())
          .hasSizeLessThan(5000);
    }

    RefetchLists lists = new RefetchLists(site.store.storage(), batch.id());
    assertThat(
            IntStream.range(0, 9)
                .mapToObj(lists::page)
                .flatMap(it -> it.urls().stream())
                .distinct()
                .count())
        .isEqualTo(10_000);
  }

  private static String revisitOn(int day, String url, String payload) {
    return record("revisit", url, digest(payload) + date("WARC-Date", day), OK);
  }

  /** One fetch. It has no page if its status is not 200. */
  private record Fetch(String url, int day, int status, String payload, boolean isRevisit) {
    String text() {
      return record(
          isRevisit ? "revisit" : "response",
          url,
          digest(payload) + date("WARC-Date", day),
          OK.replace("200", "" + status)
                  .replaceFirst("\r\n", status == 301 ? "\r\nLocation: /moved\r\n" : "\r\n")
              + (isRevisit ? "" : payload));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aPageIsThatOfItsLatestDefiniteFetchOrItsSenderIsTold(int seed) throws IOException {
    Random random = new Random(seed);
    List<Fetch> fetches = new ArrayList<>();
    Map<String, Fetch> latest = new HashMap<>();
    for (int i = 0; i < 400 * 6; i++) {
      int status = List.of(200, 200, 200, 200, 200, 301, 403, 404, 503).get(random.nextInt(9));
      Fetch fetch =
          new Fetch(URL + i / 6, 1 + i % 6, status, "p" + random.nextInt(2), random.nextBoolean());
      fetches.add(fetch);
      latest.compute(fetch.url, (url, earlier) -> status == 503 ? earlier : fetch);
    }
    Collections.shuffle(fetches, random);
    Set<Fetch> told = new HashSet<>();
    for (int size = fetches.size() / seed, from = 0; from < fetches.size(); from += size) {
      List<Fetch> batch = fetches.subList(from, from + size);
      site.file("crawl.warc", batch.stream().map(Fetch::text).collect(Collectors.joining()));
      List<String> urls = site.submit(skipping(), "crawl.warc").refetch().urls();
      batch.stream().filter(it -> it.isRevisit && urls.contains(it.url)).forEach(told::add);
      mode = Arrays.asList(null, Mode.FULL, Mode.INCREMENTAL).get(random.nextInt(3));
      publish();
    }

    Map<String, String> pages = site.publish();
    latest.values().removeAll(told);
    assertThat(latest)
        .hasSizeGreaterThan(280)
        .allSatisfy(
            (url, fetch) ->
                assertThat(pages.get(url))
                    .as(url)
                    .isEqualTo(fetch.status == 200 ? fetch.payload : null));
  }

  @Test
  void aUrlIsNamedOnceHoweverManyRoundsItsRevisitsFallInto() throws IOException {
    site.file("crawl.warc", (revisit(URL, "a", 1) + revisit(URL + 2, "a", 1)).repeat(3));
    site.submit(skipping(), "crawl.warc");
    InputKeys keys = new InputKeys(site.store, "pages", Site.PAGES.keyShape());

    var found =
        new UnmatchedRevisits(
            keys,
            KeptKeys.Owners.NONE,
            keys.after(site.store.head(), List.of()),
            site.lastBatch().parts(),
            1,
            row -> false,
            urls -> {});

    assertThat(found.stale.first).containsExactly(URL, URL + 2);
  }

  @Test
  void onlyTheLastWordOfABatchCounts() throws IOException {
    send(response(URL, "a", "open", 1));
    String filler = many(i -> response(URL + i, "f", "x".repeat(200), 1));
    site.file("1.warc", filler + response(URL, "b", "closed", 2));
    site.file("2.warc", filler + revisit(URL, "a", 1) + filler);
    site.file("3.warc", revisit(URL, "a", 1) + response(URL, "c", "new", 4));

    assertThatThrownBy(() -> site.submit("1.warc", "2.warc")).hasMessageContaining(URL);
    site.submit("1.warc", "2.warc", "3.warc");

    assertThat(site.publish()).containsEntry(URL, "new");
  }

  @Test
  void oneStalePageIsFoundInAnOrdinaryCrawl() throws IOException {
    send(many(i -> response(URL + i, "a", "open", 1)));
    String recrawl = many(i -> revisit(URL + i, "a", 1));
    assertThat(send(recrawl).skipped()).isEqualTo(10_000);
    send(response(URL + 9876, "b", "closed", 3));

    assertThatThrownBy(() -> send(recrawl)).hasMessageContainingAll("has 1 such", URL + 9876);
  }

  @Test
  void aRepeatAndTheOptionAreAcceptedAndNameTheUrls() throws IOException {
    Submission tuesday = Submission.fresh();
    send(response(URL, "a", "open", 1));
    site.file("tuesday.warc", revisit(URL, "a", 1) + response(URL + 2, "c", "new", 2));
    site.submit(tuesday, "tuesday.warc");
    send(response(URL, "b", "closed", 3));

    assertThat(site.submit(tuesday, "tuesday.warc").duplicate()).isTrue();
    assertThat(site.submit(tuesday, "tuesday.warc").refetch().urls()).containsExactly(URL);
    assertThat(site.submit(skipping(), "tuesday.warc").refetch().urls()).containsExactly(URL);
  }

  @Test
  void aRepeatNamesTheUrlsThoughItsStagedFilesAreGone() throws IOException {
    send(response(URL, "b", "closed", 2));
    Submission tuesday = skipping();
    var staged = List.of(stage(tuesday, revisit(URL, "a", 1)));
    site.ingest.accept(tuesday, staged);
    publish();

    assertThat(site.ingest.accept(tuesday, staged).refetch().urls()).containsExactly(URL);
  }

  @Test
  void aRepeatNamesTheUrlsThoughOneOfItsFilesHasNoRevisit() throws IOException {
    String page = response(URL + 2, "c", "new", 2);
    Submission tuesday = skipping();
    site.file("tuesday.warc", page + revisit(URL, "a", 1));
    site.submit(tuesday, "tuesday.warc");
    site.store.storage().delete(List.of("refetch"));

    var staged = List.of(stage(tuesday, page), stage(tuesday, revisit(URL, "a", 1)));

    assertThat(site.ingest.accept(tuesday, staged).refetch().urls()).containsExactly(URL);
  }

  private Ingest.StagedBatch stage(Submission batch, String archive) throws IOException {
    try (var sent = Files.newInputStream(site.file("x.warc", archive))) {
      return site.ingest.stage(batch, "x.warc", StreamCompression.UNSTATED, sent, UploadWait.ALONE);
    }
  }

  @Test
  void aRepeatNamesTheUrlsThoughItsFilesHaveLeftTheInbox() throws IOException {
    send(response(URL, "b", "closed", 2));
    Path outdated = site.file("store/refetch/10000/list", "");
    Submission tuesday = skipping();
    String name = "store/inbox/tuesday.warc";
    site.file(name, revisit(URL, "a", 1));
    site.submit(tuesday, name);

    assertThat(site.submit(tuesday, name).refetch().urls()).containsExactly(URL);
    publish();
    assertThat(site.submit(tuesday, name).refetch().urls()).containsExactly(URL);
    site.store.clean(1);
    assertThat(outdated).doesNotExist();
  }

  @Test
  void aDaysListsAreSpreadOverFoldersButThoseOfAnEarlierReleaseAreFound() throws IOException {
    var lists = new RefetchLists(site.store.storage(), "monday");
    lists.add(new Submitted.Refetch(1, List.of(URL)));
    Path top = site.file("store/refetch/.here", "").getParent();
    Path saved;
    try (var files = Files.find(top, 3, (it, kind) -> it.toString().endsWith(".0"))) {
      saved = files.findAny().orElseThrow();
    }
    assertThat(top.relativize(saved).getNameCount()).isEqualTo(3);

    Files.move(saved, saved.getParent().resolveSibling(saved.getFileName()));

    assertThat(lists.all().urls()).containsExactly(URL);
    assertThat(lists.page(0).urls()).containsExactly(URL);
  }

  @Test
  void aClientThatKnowsOnlyTheIdOfABatchIsNotToldItsUrls() throws IOException {
    Submission tuesday = skipping();
    site.file("store/inbox/tuesday.warc", revisit(URL, "a", 1));
    takeOver(tuesday, "inbox/tuesday.warc");

    assertThatThrownBy(() -> takeOver(tuesday, "inbox/other"))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND))
        .hasMessageContaining("inbox/other")
        .hasMessageNotContaining(URL);
    assertThat(site.store.accepted()).isOne();
    assertThat(takeOver(tuesday, "inbox/tuesday.warc").urls()).containsExactly(URL);
    assertThat(site.submit(tuesday, "store/inbox/*.warc").refetch().urls()).containsExactly(URL);
  }

  private Refetch takeOver(Submission batch, String path) {
    List<String> locations = List.of(folder.resolve("store").resolve(path).toString());
    return site.ingest.takeOver(JointBatch.of(batch, locations), "", Optional.empty()).refetch();
  }

  @Test
  void aRevisitThatGivesNoKeyIsOnlySkipped() throws IOException {
    record ByText(String html, String url) {}
    site.close();
    site = new Site(folder.resolve("other"), Input.of("in", ByText.class, "html"), "html");

    assertThat(send(response(URL, "a", "open", 1) + revisit(URL, "a", 1)).skipped()).isOne();
  }

  private Submitted send(String archive) throws IOException {
    site.file("crawl.warc", archive);
    Submitted submitted = site.submit("crawl.warc");
    publish();
    return submitted;
  }

  private void publish() {
    if (mode != null) {
      new Engine(site.store, site.runner, Phases.NONE).run(site.job, mode);
      site.store.clean(1);
    }
  }

  private void assertStale(String archive) {
    long accepted = site.store.accepted();
    assertThatThrownBy(() -> send(archive))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT))
        .hasMessageContainingAll(URL, "--skip-revisits");
    assertThat(site.store.accepted()).isEqualTo(accepted);
  }

  private void assertUnconfirmed(String archive) throws IOException {
    assertStale(archive);
    assertThat(site.submit(skipping(), "crawl.warc").refetch().urls()).containsExactly(URL);
    publish();
  }

  private static Submission skipping() {
    return Submission.fresh().withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS);
  }

  /** Crawlers give it the digest of its own empty body. */
  private static String notModified(String headers, int day) {
    String empty = "WARC-Payload-Digest: sha1:3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ\r\n";
    return record(
        "response",
        URL,
        empty + date("WARC-Date", day),
        "HTTP/1.1 304 Same\r\n" + headers + "\r\n");
  }

  @Test
  void aPageThatIsFetchedAgainBecomesAMarkerThatKeepsItsDate() throws IOException {
    String html = "same ".repeat(100);
    try (Site other = new Site(folder.resolve("other"))) {
      other.file("1.warc", response(URL, "A", html, 1));
      other.file("2.warc", response(URL, "B", "between", 2));
      other.file("3.warc", response(URL, "A", html, 3));
      other.submit("1.warc");
      other.publish();
      other.submit("2.warc");
      other.submit("3.warc");
      assertThat(other.lastBatch().parts().get(0).markers().count()).isEqualTo(1);
      other.submit("2.warc");

      assertThat(other.publish()).containsEntry(URL, html);
    }
  }

  private static String many(IntFunction<String> record) {
    return IntStream.range(0, 10_000).mapToObj(record).collect(Collectors.joining());
  }

  private static String response(String url, String payload, String html, int day) {
    return record("response", url, digest(payload) + date("WARC-Date", day), OK + html);
  }

  /** Day 0 stands for no date. */
  private static String revisit(String url, String payload, int ofDay) {
    return record("revisit", url, digest(payload) + date("WARC-Refers-To-Date", ofDay), OK);
  }

  private static String digest(String payload) {
    return "WARC-Payload-Digest: own:" + payload + "\r\n";
  }

  private static String date(String header, int day) {
    return day == 0 ? "" : header + ": 2020-01-0" + day + "T00:00:00Z\r\n";
  }

  private static String record(String type, String url, String headers, String block) {
    return "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\n%sContent-Length: %s\r\n\r\n%s\r\n\r\n"
        .formatted(type, url, headers, block.length(), block);
  }
}
