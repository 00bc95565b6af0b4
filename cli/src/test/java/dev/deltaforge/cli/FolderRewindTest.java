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
  void aLongReloadIsOneBatch() throws IOException {
    for (int i = 1; i <= 1500; i++) {
      arrive(i + ".jsonl", "k=" + i);
    }
    synced(store);
    int before = accepted(store);
    arrive("1500.jsonl", "k=damaged");
    sync(store, "--reload", "--corrected=1500.jsonl").failed(2, "1500.jsonl");
    assertThat(accepted(store)).isEqualTo(before);

    arrive("1500.jsonl", "k=1501");
    assertThat(synced(store, "--reload", "--corrected=" + drop.resolve("1500.jsonl")))
        .isEqualTo("k=1501 z=1");
    assertThat(accepted(store)).isEqualTo(before + 1);
  }

  @Test
  void anOverwrittenFileIsNoCorrectionUnlessItIsNamed() throws IOException {
    take("monday.jsonl", "a=1");
    take("tuesday.jsonl", "k=2");
    rollBack();
    move("monday.jsonl", "../away");
    arrive("monday.jsonl", "k=3");
    sync(store, "--replay").failed(2, "monday.jsonl as it was", "--corrected");
    sync(store, "--replay", "--corrected=sunday.jsonl").failed(2, "no such file");
    assertThat(published(store)).isEqualTo("z=1");

    move("monday.jsonl", "next-monday.jsonl");
    move("../away", "monday.jsonl");
    assertThat(synced(store, "--replay")).isEqualTo("a=1 k=3 z=1");
    sync(store, "--replay", "--corrected=monday.jsonl").failed(2, "after a rollback");
  }

  @Test
  void otherBytesOfTheSameSizeAndTimeAreNotTaken() throws IOException {
    take("1.jsonl", "a=1");
    write("1.jsonl", "a=2", seconds);
    sync(store, "--reload").failed(2, "1.jsonl has its old size and time");
    assertThat(published(store)).isEqualTo("a=1 z=1");
  }

  @Test
  void aMovedFileIsMissingUntilItHasItsNameAgain() throws IOException {
    take("1.jsonl", "k=1");
    take("2.jsonl", "k=2");
    move("2.jsonl", "archived.jsonl");
    synced(store);
    sync(store, "--reload").failed(2, "are gone: 2.jsonl.");
    move("archived.jsonl", "2.jsonl");
    assertThat(synced(store, "--reload")).isEqualTo("k=2 z=1");
  }

  @Test
  void aFileThatAReplayWentWithoutStopsTheSourceWhenItComesBack() throws IOException {
    take("1.jsonl", "k=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    rollBack();
    assertThat(synced(store, "--replay", MISSING)).isEqualTo("k=2 z=1");
    move("../away", "1.jsonl");
    sync(store).failed(2, "1.jsonl has come back");
    assertThat(synced(store, "--skip", CHANGED)).isEqualTo("k=2 z=1");
  }

  @Test
  void aFileThatAReloadWentWithoutIsNotForgotten() throws IOException {
    take("1.jsonl", "k=1 a=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    assertThat(synced(store, "--reload", MISSING)).isEqualTo("a=1 k=2 z=1");
    rollBack();
    sync(store, "--replay").failed(2, "are gone: 1.jsonl");
    move("../away", "1.jsonl");
    assertThat(synced(store, "--replay")).isEqualTo("a=1 k=2 z=1");
  }

  @Test
  void aCorrectionThatWasNoticedBeforeTheRollbackKeepsItsPlace() throws IOException {
    take("1.jsonl", "k=1 typo=999");
    take("2.jsonl", "k=2");
    arrive("1.jsonl", "k=1 typo=9");
    sync(store).failed(2, "has changed");
    rollBack();
    assertThat(synced(store, "--replay", "--corrected=1.jsonl")).isEqualTo("k=2 typo=9 z=1");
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
  void aFileCanBeCorrectedAfterItsFolderHasMoved() throws IOException {
    take("1.jsonl", "k=1 typo=999");
    take("2.jsonl", "k=2");
    drop = Files.move(drop, folder.resolve("moved"));
    setRepeats("skip");
    synced(store);
    arrive("1.jsonl", "k=1 typo=9");
    rollBack();
    assertThat(synced(store, "--replay", "--corrected=1.jsonl")).isEqualTo("k=2 typo=9 z=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--reload", "--replay"})
  void aSkippedChangeStaysOut(String rewind) throws IOException {
    take("1.jsonl", "k=1");
    arrive("1.jsonl", "k=666");
    synced(store, "--skip", CHANGED);
    rollBack();
    sync(store, rewind).failed(2, "1.jsonl as it was");
    assertThat(synced(store, rewind, MISSING)).isEqualTo("z=1");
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
    assertThat(synced(store, "--replay", MISSING)).isEqualTo("k=1 z=1");
  }

  private void rollBack() {
    json("rollback", store, "--to", 1, "--confirm");
  }

  private void move(String from, String to) throws IOException {
    Files.move(drop.resolve(from), drop.resolve(to));
  }
}
