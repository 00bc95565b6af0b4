package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated batch is compared under the rules that first accepted it. */
class RepeatedBatchTest {
  private static final Submission MONDAY = Submission.fresh().withId("monday");
  private static final String PAGE = "200 OK\r\nContent-Type: text/html\r\n\r\n<p>Tea";
  private static final Input<Page> PLAIN = Input.of("pages", Page.class, "url");

  record Page(String url, Optional<Instant> fetched, Optional<String> html) {}

  @CaseSensitive
  record ExactPage(String url, Optional<Instant> fetched, Optional<String> html) {}

  @TempDir Path folder;
  private Site site;

  @BeforeEach
  void open() {
    site = new Site(folder, PLAIN, "url");
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void anArchiveIsReadInItsFirstOrder() throws IOException {
    site.file("a.warc", record("response", "a", PAGE));
    site.submit(MONDAY, "a.warc");
    declare(PLAIN.orderedBy("fetched"));

    assertThat(site.submit(MONDAY, "a.warc").duplicate()).isTrue();
    List<String> locations = List.of(folder.resolve("a.warc").toString());
    assertThat(
            site.ingest
                .submit(JointBatch.of(MONDAY, locations), Optional.of(site.runner))
                .duplicate())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevisitCountsWhicheverJobSkipsIt(boolean isSkippedAtFirst) throws IOException {
    Input<Page> strict =
        PLAIN.checkingKeys(
            key -> Optional.of("is spam").filter(it -> key.toString().contains("spam")));
    site.file("first.warc", record("response", "spam", PAGE));
    site.submit("first.warc");
    site.file("a.warc", record("response", "a", PAGE) + record("revisit", "spam", PAGE));
    site.file("b.warc", record("response", "a", PAGE) + record("revisit", "spam2", PAGE));
    declare(isSkippedAtFirst ? strict : PLAIN);
    site.submit(MONDAY, "a.warc");
    declare(isSkippedAtFirst ? PLAIN : strict);

    assertThat(site.submit(MONDAY, "a.warc").duplicate()).isTrue();
    assertThatThrownBy(() -> site.submit(MONDAY, "b.warc")).hasMessageContaining("other content");
  }

  @Test
  void namesMatchAsTheyDidAtFirst() throws IOException {
    site.file("a.jsonl", "{\"url\": \"a\", \"HTML\": \"x\"}\n");
    site.submit(MONDAY, "a.jsonl");
    declare(Input.of("pages", ExactPage.class, "url"));

    assertThat(site.submit(MONDAY, "a.jsonl").duplicate()).isTrue();
  }

  @Test
  void aBatchOfAnEarlierReleaseStandsIfItsFilesReadOtherwiseNow() throws IOException {
    site.file("then.jsonl", Site.page("http://a.test/", "<p>Tea") + "{\"url\": \"b\"}\n");
    site.submit("then.jsonl");
    String content = site.lastBatch().content().replaceFirst("!!.*", "!");
    try (Upload upload = site.store.upload()) {
      upload.accept(new Batch("monday", "pages", content, false, Instant.now(), List.of()));
    }
    site.file(
        "a.warc",
        record("response", "a", PAGE)
            + record("response", "c", "301 Moved\r\nLocation: /d\r\n\r\n"));
    site.file("b.jsonl", "{\"url\": \"b\", \"HTML\": \"x\"}\n");

    assertThatThrownBy(() -> site.submit(MONDAY, "a.warc", "b.jsonl"))
        .hasMessageContainingAll("by an earlier release", "that batch stands");
    site.file("a.warc", record("response", "a", PAGE));
    assertThat(site.submit(MONDAY, "a.warc", "b.jsonl").duplicate()).isTrue();
  }

  @Test
  void aMissingInboxPathProvesNoRepeat() throws IOException {
    site.file("a", Site.page(1, "a"));
    site.file("b", Site.page(2, "b"));
    site.submit(MONDAY, "a");

    assertStands("b", "store/inbox/never");
    assertStands("store/inbox/never");
  }

  @Test
  void theFilesBesideThoseThatLeftTheInboxAreCompared() throws IOException {
    site.file("store/inbox/a", Site.page(1, "a"));
    site.file("b", Site.page(2, "b"));
    site.file("b.gz", Site.page(2, "b"));
    site.file("c", Site.page(2, "c"));
    site.submit(MONDAY, "store/inbox/a", "b");
    site.publish();

    assertThat(site.submit(MONDAY, "store/inbox/a", "b.gz").duplicate()).isTrue();
    assertStands("store/inbox/a", "c");
    assertStands("store/inbox/other", "b");
  }

  @Test
  void aWildcardProvesARepeatOnlyIfItStandsForWhatWasTaken() throws IOException {
    site.file("store/inbox/monday-0", Site.page(1, "a"));
    site.file("store/inbox/monday-1", Site.page(2, "b"));
    site.file("store/inbox/more/a", Site.page(3, "c"));
    site.submit(MONDAY, "store/inbox/monday-0", "store/inbox/monday-1", "store/inbox/more/a");
    site.publish();

    assertThat(site.submit(MONDAY, "store/inbox/mon*-[01]", "store/inbox/more/a").duplicate())
        .isTrue();
    assertStands("store/inbox/tuesday-*");
    assertStands("store/inbox/monday-*");
    assertStands("store/inbox/monday-*", "store/inbox/*/a", "store/inbox/never");
    site.file("store/inbox/more/.hidden", Site.page(4, "d"));
    assertThat(site.submit(MONDAY, "store/inbox/monday-?", "store/inbox/*/*").duplicate()).isTrue();
    site.file("store/inbox/more/b", Site.page(4, "d"));
    assertStands("store/inbox/monday-?", "store/inbox/*/*");
  }

  private void assertStands(String... names) {
    assertThatThrownBy(() -> site.submit(MONDAY, names)).hasMessageContaining("That batch stands");
  }

  private void declare(Input<?> input) {
    site.close();
    site = new Site(folder, Store.open(new LocalStorage(folder.resolve("store"))), input, "url");
  }

  private static String record(String type, String host, String response) {
    String block = "HTTP/1.1 " + response;
    return """
        WARC/1.1\r
        WARC-Type: %s\r
        WARC-Target-URI: http://%s.test/\r
        WARC-Date: 2020-01-01T00:00:00Z\r
        WARC-Payload-Digest: own:tea\r
        Content-Length: %d\r
        \r
        %s\r
        \r
        """
        .formatted(type, host, block.length(), block);
  }
}
