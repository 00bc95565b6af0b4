package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
    assertThat(captures()).isEqualTo(2);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "INCREMENTAL")
  void norIsOneThatWasDeletedOrReplacedInAnyOtherWay(Mode each) throws IOException {
    send(response(URL, "a", "open", 1) + response(URL + 2, "a", "open", 1));
    mode = each;
    send(record("response", URL, "", OK.replace("200", "404")));
    assertStale(revisit(URL, "a", 1));

    site.file("edit", Site.page(URL, "edited"));
    site.submit(Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT), "edit");
    publish();

    assertStale(revisit(URL, "a", 1));
    assertStale(revisit(URL + 2, "a", 1));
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

  /** Another process gets its records in just before this one writes to the log. */
  private void submitOvertakenBy(String records) {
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
    Object storage =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Storage.class}, stalling);
    try (Site slow = new Site(folder, Store.open((Storage) storage), Site.PAGES, "url")) {
      slow.submit("revisit.warc");
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "INCREMENTAL")
  void otherBytesOfTheSamePageAreNoChange(Mode each) throws IOException {
    mode = each;
    send(response(URL, "a", "open", 1));
    send(response(URL, "z", "open", 2));
    site.file("same", Site.page(URL, "open"));
    site.submit("same");

    send(revisit(URL, "z", 2));
    send(revisit(URL, "a", 1));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "INCREMENTAL")
  void anUnknownPayloadPassesUnlessItMayBeOlderThanAKnownOne(Mode each) throws IOException {
    mode = each;
    send(revisit(URL, "a", 1));
    site.file("old", Site.page(URL, "open"));
    site.submit("old");
    send(revisit(URL, "a", 1));
    send(response(URL, "b", "closed", 3));

    assertStale(revisit(URL, "a", 1));
    assertStale(revisit(URL, "a", 0));
    send(revisit(URL, "u", 4));
    send(revisit(URL, "another spelling", 1));
    send(record("revisit", URL, digest("r"), ""));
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

    assertThatThrownBy(() -> send(recrawl)).hasMessageContainingAll("at least 1 such", URL + 9876);
  }

  @Test
  void aRepeatIsADuplicateAndTheOptionSkipsTheCheck() throws IOException {
    Submission tuesday = Submission.fresh();
    send(response(URL, "a", "open", 1));
    site.file("tuesday.warc", revisit(URL, "a", 1) + response(URL + 2, "c", "new", 2));
    site.submit(tuesday, "tuesday.warc");
    send(response(URL, "b", "closed", 3));

    assertThat(site.submit(tuesday, "tuesday.warc").duplicate()).isTrue();
    site.submit(
        Submission.fresh().withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS), "tuesday.warc");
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

  private long captures() {
    return site.store.state(site.store.head().number()).digest(SetNames.captures("pages")).rows();
  }

  private void assertStale(String archive) {
    long accepted = site.store.accepted();
    assertThatThrownBy(() -> send(archive))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT))
        .hasMessageContainingAll(URL, "--skip-revisits");
    assertThat(site.store.accepted()).isEqualTo(accepted);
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
    return day == 0 ? "" : header + ": 2027-01-0" + day + "T00:00:00Z\r\n";
  }

  private static String record(String type, String url, String headers, String block) {
    return "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\n%sContent-Length: %s\r\n\r\n%s\r\n\r\n"
        .formatted(type, url, headers, block.length(), block);
  }
}
