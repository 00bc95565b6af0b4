package dev.deltaforge.connect.intake;

import static dev.deltaforge.protocol.Resume.RELOAD;
import static dev.deltaforge.protocol.Resume.REPLAY;
import static dev.deltaforge.protocol.Resume.SKIP;
import static dev.deltaforge.protocol.SyncRequest.Consent.CHANGED;
import static dev.deltaforge.protocol.SyncRequest.Consent.MISSING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.connect.ConnectorRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A folder's files count once each, and keep their places. */
class FolderOrderTest extends FolderCase {
  @Test
  void placesOutlastTheSourceAndDoNotHideASkip() throws IOException {
    take("1.jsonl", "a=1");
    take("wrong.jsonl", "a=666");
    arrive("bad.jsonl", "b=one");
    arrive("later.jsonl", "b=2");
    assertThat(refusal()).contains("bad.jsonl");
    rollBackTo(1);
    long undone = driver.run().version();
    setOption("repeats", "skip");
    arrive("bad.jsonl", "b=1");
    assertThat(synced(SKIP)).isEqualTo("a=1 b=2");

    rollBackTo(undone);
    assertThat(synced(REPLAY)).isEqualTo("a=1 b=2");
  }

  @Test
  void correctedFilesKeepTheirPlacesAheadOfThoseThatWaited() throws IOException {
    arrive("monday.jsonl", "a=1 c=one");
    assertThat(refusal()).contains("monday.jsonl");
    arrive("tuesday.jsonl", "a=2 b=two");
    arrive("wednesday.jsonl", "b=3");
    assertThat(refusal()).contains("monday.jsonl");
    assertThat(new ConnectorRegistry(store).statusOf(store.consumers().registry()).toString())
        .contains("wednesday.jsonl waits");
    assertThat(store.accepted()).as("a stopped source accepts nothing").isZero();

    arrive("tuesday.jsonl", "a=2 b=2");
    arrive("monday.jsonl", "a=1 c=1");
    assertThat(synced()).isEqualTo("a=2 b=3 c=1");
    assertThat(synced(RELOAD)).isEqualTo("a=2 b=3 c=1");
  }

  @Test
  void aFileThatComesBackAfterItsTurnStopsTheSource() throws IOException {
    arrive("1.jsonl", "a=one");
    arrive("2.jsonl", "a=2");
    assertThat(refusal()).contains("1.jsonl");
    Files.delete(drop.resolve("1.jsonl"));
    synced();

    arrive("1.jsonl", "a=1");
    assertThat(refusal()).contains("1.jsonl has come back");
    assertThat(synced(SKIP, CHANGED)).isEqualTo("a=2");
  }

  @Test
  void aReplayOrReloadNamesDeletedFilesAndChangesNothing() throws IOException {
    take("first.jsonl", "a=1");
    take("wrong.jsonl", "b=999");
    take("good.jsonl", "a=3");
    Files.delete(drop.resolve("good.jsonl"));
    assertThat(refusal(RELOAD)).contains("good.jsonl", "--reload --confirm missing");
    assertThat(synced()).isEqualTo("a=3 b=999");

    rollBackTo(1);
    Files.delete(drop.resolve("wrong.jsonl"));
    assertThat(refusal(REPLAY)).contains("good.jsonl, wrong.jsonl", "--replay --confirm missing");
    arrive("good.jsonl", "a=3");
    assertThat(synced(REPLAY, MISSING)).isEqualTo("a=3");
  }

  @Test
  void aReloadLeavesOutWhatWasSkippedAfterARollback() throws IOException {
    take("1.jsonl", "a=1");
    take("wrong.jsonl", "a=666");
    rollBackTo(1);
    synced(SKIP);
    for (int again = 0; again < 2; again++) {
      assertThat(synced(RELOAD)).isEqualTo("a=1");
    }
  }

  @Test
  void aFileWhoseChangeWasSkippedCanBeArchived() throws IOException {
    setOption("repeats", "skip");
    take("1.jsonl", "a=1");
    take("2.jsonl", "a=2");
    arrive("1.jsonl", "a=1 late=9");
    synced(SKIP, CHANGED);
    Files.move(drop.resolve("1.jsonl"), drop.resolve("archived.jsonl"));
    assertThat(synced()).isEqualTo("a=2");
  }

  @Test
  void theSameBytesUnderTheSameNameAreNoChange() throws IOException {
    take("1.jsonl", "a=1");
    take("1.jsonl", "a=1");
    setOption("repeats", "skip");
    take("2.jsonl", "a=2");
    arrive("1.jsonl", "a=1");
    assertThat(synced()).isEqualTo("a=2");
    arrive("1.jsonl", "a=3");
    assertThat(refusal()).contains("1.jsonl has changed");
  }

