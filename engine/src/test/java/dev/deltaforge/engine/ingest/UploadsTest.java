package dev.deltaforge.engine.ingest;

import static dev.deltaforge.engine.ingest.Site.gzip;
import static dev.deltaforge.engine.ingest.Site.page;
import static dev.deltaforge.engine.ingest.Site.pages;
import static dev.deltaforge.store.error.ErrorCode.BAD_USAGE;
import static dev.deltaforge.store.error.ErrorCode.OVERLOADED;
import static dev.deltaforge.store.error.ErrorCode.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.ingest.stream.Packing;
import dev.deltaforge.engine.ingest.stream.Reception;
import dev.deltaforge.engine.job.JobCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadsTest extends SiteTest {
  @Test
  void stagedFilesAreAcceptedTogetherByAnotherProcess() throws IOException {
    ObjectMapper json = new ObjectMapper();
    List<Staged> files = new ArrayList<>();
    for (String lines : List.of(page("a", "old") + page("b", "old"), page("a", "new"))) {
      Staged staged =
          site.ingest.stage("pages", "file", Packing.GZIP, new ByteArrayInputStream(gzip(lines)));
      files.add(json.readValue(json.writeValueAsBytes(staged), Staged.class));
    }
    assertThat(site.store.accepted()).isZero();

    try (Ingest other = new Ingest(site.store, site.job, 1)) {
      other.accept(Submission.fresh(), files);
    }

    assertThat(site.publish()).isEqualTo(Map.of("a", "new", "b", "old"));
  }

  @Test
  void fileStagedForOtherFieldsIsRefused() {
    record Other(String url, long size) {}
    Input<Other> changed = Input.of("pages", Other.class, "url");
    JobCode next = JobCode.of("next", job -> job.output("copy", job.input(changed), "url"));
    Staged staged = site.ingest.stage("pages", "file", Packing.UNSTATED, sent(page("a", "b")));

    try (Ingest other = new Ingest(site.store, next, 1)) {
      assertRefused(() -> other.accept(Submission.fresh(), List.of(staged)), BAD_USAGE, "size");
    }
  }

  @Test
  void longUploadIsStreamedIntoOneFile() throws IOException {
    String html = "x".repeat(3000);

    upload(sent(pages(0, 7000, "old" + html) + pages(1, 7000, "new")));

    assertThat(site.store.storage().list("uploads/" + site.uploads().get(0))).hasSize(1);
    assertThat(site.publish())
        .hasSize(7000)
        .containsEntry("0", "old" + html)
        .containsEntry("6999", "new");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4000})
  void uploadThatBreaksOffAtTheEndOfALineIsNotAccepted(int lines) {
    InputStream broken =
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new IOException("connection reset");
          }
        };

    assertRefused(
        () -> upload(new SequenceInputStream(sent(pages(0, lines, "x".repeat(3000))), broken)),
        UNAVAILABLE,
        "connection reset");
  }

  @Test
  void stalledClientsDoNotHoldUpTheOthers() throws Exception {
    int stalled = 300;
    CountDownLatch waiting = new CountDownLatch(stalled);
    Semaphore resume = new Semaphore(0);
    InputStream stall =
        new InputStream() {
          @Override
          public int read() {
            waiting.countDown();
            resume.acquireUninterruptibly();
            return -1;
          }
        };
    ExecutorService clients = Executors.newCachedThreadPool();
    List<Future<Submitted>> answers = new ArrayList<>();
    for (int i = 0; i < stalled; i++) {
      InputStream lines = new SequenceInputStream(sent(page(i, "slow")), stall);
      answers.add(clients.submit(() -> upload(lines)));
    }
    clients.shutdown();
    waiting.await();

    assertThat(upload(sent(page("quick", ""))).inputVersion()).isEqualTo(1);

    resume.release(stalled);
    for (Future<Submitted> answer : answers) {
      assertThat(answer.get().duplicate()).isFalse();
    }
    assertThat(site.publish()).hasSize(stalled + 1);
  }

  @Test
  void uploadThatGetsNoTurnIsToldToComeBack() {
    Reception full = new Reception(0, Duration.ZERO);

    assertRefused(
        () -> full.receive(sent("a"), first -> full.receive(sent("b"), second -> 0)), OVERLOADED);
    assertThat(full.<Integer>receive(sent("c"), later -> 1)).isEqualTo(1);
  }

  private Submitted upload(InputStream lines) {
    return site.ingest.submit(Submission.fresh(), "body", Packing.UNSTATED, lines);
  }

  private static InputStream sent(String lines) {
    return new ByteArrayInputStream(lines.getBytes(UTF_8));
  }
}
