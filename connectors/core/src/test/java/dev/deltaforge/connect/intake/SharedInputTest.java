package dev.deltaforge.connect.intake;

import static dev.deltaforge.protocol.Resume.NONE;
import static dev.deltaforge.protocol.Resume.RELOAD;
import static dev.deltaforge.protocol.Resume.REPLAY;
import static dev.deltaforge.protocol.Resume.SKIP;
import static dev.deltaforge.protocol.SyncRequest.Consent.MISSING;
import static dev.deltaforge.protocol.SyncRequest.Consent.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replay or reload asks before it may undo what another writer has put in the input. */
class SharedInputTest extends FolderCase {
  @BeforeEach
  void takeAFile() throws IOException {
    take("0.jsonl", "a=1 b=1");
  }

  @Test
  void aReloadAsksBeforeItUndoesASubmittedCorrection() throws IOException {
    submit("a=10");
    assertThat(refusal(RELOAD)).contains("'correction'", "--reload --confirm overwrite");
    assertThat(refusal(RELOAD, MISSING)).contains("another writer");
    assertThat(synced()).isEqualTo("a=10 b=1");
    assertThat(synced(RELOAD, OVERWRITE)).isEqualTo("a=1 b=1");
  }

  @Test
  void aWriterCountsOnlyWhileNoRollbackHasUndoneIt() throws IOException {
    submit("a=666");
    take("1.jsonl", "b=2");
    rollBackTo(1);
    assertThat(synced(REPLAY)).isEqualTo("a=1 b=2");

    rollBackTo(2);
    sync("in", request(SKIP));
    assertThat(refusal(RELOAD)).contains("another writer");
  }

  @Test
  void theSecondOfTwoReplaysAsks() throws IOException {
    add("other", Files.createDirectory(folder.resolve("other")), Map.of());
    arrive("../other/1.jsonl", "a=2");
    sync("other", request(NONE));
    take("2.jsonl", "a=3");
    rollBackTo(1);

    assertThat(synced(REPLAY)).isEqualTo("a=3 b=1");
    assertThat(refusal("other", request(REPLAY)))
        .contains("source.in.", "--replay --confirm overwrite");
    sync("other", request(SKIP));
    assertThat(published()).isEqualTo("a=3 b=1");
  }

  @Test
  void aQuarantineIsNoWriterAndOutlastsAReloadOfTheSameRecord() {
    new Quarantines(store, driver.job()).quarantine(QuarantineRequest.of("items", List.of("b")));
    assertThat(refusal(RELOAD)).contains("by hand").doesNotContain("another writer");
    assertThat(synced(RELOAD, OVERWRITE)).doesNotContain("b=");
  }

  private void submit(String items) throws IOException {
    Path file = Files.write(folder.resolve("correction.jsonl"), lines(items));
    driver.ingest().submit(Submission.fresh().withId("correction"), List.of(file));
  }
}