  @Test
  void theSameBytesUnderTheSameNameMayBeNewDataAfterAnotherFile() throws IOException {
    take("on.jsonl", "a=1");
    arrive("off.jsonl", "a=2");
    arrive("on.jsonl", "a=1");
    assertThat(refusal()).contains("on.jsonl has changed");
    assertThat(synced(SKIP, CHANGED)).isEqualTo("a=2");
    assertThat(synced(RELOAD)).isEqualTo("a=2");
    arrive("on.jsonl", "a=1");
    assertThat(synced(REPLAY, CHANGED)).isEqualTo("a=1");
  }

  @Test
  void filesOfOneSecondStopTheSourceOnlyIfTheirOrderMatters() throws IOException {
    write("0.jsonl", "a=0 a=1 b=1", 1);
    write("1.jsonl", "a=1 c=1", 1);
    assertThat(synced()).isEqualTo("a=1 b=1 c=1");

    write("part-9.jsonl", "a=9 b=9", 2);
    write("part-10.jsonl", "a=10", 2);
    assertThat(refusal()).contains("part-10.jsonl and ", "part-9.jsonl have different records");
    write("part-9.jsonl", "b=9", 3);
    assertThat(synced()).isEqualTo("a=10 b=9 c=1");
  }

  @Test
  void onlyTheLastLineOfAKeyInEachTiedFileCounts() throws IOException {
    write("0.jsonl", "a=1 a=2 b=1", 1);
    write("1.jsonl", "a=1 a=2 c=1", 1);
    assertThat(synced()).isEqualTo("a=2 b=1 c=1");

    write("2.jsonl", "a=3", 2);
    write("3.jsonl", "a=3 a=4", 2);
    write("4.jsonl", "a=3 d=1", 2);
    assertThat(refusal()).contains("2.jsonl and ", "3.jsonl have different records");
  }

  @Test
  void theOperatorCanSayThatNamesOrderTheFilesOfOneSecond() throws IOException {
    write("1.jsonl", "a=1", 1);
    write("2.jsonl", "a=2", 1);
    assertThat(refusal()).contains("--replay --confirm changed", "sorted_names=true");
    assertThat(synced(REPLAY, CHANGED)).isEqualTo("a=2");

    setOption("sorted_names", "true");
    write("3.jsonl", "a=3", 2);
    write("4.jsonl", "a=4", 2);
    assertThat(synced()).isEqualTo("a=4");
  }

  @Test
  void aBatchDoesNotEndAmongTheFilesOfOneSecond() throws IOException {
    for (int i = 1000; i < 2000; i++) {
      write(i + ".jsonl", "k" + i + "=1", 1);
    }
    write("last.jsonl", "k1000=2", 1);
    assertThat(refusal()).contains("last.jsonl have different records");
  }

  @Test
  void norDoesOneThatAChangedFileEnds() throws IOException {
    write("part-5.jsonl", "b=1", 1);
    synced();
    write("part-10.jsonl", "a=10", 2);
    write("part-5.jsonl", "b=22", 2);
    write("part-9.jsonl", "a=9", 2);

    assertThat(refusal()).contains("part-5.jsonl has changed");
    assertThat(refusal(SKIP, CHANGED)).contains("different records");
  }

  @Test
  void filesOfOneTickOfTheClockAreNotTakenByName() throws IOException {
    for (int part : List.of(9, 10)) {
      Path file = Files.write(drop.resolve("part-" + part + ".jsonl"), lines("a=" + part));
      Files.setLastModifiedTime(file, FileTime.fromMillis(1004));
    }
    assertThat(refusal()).contains("different records");
  }

  @Test
  void aPartitionMayEndLikeAnUnfinishedFile() throws IOException {
    for (String id : List.of("mail.open", "a.tmp")) {
      Files.writeString(
          Files.createDirectory(drop.resolve("id=" + id)).resolve("0.csv"), "size\n1\n");
    }
    assertThat(synced()).isEqualTo("mail.open=1");
  }

  @Test
  void anotherFolderStopsTheSourceWhileItIsEmpty() throws IOException {
    take("1.jsonl", "a=1");
    Files.move(drop, folder.resolve("unmounted"));
    Files.createDirectory(drop);
    assertThat(refusal()).contains("is not the folder");
    arrive("2.jsonl", "a=2");
    assertThat(synced()).isEqualTo("a=2");
  }
}
