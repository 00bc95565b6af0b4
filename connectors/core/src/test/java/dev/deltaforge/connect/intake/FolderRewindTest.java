package dev.deltaforge.connect.intake;

import static dev.deltaforge.protocol.Resume.RELOAD;
import static dev.deltaforge.protocol.Resume.REPLAY;
import static dev.deltaforge.protocol.Resume.SKIP;
import static dev.deltaforge.protocol.SyncRequest.Consent.CHANGED;
import static dev.deltaforge.protocol.SyncRequest.Consent.MISSING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each content that a folder gave comes back at its place, or is named as missing. */
class FolderRewindTest extends FolderCase {
  @BeforeEach
  void publishTheFirstVersion() throws IOException {
    setOption("repeats", "skip");
    take("0.jsonl", "z=1");
  }

  @Test
  void aLongReloadIsOneBatch() throws IOException {
    for (int i = 1; i <= 1500; i++) {
      arrive(i + ".jsonl", "k=" + i);
    }
    synced();
    long before = store.accepted();
    arrive("1500.jsonl", "k=damaged");
    assertThat(refusal("in", correcting(RELOAD, "1500.jsonl"))).contains("1500.jsonl");
    assertThat(store.accepted()).isEqualTo(before);

    arrive("1500.jsonl", "k=1501");
    assertThat(synced(correcting(RELOAD, drop.resolve("1500.jsonl").toString())))
        .isEqualTo("k=1501 z=1");
    assertThat(store.accepted()).isEqualTo(before + 1);
  }

  @Test
  void anOverwrittenFileIsNoCorrectionUnlessItIsNamed() throws IOException {
    take("monday.jsonl", "a=1");
    take("tuesday.jsonl", "k=2");
    rollBack();
    move("monday.jsonl", "../away");
    arrive("monday.jsonl", "k=3");
    assertThat(refusal(REPLAY)).contains("monday.jsonl as it was", "--corrected");
    assertThat(refusal("in", correcting(REPLAY, "sunday.jsonl"))).contains("no such file");
    assertThat(published()).isEqualTo("z=1");

    move("monday.jsonl", "next-monday.jsonl");
    move("../away", "monday.jsonl");
    assertThat(synced(REPLAY)).isEqualTo("a=1 k=3 z=1");
    assertThat(refusal("in", correcting(REPLAY, "monday.jsonl"))).contains("after a rollback");
  }

  @Test
  void otherBytesOfTheSameSizeAndTimeAreNotTaken() throws IOException {
    take("1.jsonl", "a=1");
    write("1.jsonl", "a=2", seconds);
    assertThat(refusal(RELOAD)).contains("1.jsonl has its old size and time");
    assertThat(published()).isEqualTo("a=1 z=1");
  }

  @Test
  void aMovedFileIsMissingUntilItHasItsNameAgain() throws IOException {
    take("1.jsonl", "k=1");
    take("2.jsonl", "k=2");
    move("2.jsonl", "archived.jsonl");
    synced();
    assertThat(refusal(RELOAD)).contains("are gone: 2.jsonl.");
    move("archived.jsonl", "2.jsonl");
    assertThat(synced(RELOAD)).isEqualTo("k=2 z=1");
  }

  @Test
  void aFileThatAReplayWentWithoutStopsTheSourceWhenItComesBack() throws IOException {
    take("1.jsonl", "k=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    rollBack();
    assertThat(synced(REPLAY, MISSING)).isEqualTo("k=2 z=1");
    move("../away", "1.jsonl");
    assertThat(refusal()).contains("1.jsonl has come back");
    assertThat(synced(SKIP, CHANGED)).isEqualTo("k=2 z=1");
  }

  @Test
  void aFileThatAReloadWentWithoutIsNotForgotten() throws IOException {
    take("1.jsonl", "k=1 a=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    assertThat(synced(RELOAD, MISSING)).isEqualTo("a=1 k=2 z=1");
    rollBack();
    assertThat(refusal(REPLAY)).contains("are gone: 1.jsonl");
    move("../away", "1.jsonl");
    assertThat(synced(REPLAY)).isEqualTo("a=1 k=2 z=1");
  }

  @Test
  void aCorrectionThatWasNoticedBeforeTheRollbackKeepsItsPlace() throws IOException {
    take("1.jsonl", "k=1 typo=999");
    take("2.jsonl", "k=2");
    arrive("1.jsonl", "k=1 typo=9");
    assertThat(refusal()).contains("has changed");
    rollBack();
    assertThat(synced(correcting(REPLAY, "1.jsonl"))).isEqualTo("k=2 typo=9 z=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tie", "straggler", "reload"})
  void aFileThatMissedItsTurnStaysLate(String meanwhile) throws IOException {
    write("1.jsonl", "k=bad", 100);
    write("2.jsonl", "k=2", meanwhile.equals("tie") ? 100 : 101);
    assertThat(refusal()).contains("1.jsonl");
    move("1.jsonl", "../away");
    synced();
    if (meanwhile.equals("straggler")) {
      take("old.jsonl", "z=2");
    } else if (meanwhile.equals("reload")) {
      synced(RELOAD);
    }
    write("1.jsonl", "k=1", 200);
    assertThat(refusal()).contains("1.jsonl has come back");
  }

  @Test
  void aFileCanBeCorrectedAfterItsFolderHasMoved() throws IOException {
    take("1.jsonl", "k=1 typo=999");
    take("2.jsonl", "k=2");
    drop = Files.move(drop, folder.resolve("moved"));
    setOption("repeats", "skip");
    synced();
    arrive("1.jsonl", "k=1 typo=9");
    rollBack();
    assertThat(synced(correcting(REPLAY, "1.jsonl"))).isEqualTo("k=2 typo=9 z=1");
  }

  @ParameterizedTest
  @EnumSource(names = {"RELOAD", "REPLAY"})
  void aSkippedChangeStaysOut(Resume rewind) throws IOException {
    take("1.jsonl", "k=1");
    arrive("1.jsonl", "k=666");
    synced(SKIP, CHANGED);
    rollBack();
    assertThat(refusal(rewind)).contains("1.jsonl as it was");
    assertThat(synced(rewind, MISSING)).isEqualTo("z=1");
  }

  @Test
  void aRepeatThatIsNewDataStandsInForNoFile() throws IOException {
    setOption("repeats", "take");
    take("1.jsonl", "k=1");
    take("2.jsonl", "k=2");
    move("1.jsonl", "../away");
    rollBack();
    arrive("3.jsonl", "k=1");
    assertThat(refusal(REPLAY)).contains("1.jsonl");
    assertThat(synced(REPLAY, MISSING)).isEqualTo("k=1 z=1");
  }

  private void rollBack() {
    rollBackTo(1);
  }

  private void move(String from, String to) throws IOException {
    Files.move(drop.resolve(from), drop.resolve(to));
  }
}
