package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A revisit is compared with the page that its URL has after deployments, rollbacks and snapshots.
 */
class RevisitsAcrossPhasesTest {
  private static final String JOB =
      """
      public class Mine implements Job {
        record Page(String url, String html) {}
        public void define(Pipeline job) {
          job.output("%s", job.input(Input.of("pages", Page.class, "url")), "url");
        }
      }""";

  @TempDir Path folder;
  private WordStore site;

  @BeforeEach
  void open() throws IOException {
    site = new WordStore(Store.create(new LocalStorage(folder.resolve("store")), 2));
    deploy("first");
    send("response", "a", 1);
    site.publish(Mode.AUTO);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void thoseThatTheOldJobPublishesDuringABuild() throws IOException {
    deploy("second");

    site.build(
        () -> {
          send("response", "b", 2);
          site.publish(Mode.AUTO);
          send("response", "c", 3);
          site.publish(Mode.AUTO);
        });
    site.store.clean(1);

    assertThat(site.store.head().job()).contains("second.jar");
    assertRefusesRevisitOf("b", 4);
    send("revisit", "c", 4);
    site.verifyHead();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thoseThatAreUndoneBeforeARun(boolean byRollback) {
    send("response", "b", 2);
    undo(byRollback);

    assertThat(urlsToRefetchAfterRevisitOf("b", 2)).hasSize(1);
    assertRefusesRevisitOf("b", 2);
    site.publish(Mode.AUTO);
    site.store.clean(1);

    assertThat(urlsToRefetchAfterRevisitOf("b", 2)).hasSize(1);
    assertRefusesRevisitOf("b", 2);
    // A reset forgets by which fetch the page came.
    assertThat(urlsToRefetchAfterRevisitOf("a", 1)).hasSize(byRollback ? 0 : 1);
  }

  /** A folder in a file's place cannot be opened, and is not taken for damage. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUndoneBatchThatHasNoneIsNotRead(boolean byRollback) throws IOException {
    submit(Submission.fresh(), "other.jsonl", "{\"url\":\"http://b.test/\",\"html\":\"b\"}");
    String file = site.store.batches(1, 2).get(0).parts().get(0).index().file();
    Files.delete(folder.resolve("store").resolve(file));
    Files.createDirectory(folder.resolve("store").resolve(file));
    undo(byRollback);

    send("revisit", "a", 1);
    site.publish(Mode.AUTO);

    assertThat(site.store.head().inputVersion()).isEqualTo(4);
  }

  private void undo(boolean byRollback) {
    if (byRollback) {
      site.store.rollBack("back", 1, true);
    } else {
      submit(
          Submission.fresh().withKind(Submission.Kind.CONFIRMED_RESET),
          "all.jsonl",
          "{\"url\":\"http://a.test/\",\"html\":\"a\"}");
    }
  }

  private void assertRefusesRevisitOf(String payload, int day) {
    assertThatThrownBy(() -> send("revisit", payload, day)).hasMessageContaining("--skip-revisits");
  }

  private void deploy(String name) throws IOException {
    site.deploy(JobJars.build(folder, folder.resolve(name + ".jar"), JOB.formatted(name)));
  }

  private List<String> urlsToRefetchAfterRevisitOf(String payload, int day) {
    return submit(
            Submission.fresh().withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS),
            "crawl.warc",
            archive("revisit", payload, day))
        .refetch()
        .urls();
  }

  private void send(String type, String payload, int day) {
    submit(Submission.fresh(), "crawl.warc", archive(type, payload, day));
  }

  private static String archive(String type, String payload, int day) {
    String block =
        "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
            + (type.equals("response") ? payload : "");
    return String.join(
        "\r\n",
        "WARC/1.1",
        "WARC-Type: " + type,
        "WARC-Target-URI: http://a.test/",
        "WARC-Payload-Digest: own:" + payload,
        "WARC-Date: 2020-01-0" + day + "T00:00:00Z",
        "Content-Length: " + block.length(),
        "",
        block,
        "\r\n");
  }

  private Submitted submit(Submission submission, String name, String text) {
    try (Ingest ingest = Jobs.ingest(site.store, 1)) {
      return ingest.submit(
          submission,
          name,
          StreamCompression.UNSTATED,
          new ByteArrayInputStream(text.getBytes(UTF_8)));
    }
  }
}
