package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A producer that is told of a refusal sends its records under a new id, over newer ones. */
class RepeatedBatchesTest {
  private static final String PLAIN = "public record Row(String id, int size) {}";
  private static final String WITHOUT_SIZE = "public record Row(String id) {}";
  private static final String LINE = "{'id':'later banned','size':1}";
  private static final Submission MONDAY = Submission.fresh().withId("monday").withInput("rows");
  private static final Submission TUESDAY = MONDAY.withId("tuesday");
  private static final Submitted DUPLICATE = new Submitted(1, true, 0);

  @TempDir Path folder;
  private ChangingStore site;

  @BeforeEach
  void acceptABatch() {
    site = new ChangingStore(folder);
    site.deploy(PLAIN);
    site.submit(MONDAY, LINE);
    site.run();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aStricterCheckHasNoSayInARepeat() {
    site.deploy(PLAIN, "banned");
    StagedBatch unchecked = stage(MONDAY, LINE);

    assertThat(site.submit(MONDAY, LINE)).isEqualTo(DUPLICATE);
    assertThat(site.ingest.accept(MONDAY, List.of(unchecked))).isEqualTo(DUPLICATE);
    assertFails(ErrorCode.ID_REUSED, () -> site.submit(MONDAY, LINE, LINE));
    assertFails(ErrorCode.BAD_USAGE, () -> site.ingest.accept(TUESDAY, List.of(unchecked)));
    assertThatThrownBy(() -> site.submit(MONDAY, "{")).hasMessageContaining("accepted before");
  }

  @Test
  void aRepeatIsToldOfFieldsThatItsFirstTryCouldNotKeep() {
    String coloured = "{'id':'b','size':1,'colour':'red'}";
    site.submit(TUESDAY, coloured);
    assertThat(site.submit(TUESDAY, coloured).lacksNewFields()).isFalse();
    site.deploy("public record Row(String id, int size, java.util.Optional<String> colour) {}");
    site.run();

    assertThat(site.submit(TUESDAY, coloured))
        .isEqualTo(
            new Submitted(2, true, 0, List.of(), 0, Submitted.Refetch.NONE, true, List.of(), 0));
    site.submit(MONDAY.withId("again"), coloured);
    assertThat(site.submit(MONDAY.withId("again"), coloured).lacksNewFields()).isFalse();
  }

  @Test
  void batchesOfADroppedInputAreStillDuplicates() throws IOException {
    QuarantineRequest quarantine = QuarantineRequest.of("rows", List.of("later banned"));
    site.quarantines().quarantine(quarantine);
    String source =
        """
        public class Mine implements Job {
          public record Other(long id) {}
          public void define(Pipeline job) {
            job.output("copy", job.input(Input.of("others", Other.class, "id")), "id");
          }
        }""";
    Jobs.deploy(
        site.store, "Mine", List.of(JobJars.build(folder, folder.resolve("other.jar"), source)));
    site.run();

    assertThat(site.submit(MONDAY, LINE)).isEqualTo(DUPLICATE);
    assertThat(site.submit(Submission.fresh().withId("monday"), LINE)).isEqualTo(DUPLICATE);
    assertThat(site.quarantines().quarantine(quarantine).duplicate()).isTrue();
    assertFails(ErrorCode.ID_REUSED, () -> site.submit(MONDAY, LINE, LINE));
    assertFails(ErrorCode.NOT_FOUND, () -> site.submit(TUESDAY, LINE));
  }

  @Test
  void filesFromBothSidesOfADropAreStagedAgainSoThatTheirBatchCanBeRepeated() {
    StagedBatch early = stage(TUESDAY, LINE);
    site.deploy(WITHOUT_SIZE);
    site.run();
    StagedBatch late = stage(TUESDAY, LINE);

    assertThatThrownBy(() -> site.ingest.accept(TUESDAY, List.of(early, late)))
        .hasMessageContaining("Send its files again");
    site.ingest.accept(TUESDAY, List.of(stage(TUESDAY, LINE), late));
    assertThat(site.submit(TUESDAY, LINE, LINE).duplicate()).isTrue();
  }

  @Test
  void filesThatCannotBeComparedAreNotToldToTakeANewId() {
    site.deploy(WITHOUT_SIZE);
    site.run();
    StagedBatch unnamed = stage(Submission.fresh(), LINE);

    assertThatThrownBy(() -> site.ingest.accept(MONDAY, List.of(unnamed)))
        .hasMessageContainingAll("accepted before", "DeltaForge-Batch")
        .hasMessageNotContaining("new id");
  }

  @Test
  void aTryThatAnotherOvertakesUnderALaxerJobIsToldToTryAgain() {
    String line = "{'id':'forbidden','size':1}";
    InputStream overtaking =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public void close() {
            site.deploy(PLAIN, "other");
            site.run();
            site.submit(TUESDAY, line);
          }
        };
    InputStream body =
        new SequenceInputStream(overtaking, new ByteArrayInputStream(ChangingStore.bytesOf(line)));

    assertFails(
        ErrorCode.UNAVAILABLE,
        () -> site.ingest.submit(TUESDAY, "body", StreamCompression.UNSTATED, body));
    assertThat(site.submit(TUESDAY, line).duplicate()).isTrue();
  }

  private static void assertFails(ErrorCode code, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            DeltaForgeException.class,
            e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
  }

  private StagedBatch stage(Submission batch, String line) {
    InputStream lines = new ByteArrayInputStream(ChangingStore.bytesOf(line));
    return site.ingest.stage(batch, "file", StreamCompression.UNSTATED, lines, UploadWait.ALONE);
  }
}
