package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replay repeats what the old store decided about holds and poison records, and decides nothing.
 */
class ReplayDecisionsTest {
  private static Path jar;

  @TempDir Path folder;
  private Guarded job;
  private Path old;
  private Path backup;
  private Path restored;

  @BeforeAll
  static void compileTheJob(@TempDir Path jars) throws IOException {
    jar = Guarded.compile(jars);
  }

  @BeforeEach
  void publishTwoNotes() throws IOException {
    job = new Guarded(jar, folder);
    old = folder.resolve("old");
    backup = folder.resolve("backup");
    restored = folder.resolve("restored");
    job.giveJob("init", old, "1:").succeeded();
    submit("first", "a b", "x");
    json("run", old);
  }

  @ParameterizedTest
  @ValueSource(strings = {"input", "logs/versions"})
  void aHeldBatchStaysHeldUnderANewJob(String lost) throws IOException {
    json("backup", old, backup);
    submit("edit", "b", "y");
    goLive("2:");
    submit("mistake", "a", null);
    assertHeld(old);

    replayWithout(lost);

    assertHeld(restored);
    assertThat(labels()).isEqualTo("a=2:x b=2:y");
  }

  @Test
  void aBatchIsJudgedByTheLargestSizeThatTheOldStoreSaw() throws IOException {
    json("backup", old, backup);
    submit("growth", "c d e f g h", "x");
    json("run", old);
    submit("loss", "g h", null);
    json("run", old);
    submit("more-loss", "f", null);
    assertHeld(old);

    replayWithout("input");

    assertHeld(restored);
    assertThat(labels()).isEqualTo("a=1:x b=1:x c=1:x d=1:x e=1:x f=1:x");
  }

  @Test
  void aHeldRollbackStaysHeld() throws IOException {
    json("backup", old, backup);
    submit("edit", "a", "y");
    long edited = json("run", old).get("version").asLong();
    submit("growth", "c d", "x");
    json("run", old);
    json("rollback", old, "--to", edited, "--confirm");
    assertHeld(old);

    replayWithout("input");

    assertHeld(restored);
    assertThat(labels()).isEqualTo("a=1:y b=1:x c=1:x d=1:x");
    approve(restored);
    assertThat(labels()).isEqualTo("a=1:y b=1:x");
  }

  @Test
  void anEqualResultNeedsNoSecondApproval() throws IOException {
    json("backup", old, backup);
    submit("meant", "a", null);
    assertHeld(old);
    approve(old);
    submit("pending", "b", "y");

    replayWithout("input");

    json("run", restored);
    assertThat(labels()).isEqualTo("b=1:y");
  }

  @Test
  void anotherResultIsHeld() throws IOException {
    json("backup", old, backup);
    submit("note", "c", "x");
    job.submit(old, "draft", "drafts", "c", "x").succeeded();
    goLive("2:");

    replayWithout("input", "--skip", "note");

    assertHeld(restored);
    assertThat(Guarded.rows(restored, "orphans")).isEmpty();
    approve(restored);
    assertThat(labels()).isEqualTo("a=2:x b=2:x");
  }

  @Test
  void aHeldFirstLoadIsNotPublished() throws IOException {
    old = folder.resolve("new");
    job.giveJob("init", old, "1:").succeeded();
    job.submit(old, "draft", "drafts", "c", "x").succeeded();
    assertHeld(old);
    json("backup", old, backup, "--partitions=3");

    json("restore", backup, restored, "--catch-up-from", old);

    assertHeld(restored);
  }

  @Test
  void aPoisonRecordThatWasOnlyPendingIsNotRun() throws IOException {
    json("backup", old, backup);
    goLive("2:");
    submit("bad", "c", "boom");
    submit("later", "d", "x");

    replayWithout("logs/versions");

    assertThat(labels()).isEqualTo("a=2:x b=2:x");
    assertThat(json("batches", restored).findValuesAsText("id")).contains("bad", "later");
  }

  @Test
  void aRecordThatARunQuarantinedStaysOutThoughTheNewJobCouldMapIt() throws IOException {
    json("backup", old, backup);
    submit("bad", "c", "boom");
    json("run", old, "--on-poison=quarantine");
    goLive("fixed:");

    replayWithout("input");

    json("run", restored);
    assertThat(labels()).isEqualTo("a=fixed:x b=fixed:x");
    assertThat(json("quarantined", restored).findValuesAsText("id")).containsExactly("c");
  }

  @Test
  void aRecordOverItsBudgetDoesNotTakeThePlaceOfAnotherInQuarantine() throws IOException {
    json("backup", old, backup);
    submit("bad", "c", "boom");
    json("run", old, "--on-poison=quarantine");
    submit("corrected", "c", "slow");
    goLive("slow:");

    replayWithout("input", "--record-budget=1s");

    json("run", restored);
    assertThat(labels()).isEqualTo("a=slow:x b=slow:x c=slow:slow");
  }

