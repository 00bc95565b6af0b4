package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two folders fill one input, and a replay takes their files in the order of the first time. */
class SharedInputTest extends SourceCase {
  private static final String ALL = "x=2 y=3 z=1";

  @BeforeEach
  void takeFilesInTurnAndRollBack() throws IOException {
    addOther();
    take("0.jsonl", "z=1");
    take("1.jsonl", "x=1");
    write("../other/2.jsonl", "x=2 y=2");
    syncOther().succeeded();
    take("3.jsonl", "y=3");
    json("rollback", store, "--to", 1, "--confirm");
  }

  @Test
  void aReplayWaitsForTheOtherSourcesOlderFiles() {
    assertThat(sync(store, "--replay").succeeded().out())
        .contains("3.jsonl comes after files of the source 'other'");
    assertThat(published(store)).isEqualTo("x=1 z=1");
    syncOther("--replay").succeeded();
    assertThat(published(store)).isEqualTo(ALL);
  }

  @Test
  void aReplayThatWaitedCanBeRolledBackTo() throws IOException {
    syncOther("--replay").succeeded();
    long waiting = json("run", store).get("version").asLong();
    assertThat(synced(store, "--replay")).isEqualTo(ALL);

    json("rollback", store, "--to", waiting, "--confirm");
    Files.delete(folder.resolve("other/2.jsonl"));
    sync(store, "--replay").succeeded();
    syncOther("--replay").failed(2, "are gone: 2.jsonl");
    syncOther("--replay-remaining").succeeded();
    assertThat(published(store)).isEqualTo("x=1 y=3 z=1");
  }

  @Test
  void theFoldersOfAnOrderedInputTakeTurnsToo() throws IOException {
    Path jar = folder.resolve("ordered.jar");
    Jars.orderedSizes(jar, Shop.PLAIN);
    store = folder.resolve("ordered");
    json("init", store, "--pipeline", "com.example.Sizes", "--jar", jar, "--partitions", 2);
    json("source", "add", store, "in", "--from", drop);
    synced(store);
    take("4.jsonl", "w=4");
    Files.writeString(
        folder.resolve("other/2.jsonl"), "{\"id\": \"w\", \"deleted\": true, \"size\": null}\n");
    addOther();
    syncOther().succeeded();
    assertThat(published(store)).isEqualTo("x=1 y=3 z=1");

    json("rollback", store, "--to", 1, "--confirm");
    syncOther("--replay").succeeded();
    assertThat(synced(store, "--replay")).isEqualTo("x=1 y=3 z=1");
  }

  @Test
  void aReloadAsksBeforeItUndoesTheOtherSourcesNewerFiles() {
    syncOther("--replay").succeeded();
    sync(store, "--replay").succeeded();

    sync(store, "--reload").failed(2, "'other' has already taken newer", "--reload-remaining");
    assertThat(synced(store)).isEqualTo(ALL);
    assertThat(synced(store, "--reload-remaining")).isEqualTo("x=1 y=3 z=1");
  }

  @Test
  void aFileThatAReloadWentWithoutStillCountsAsNewer() throws IOException {
    syncOther("--replay").succeeded();
    sync(store, "--replay").succeeded();
    Files.delete(drop.resolve("3.jsonl"));
    sync(store, "--reload-remaining").succeeded();

    syncOther("--reload").failed(2, "'in' has already taken newer");
  }

  @Test
  void aReloadWithoutItsMarksAsksToo() throws IOException {
    syncOther("--replay").succeeded();
    sync(store, "--replay").succeeded();
    for (Path file : marksOf(store)) {
      Files.delete(file);
    }
    sync(store, "--reload").failed(2, "'other' has already taken newer");
  }

  @Test
  void aReloadOfTheNewestFilesNeedsNoConsent() {
    sync(store, "--skip").succeeded();
    syncOther("--replay").succeeded();
    syncOther("--reload").succeeded();
    assertThat(published(store)).isEqualTo("x=2 y=2 z=1");
  }

  @Test
  void aSkipEndsTheWait() {
    sync(store, "--replay").succeeded();
    syncOther("--skip").succeeded();
    assertThat(published(store)).isEqualTo("x=1 y=3 z=1");
  }

  @Test
  void aNewFileComesAfterTheOtherSourcesReplay() throws IOException {
    arrive("4.jsonl", "x=4");
    sync(store, "--skip").succeeded();
    syncOther("--replay").succeeded();
    assertThat(synced(store)).isEqualTo("x=4 y=2 z=1");
  }

  @Test
  void aRemovedSourceHoldsNothingUpAndIsToldThatItsTurnHasPassed() throws IOException {
    json("source", "remove", store, "other");
    assertThat(synced(store, "--replay")).isEqualTo("x=1 y=3 z=1");
    addOther();
    syncOther("--replay").failed(2, "'in' has already taken newer files");
  }
}
