package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Part;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store knows the payload of each page that it has accepted, whichever run takes that in. */
class CapturesTest {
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
    assertRefusesRevisitOf("b", 2);
    send("revisit", "c", 3);
    site.verifyHead();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thoseThatAreUndoneBeforeARun(boolean byRollback) {
    send("response", "b", 2);
    undo(byRollback);

    assertRefusesRevisitOf("b", 2);
    site.publish(Mode.AUTO);
    site.store.clean(1);

    assertRefusesRevisitOf("b", 2);
    send("revisit", "a", 1);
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

  @Test
  void aPartOfAnEarlierFormatMayHaveSome() {
    send("response", "b", 2);
    Part part = site.store.batches(1, 2).get(0).parts().get(0);
    ObjectNode saved = SavedJson.read(SavedJson.write(part), ObjectNode.class);
    saved.retain("index", "bodies", "raw_bytes", "original");

    assertThat(SavedJson.read(SavedJson.write(saved), Part.class).mayHaveCaptures()).isTrue();
  }

  private void undo(boolean byRollback) {
    if (byRollback) {
      site.store.rollBack("back", 1, true);
    } else {
      submit(
          Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT),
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

  /** A revisit has the date of a later fetch, so only its known payload can give it away. */
  private void send(String type, String payload, int day) {
    String block =
        "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
            + (type.equals("response") ? payload : "");
    String archive =
        String.join(
            "\r\n",
            "WARC/1.1",
            "WARC-Type: " + type,
            "WARC-Target-URI: http://a.test/",
            "WARC-Payload-Digest: own:" + payload,
            "WARC-Date: 2027-01-0" + day + "T00:00:00Z",
            "WARC-Refers-To-Date: 2027-01-09T00:00:00Z",
            "Content-Length: " + block.length(),
            "",
            block,
            "\r\n");
    submit(Submission.fresh(), "crawl.warc", archive);
  }

  private void submit(Submission submission, String name, String text) {
    try (Ingest ingest = Jobs.ingest(site.store, 1)) {
      ingest.submit(
          submission,
          name,
          StreamCompression.UNSTATED,
          new ByteArrayInputStream(text.getBytes(UTF_8)));
    }
  }
}
