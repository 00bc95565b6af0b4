package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.EXPIRED;
import static dev.deltaforge.errors.ErrorCode.OVERLOADED;
import static dev.deltaforge.errors.ErrorCode.UNAVAILABLE;
import static dev.deltaforge.formats.ingest.Site.delete;
import static dev.deltaforge.formats.ingest.Site.gzip;
import static dev.deltaforge.formats.ingest.Site.page;
import static dev.deltaforge.formats.ingest.Site.pages;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.Zstd;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadAdmission;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.model.Part;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class UploadsTest extends SiteTest {
  @Test
  void stagedFilesAreAcceptedTogetherByAnotherProcess() throws IOException {
    ObjectMapper json = new ObjectMapper();
    List<StagedBatch> files = new ArrayList<>();
    for (String lines : List.of(page("a", "old") + page("b", "old"), page("a", "new"))) {
      StagedBatch staged =
          site.ingest.stage(
              "pages", "file", StreamCompression.GZIP, new ByteArrayInputStream(gzip(lines)));
      files.add(json.readValue(json.writeValueAsBytes(staged), StagedBatch.class));
    }
    assertThat(site.store.accepted()).isZero();

    try (Ingest other = new Ingest(site.store, site.job, 1)) {
      other.accept(Submission.fresh(), files);
    }

    assertThat(site.publish()).isEqualTo(Map.of("a", "new", "b", "old"));
  }

  @Test
  void aTryThatWasGivenUpIsNoLongerUnderWayOnceItsBatchIsAccepted() {
    AtomicInteger underWay = new AtomicInteger();
    var acceptor = new LocalAcceptor(site.ingest, underWay::addAndGet);
    Submission batch = Submission.fresh();
    acceptor.begin(batch.id());
    acceptor.begin("another");

    new UploadReader(site.ingest, acceptor)
        .submit(
            batch,
            List.of(SentFile.alone("file", StreamCompression.UNSTATED)),
            sent(page("a", "old")),
            UploadWait.ALONE);

    assertThat(underWay).hasValue(1);
  }

  @Test
  void aTryThatFailsAfterItWasGivenUpStillKeepsTheNextOneWhole() {
    var acceptor = new LocalAcceptor(site.ingest, change -> {});
    var outlook = acceptor.begin("long").outlook();
    // As when its minute has passed.
    acceptor.end(outlook);

    acceptor.fail("long", outlook);

    assertThat(acceptor.begin("long").outlook().wholeLines()).isNotEmpty();
    assertThat(acceptor.begin("another").outlook().wholeLines()).isEmpty();
  }

  @Test
  void anUploadedExportThatLeftOutRecordsIsNoSnapshotUnlessConfirmed() throws IOException {
    ObjectMapper json = new ObjectMapper();
    String name = "v1-00000-0123abcd-without-quarantined.jsonl";
    Submission snapshot = Submission.fresh().withKind(Submission.Kind.SNAPSHOT);
    StagedBatch staged =
        site.ingest.stage("pages", name, StreamCompression.UNSTATED, sent(page("a", "old")));
    List<StagedBatch> files =
        List.of(json.readValue(json.writeValueAsBytes(staged), StagedBatch.class));

    assertThatThrownBy(() -> site.ingest.accept(snapshot, files)).hasMessageContaining(name);
    assertThatThrownBy(
            () ->
                site.ingest.submit(
                    snapshot, name, StreamCompression.UNSTATED, sent(page("a", "old"))))
        .hasMessageContaining(name);

    site.ingest.accept(snapshot.withKind(Submission.Kind.CONFIRMED_SNAPSHOT), files);
    assertThat(site.ingest.accept(snapshot, files).duplicate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500, Integer.MAX_VALUE})
  void stagedFileThatACopyOfTheStoreCutShortIsNotAccepted(int lostBytes) throws IOException {
    Submission batch = Submission.fresh();
    StagedBatch staged =
        site.ingest.stage("pages", "file", StreamCompression.UNSTATED, sent(pages(0, 100, "text")));
    Path file = site.folder.resolve("store").resolve(staged.lines().parts().get(0).index().file());
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, Math.max(0, whole.length - lostBytes)));

    assertRefused(
        () -> site.ingest.accept(batch, List.of(staged)),
        ErrorCode.EXPIRED,
        "Send its files again");

    staged(batch, pages(0, 100, "text"));
    assertThat(site.publish()).hasSize(100);
    assertThat(site.ingest.accept(batch, List.of(staged)).duplicate()).isTrue();
  }

  private void staged(Submission batch, String lines) {
    site.ingest.accept(
        batch,
        List.of(site.ingest.stage("pages", "file", StreamCompression.UNSTATED, sent(lines))));
  }

  /** A snapshot's bodies are compressed on any storage. */
  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void shortArchiveIsKeptAsItCameInsteadOfBeingCompressedAgain(StreamCompression compression)
      throws IOException {
    String lines = pages(0, 3000, "x".repeat(2000)) + delete(1) + page(2, "a\\n\\u00e9").trim();
    byte[] archive =
        compression == StreamCompression.GZIP
            ? gzip(lines, "")
            : Zstd.compress(lines.getBytes(UTF_8));

    uploadSnapshot(compression, archive);

    Part.Original kept = site.lastBatch().parts().get(0).original();
    assertThat(site.lastBatch().parts()).hasSize(1);
    assertThat(kept.size()).isEqualTo(archive.length);
    assertThat(site.publish()).hasSize(2999).containsEntry("2", "a\né").doesNotContainKey("1");
  }

  @Test
  void archiveThatARunCouldNotRecogniseIsCopied() throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    archive.write(HexFormat.of().parseHex("502A4D1800000000"));
    archive.write(Zstd.compress(page("a", "after a skippable frame").getBytes(UTF_8)));

    uploadSnapshot(StreamCompression.ZSTD, archive.toByteArray());

    assertThat(site.publish()).isEqualTo(Map.of("a", "after a skippable frame"));
  }

  @Test
  void keptArchiveThatIsDamagedStopsTheRun() throws IOException {
    uploadSnapshot(StreamCompression.ZSTD, Zstd.compress(page("a", "good").getBytes(UTF_8)));
    String kept = site.lastBatch().parts().get(0).original().file();
    Path file = site.folder.resolve("store").resolve(kept);
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace("good", "evil"), ISO_8859_1);

    assertThatThrownBy(site::publish).hasMessageContainingAll(kept, "not what was accepted");
  }

  @Test
  void fileStagedForOtherFieldsIsRefused() {
    record Other(String url, long size) {}
    Input<Other> changed = Input.of("pages", Other.class, "url");
    JobCode next = JobCode.of("next", job -> job.output("copy", job.input(changed), "url"));
    StagedBatch staged =
        site.ingest.stage("pages", "file", StreamCompression.UNSTATED, sent(page("a", "b")));

    try (Ingest other = new Ingest(site.store, next, 1)) {
      assertRefused(() -> other.accept(Submission.fresh(), List.of(staged)), EXPIRED, "size");
    }
  }

  @Test
  void longUploadIsStreamedIntoOneFile() throws IOException {
    String html = "x".repeat(3000);

    upload(sent(pages(0, 7000, "old" + html) + pages(1, 7000, "new")));

    assertThat(site.uploads()).singleElement().asString().endsWith(".1.pack");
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
    UploadAdmission full = new UploadAdmission(0, Duration.ZERO);

    assertRefused(
        () ->
            full.receive(
                sent("a"),
                UploadWait.ALONE,
                first -> full.receive(sent("b"), UploadWait.ALONE, second -> 0)),
        OVERLOADED);
    assertThat(full.<Integer>receive(sent("c"), UploadWait.ALONE, later -> 1)).isEqualTo(1);
  }

  private void uploadSnapshot(StreamCompression compression, byte[] archive) {
    Submission snapshot = Submission.fresh().withKind(Submission.Kind.SNAPSHOT);
    site.ingest.submit(snapshot, "body", compression, new ByteArrayInputStream(archive));
  }

  private Submitted upload(InputStream lines) {
    return site.ingest.submit(Submission.fresh(), "body", StreamCompression.UNSTATED, lines);
  }

  private static InputStream sent(String lines) {
    return new ByteArrayInputStream(lines.getBytes(UTF_8));
  }
}