  @Test
  void aSkippedBatchOverSeveralInputsStopsNoRun() throws IOException {
    json("backup", old, backup);
    Path file = job.write("both.jsonl", "c", "x");
    json("submit", old, "--id=joint", "--into", "notes=" + file, "drafts=" + file);
    submit("later", "d", "x");

    replayWithout("input", "--skip", "joint");

    json("run", restored);
    assertThat(labels()).isEqualTo("a=1:x b=1:x d=1:x");
  }

  @Test
  void norDoesOneThatFormatSixLeftWithoutAnInput() {
    try (Store store = Store.open(new LocalStorage(old))) {
      store.history().acceptPlaceholder("joint", "", "skipped");
    }

    assertThat(json("run", old).get("input_version").asLong()).isEqualTo(2);
  }

  @Test
  void aDeploymentThatItsNewCheckHoldsStaysHeld() throws IOException {
    json("backup", old, backup);
    job.submit(old, "draft", "drafts", "a", "x").succeeded();
    json("run", old);
    job.giveJob("deploy", old, "strict:").succeeded();
    assertHeld(old);
    replayWithout("input");

    assertHeld(restored);
  }

  @Test
  void aWaitingDeploymentDoesNotPublishAHeldBatch() throws IOException {
    job.submit(old, "orphan", "drafts", "c", "x").succeeded();
    assertHeld(old);
    approve(old);
    json("backup", old, backup);
    job.submit(old, "corrected", "drafts", "c", null).succeeded();
    submit("edit", "b", "y");
    json("run", old);
    job.submit(old, "again", "drafts", "c", "x").succeeded();
    job.giveJob("deploy", old, "2:").succeeded();
    assertHeld(old);
    replayWithout("input");

    assertHeld(restored);
    assertThat(Guarded.rows(restored, "orphans")).isEmpty();
  }

  @Test
  void aHeldBatchStaysHeldInAReplayOfAReplay() throws IOException {
    json("backup", old, backup);
    submit("growth", "c d e f", "x");
    json("run", old);
    submit("loss", "d e f", null);
    assertHeld(old);
    replayWithout("input");
    Path copy = folder.resolve("copy");
    Path newer = folder.resolve("newer");
    json("backup", restored, copy, "--partitions=3");
    json("restore", copy, newer, "--catch-up-from", restored);

    assertHeld(newer);
    assertThat(Guarded.rows(newer, "labels")).endsWith("f=1:x");
  }

  @Test
  void aRepeatedReplayBringsACutover() throws IOException {
    json("backup", old, backup, "--partitions=3");
    goLive("2:");
    job.giveJob("deploy", old, "3:").succeeded();
    json("restore", backup, restored, "--catch-up-from", old);
    json("run", old);
    List<String> lacking = new ArrayList<>();
    LeftBehind.find(restored.toString(), old.toString(), lacking::add);
    json("restore", backup, restored, "--catch-up-from", old, "--take-over");

    assertThat(labels()).isEqualTo("a=3:x b=3:x");
    assertThat(lacking).singleElement().asString().contains("the cutover of deployment 3");
  }

  @ParameterizedTest
  @CsvSource({"1:, input", "2:, input", "1:, logs/versions", "2:, logs/versions"})
  void aQuarantineWhoseRunDiedIsNotRepeatedOnceItsVersionHasExpired(String prefix, String lost)
      throws IOException {
    json("backup", old, backup);
    submit("flaky", "c d", "x");
    leaveTheQuarantineOfADeadRun("c");
    goLive(prefix);
    json("quarantine", old, "d", "--input=notes");
    json("run", old, "--keep=1", "--keep-for=0");
    replayWithout(lost);
    json("run", restored);

    assertThat(labels()).isEqualTo("a=%1$sx b=%1$sx c=%1$sx".formatted(prefix));
  }

  private void leaveTheQuarantineOfADeadRun(String key) {
    Path twin = folder.resolve("twin");
    json("backup", old, twin);
    json("quarantine", twin, key, "--input=notes");
    try (Store other = Store.open(new LocalStorage(twin));
        Store store = Store.open(new LocalStorage(old));
        Upload upload = store.upload()) {
      Batch named = other.batches(store.accepted(), other.accepted()).get(0);
      String content = Batch.AUTOMATIC_QUARANTINE + "2 " + store.head().job();
      upload.accept(Batch.of("dead", "notes", content, named.received(), named.operation()));
    }
  }

  private void submit(String id, String keys, String text) throws IOException {
    job.submit(old, id, "notes", keys, text).succeeded();
  }

  private void goLive(String prefix) throws IOException {
    job.giveJob("deploy", old, prefix).succeeded();
    json("run", old);
  }

  private void replayWithout(String lost, Object... options) throws IOException {
    Folders.damage(old.resolve(lost));
    Stream<Object> command =
        Stream.of("restore", backup, restored, "--catch-up-from", old, "--batches", job.batches());
    assertThat(json(Stream.concat(command, Stream.of(options)).toArray()).get("catch_up").asText())
        .isEqualTo("replay");
  }

  private static void assertHeld(Path store) {
    run("run", store).failed(1, "A check holds");
  }

  private static void approve(Path store) {
    json("approve", store, "--hold", json("status", store).get("holds").get(0).get("id").asText());
    json("run", store);
  }

  private String labels() {
    return Guarded.rows(restored, "labels");
  }
}
