package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one job has refused, a later job must not accept from a try that was held up. */
class RefusalsAcrossDeploymentsTest {
  private static final String ROW = "public record Row(String id) {}";
  private static final String BANNED = "{'id':'banned'}";
  private static final Submission MONDAY = Submission.fresh().withId("monday");

  @TempDir Path folder;
  private ChangingStore site;

  @BeforeEach
  void deployAStrictJob() {
    site = new ChangingStore(folder);
    deployBanning("banned");
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aRefusedUploadStaysRefusedAsAFileAndInABackup() throws IOException {
    // The parser stops at the bad line, long before the end.
    String lines = BANNED + "\n{'id':'%s'}".formatted("x".repeat(1000)).repeat(30_000);
    assertThatThrownBy(() -> site.submit(MONDAY, lines)).hasMessageContaining("line 1");
    site = site.moveToBackup();
    deployBanning("nothing");
    Path file = Files.write(folder.resolve("a.jsonl"), ChangingStore.bytesOf(lines));

    assertRefusedBefore(() -> site.submit(MONDAY.withInput("rows"), lines));
    assertRefusedBefore(() -> site.ingest.submit(MONDAY, List.of(file)));
    assertThat(site.submit(MONDAY, lines, "{'id':'more'}").duplicate()).isFalse();
  }

  @Test
  void aCopyThatWasCompressedAtAnotherTimeIsTheSameRequest() {
    assertThatThrownBy(() -> submitGzippedAt(2, BANNED)).hasMessageContaining("line 1");
    deployBanning("nothing");

    assertRefusedBefore(() -> submitGzippedAt(1, BANNED));
    assertThatCode(() -> submitGzippedAt(2, "{'id':'passed'}")).doesNotThrowAnyException();
  }

  @Test
  void aCopyThatWasCompressedInAnotherWayIsTheSameRequest() {
    String lines = BANNED + "\n{'id':'%s'}".formatted("x".repeat(1000)).repeat(30_000);
    assertThatThrownBy(() -> submitGzippedAt(2, lines)).hasMessageContaining("line 1");
    deployBanning("nothing");

    InputStream zstd = new ByteArrayInputStream(Zstd.compress(ChangingStore.bytesOf(lines)));
    assertRefusedBefore(() -> site.ingest.submit(MONDAY, "a", StreamCompression.ZSTD, zstd));
    assertRefusedBefore(() -> site.submit(MONDAY, lines));
  }

  @Test
  void aRefusedPipeIsRemembered() throws Exception {
    String lines = BANNED + "\n{'id':'%s'}".formatted("x".repeat(1000)).repeat(30_000);
    Path file = Files.write(folder.resolve("a.jsonl"), ChangingStore.bytesOf(lines));
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("cp", file.toString(), pipe.toString()).start();
    assertThatThrownBy(() -> site.ingest.submit(MONDAY, List.of(pipe)))
        .hasMessageContaining("line 1");
    writer.waitFor();
    deployBanning("nothing");

    assertRefusedBefore(() -> site.submit(MONDAY, lines));
  }

  @Test
  void theRefusalOfAStagedFileShutsOutEarlierReceiptsForIt() {
    List<StagedBatch> heldUp = List.of(stage("{'id':'sound'}"), stage("{'id':'doubtful'}"));
    deployBanning("doubtful");
    assertThatThrownBy(() -> stage("{'id':'doubtful'}")).hasMessageContaining("line 1");
    deployBanning("nothing");

    assertRefusedBefore(() -> site.ingest.accept(MONDAY, heldUp));
    assertThat(site.ingest.accept(MONDAY, heldUp.subList(0, 1)).duplicate()).isFalse();
  }

  @Test
  void aFileInTheInboxMayBeCorrectedInPlace() throws IOException {
    Path file = Files.write(folder.resolve("store/inbox/a.jsonl"), ChangingStore.bytesOf(BANNED));
    assertThatThrownBy(() -> site.ingest.submit(MONDAY, List.of(file)))
        .hasMessageContaining("line 1");
    deployBanning("nothing");
    assertRefusedBefore(() -> site.ingest.submit(MONDAY, List.of(file)));

    Files.write(file, ChangingStore.bytesOf("{'id':'passed'}"));

    assertThat(site.ingest.submit(MONDAY, List.of(file)).duplicate()).isFalse();
  }

  private void deployBanning(String word) {
    site.deploy(ROW, word);
    site.run();
  }

  private void submitGzippedAt(int epochSecond, String line) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(ChangingStore.bytesOf(line));
    }
    byte[] bytes = packed.toByteArray();
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(4, epochSecond);
    site.ingest.submit(
        MONDAY, "a.jsonl.gz", StreamCompression.UNSTATED, new ByteArrayInputStream(bytes));
  }

  private StagedBatch stage(String line) {
    InputStream lines = new ByteArrayInputStream(ChangingStore.bytesOf(line));
    return site.ingest.stage(MONDAY, "file", StreamCompression.UNSTATED, lines, UploadWait.ALONE);
  }

  private static void assertRefusedBefore(ThrowingCallable request) {
    assertThatThrownBy(request).hasMessageContaining("send it under a new id");
  }
}
