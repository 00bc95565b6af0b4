package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each content that a folder gave comes back at its place, or is named as missing. */
class FolderRewindTest extends SourceCase {
  @BeforeEach
  void publishTheFirstVersion() throws IOException {
    setRepeats("skip");
    take("0.jsonl", "z=1");
  }

  @Test
  void bothContentsOfAReusedNameAreReplayed() throws IOException {
    take("today.jsonl", "a=1 b=1");
    move("today.jsonl", "../away");
    arrive("today.jsonl", "b=2");
    synced(store, "--replay-changed");
    rollBack();
    sync(store, "--replay").failed(2, "today.jsonl as it was");
    move("../away", "monday.jsonl");
    assertThat(synced(store, "--replay")).isEqualTo("a=1 b=2 z=1");
    assertThat(synced(store, "--reload")).isEqualTo("a=1 b=2 z=1");
  }

  @Test
  void newBytesUnderTheNameOfAnArchivedFileAreNotTakenForItsCorrection() throws IOException {
    take("today.jsonl", "a=1");
    move("today.jsonl", "monday.jsonl");
    arrive("today.jsonl", "b=2");
    rollBack();
    sync(store, "--replay").failed(2, "today.jsonl as monday.jsonl has it");
    move("today.jsonl", "tuesday.jsonl");
    assertThat(synced(store, "--replay")).isEqualTo("a=1 b=2 z=1");
  }

  @Test
  void aCorrectionThatWasNoticedBeforeTheRollbackKeepsItsPlace() throws IOException {
    take("1.jsonl", "k=1 typo=999");
    take("2.jsonl", "k=2");
    arrive("1.jsonl", "k=1 typo=9");
    sync(store).failed(2, "has changed");
    rollBack();
    assertThat(synced(store, "--replay")).isEqualTo("k=2 typo=9 z=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tie", "straggler", "reload"})
  void aFileThatMissedItsTurnStaysLate(String meanwhile) throws IOException {
    write("1.jsonl", "k=bad", 100);
    write("2.jsonl", "k=2", meanwhile.equals("tie") ? 100 : 101);
    sync(store).failed(2, "1.jsonl");
    move("1.jsonl", "../away");
    synced(store);
    if (meanwhile.equals("straggler")) {
      take("old.jsonl", "z=2");
    } else if (meanwhile.equals("reload")) {
      synced(store, "--reload");
    }
    write("1.jsonl", "k=1", 200);
    sync(store).failed(2, "1.jsonl has come back");
  }

  @Test
  void anArchivedFileKeepsItsPlaceAmongFilesOfTheSameTime() throws IOException {
    write("1.jsonl", "k=1", 100);
    write("2.jsonl", "k=2", 100);
    synced(store);
    move("1.jsonl", "archived.jsonl");
    assertThat(synced(store, "--reload")).isEqualTo("k=2 z=1");
  }

  @Test
  void anotherFoldersFilesHaveTheirOwnOrder() throws IOException {
    take("east.jsonl", "k=1");
    take("west.jsonl", "k=2");
    drop = folder.resolve("new");
    arrive("west.jsonl", "k=3");
    arrive("east.jsonl", "k=4");
    setRepeats("skip");
    sync(store).failed(2, "has changed");
    sync(store, "--reload").failed(2, "east.jsonl as it was");
    assertThat(synced(store, "--reload-remaining")).isEqualTo("k=4 z=1");
    assertThat(synced(store, "--reload")).isEqualTo("k=4 z=1");
  }

  @Test
  void aFileCanBeCorrectedAfterItsFolderHasMoved() throws IOException {
    take("1.jsonl", "k=1 typo=999");
    take("2.jsonl", "k=2");
    drop = Files.move(drop, folder.resolve("moved"));
    setRepeats("skip");
    synced(store);
    arrive("1.jsonl", "k=1 typo=9");
    rollBack();
    assertThat(synced(store, "--replay")).isEqualTo("k=2 typo=9 z=1");
  }

  @Test
  void aFileThatAReloadWentWithoutIsNotForgotten() throws IOException {
    take("1.jsonl", "k=1 a=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    synced(store, "--reload-remaining");
    move("../away", "archived.jsonl");
    sync(store).failed(2, "archived.jsonl has the content");
    assertThat(synced(store, "--skip-changed")).isEqualTo("a=1 k=2 z=1");
    rollBack();
    assertThat(synced(store, "--replay")).isEqualTo("a=1 k=2 z=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--reload", "--replay"})
  void aSkippedChangeStaysOut(String rewind) throws IOException {
    take("1.jsonl", "k=1");
    arrive("1.jsonl", "k=666");
    synced(store, "--skip-changed");
    rollBack();
    sync(store, rewind).failed(2, "1.jsonl as it was");
    assertThat(synced(store, rewind + "-remaining")).isEqualTo("z=1");
  }

  @Test
  void aRepeatThatIsNewDataStandsInForNoFile() throws IOException {
    setRepeats("take");
    take("1.jsonl", "k=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    rollBack();
    arrive("3.jsonl", "k=1");
    sync(store, "--replay").failed(2, "1.jsonl");
    assertThat(synced(store, "--replay-remaining")).isEqualTo("k=1 z=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsDeletedDuringAReplayIsMissed(boolean rollsBackAgain) throws IOException {
    // These fill the replay's first batch.
    for (int i = 1; i <= 1000; i++) {
      arrive(i + ".jsonl", "k=" + i);
    }
    arrive("wrong.jsonl", "a=999");
    take("good.jsonl", "b=1");
    rollBack();
    arrive("wrong.jsonl", "a=one");
    sync(store, "--replay").failed(2, "wrong.jsonl");
    arrive("wrong.jsonl", "a=1");
    move("good.jsonl", "../away");
    arrive("new.jsonl", "c=1");
    if (rollsBackAgain) {
      rollBack();
      sync(store, "--replay").failed(2, "are gone: good.jsonl");
      assertThat(synced(store, "--replay-remaining")).isEqualTo("a=1 c=1 k=1000 z=1");
    } else {
      sync(store).failed(2, "1 of the files", "--skip-changed");
      move("../away", "good.jsonl");
      assertThat(synced(store)).isEqualTo("a=1 b=1 c=1 k=1000 z=1");
    }
  }

  @Test
  void aLongReloadThatMeetsABadFileChangesNothing() throws IOException {
    for (int i = 1; i <= 1000; i++) {
      arrive(i + ".jsonl", "k=" + i);
    }
    take("last.jsonl", "k=1001");
    arrive("last.jsonl", "k=damaged");
    sync(store, "--reload").failed(2, "last.jsonl");
    assertThat(published(store)).isEqualTo("k=1001 z=1");

    arrive("last.jsonl", "k=1002");
    assertThat(synced(store, "--reload")).isEqualTo("k=1002 z=1");
  }

  private void rollBack() {
    json("rollback", store, "--to", 1, "--confirm");
  }

  private void move(String from, String to) throws IOException {
    Files.move(drop.resolve(from), drop.resolve(to));
  }
}
