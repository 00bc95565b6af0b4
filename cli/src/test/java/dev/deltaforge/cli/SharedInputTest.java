package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replay or reload asks before it may undo what another writer has put in the input. */
class SharedInputTest extends SourceCase {
  @BeforeEach
  void takeAFile() throws IOException {
    take("0.jsonl", "a=1 b=1");
  }

  @Test
  void aReloadAsksBeforeItUndoesASubmittedCorrection() throws IOException {
    submit("a=10");
    sync(store, "--reload").failed(2, "'correction'", "--reload --confirm overwrite");
    sync(store, "--reload", MISSING).failed(2, "another writer");
    assertThat(synced(store)).isEqualTo("a=10 b=1");
    assertThat(synced(store, "--reload", OVERWRITE)).isEqualTo("a=1 b=1");
  }

  @Test
  void aWriterCountsOnlyWhileNoRollbackHasUndoneIt() throws IOException {
    submit("a=666");
    take("1.jsonl", "b=2");
    json("rollback", store, "--to", 1);
    assertThat(synced(store, "--replay")).isEqualTo("a=1 b=2");

    json("rollback", store, "--to", 2);
    sync(store, "--skip").succeeded();
    sync(store, "--reload").failed(2, "another writer");
  }

  @Test
  void theSecondOfTwoReplaysAsks() throws IOException {
    addOther();
    write("../other/1.jsonl", "a=2");
    syncOther().succeeded();
    take("2.jsonl", "a=3");
    json("rollback", store, "--to", 1);

    assertThat(synced(store, "--replay")).isEqualTo("a=3 b=1");
    syncOther("--replay").failed(2, "source.in.", "--replay --confirm overwrite");
    syncOther("--skip").succeeded();
    assertThat(published(store)).isEqualTo("a=3 b=1");
  }

  @Test
  void aQuarantineIsNoWriterAndOutlastsAReloadOfTheSameRecord() {
    json("quarantine", store, "b");
    assertThat(sync(store, "--reload").err()).contains("by hand").doesNotContain("another writer");
    assertThat(synced(store, "--reload", OVERWRITE)).doesNotContain("b=");
  }

  private void submit(String items) throws IOException {
    Path file = Files.write(folder.resolve("correction.jsonl"), lines(items));
    json("submit", store, file, "--id", "correction");
  }
}
