package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A folder's files count once each, and keep their places. */
class FolderOrderTest extends SourceCase {
  @Test
  void placesOutlastTheSourceAndDoNotHideASkip() throws IOException {
    take("1.jsonl", "a=1");
    take("wrong.jsonl", "a=666");
    arrive("bad.jsonl", "b=one");
    arrive("later.jsonl", "b=2");
    sync(store).failed(2, "bad.jsonl");
    json("rollback", store, "--to", 1);
    long undone = json("run", store).get("version").asLong();
    setRepeats("skip");
    arrive("bad.jsonl", "b=1");
    assertThat(synced(store, "--skip")).isEqualTo("a=1 b=2");

    json("rollback", store, "--to", undone, "--confirm");
    assertThat(synced(store, "--replay")).isEqualTo("a=1 b=2");
  }

  @Test
  void correctedFilesKeepTheirPlacesAheadOfThoseThatWaited() throws IOException {
    arrive("monday.jsonl", "a=1 c=one");
    sync(store).failed(2, "monday.jsonl");
    arrive("tuesday.jsonl", "a=2 b=two");
    arrive("wednesday.jsonl", "b=3");
    sync(store).failed(2, "monday.jsonl");
    assertThat(run("status", store).out()).contains("wednesday.jsonl waits");
    assertThat(accepted(store)).as("a stopped source accepts nothing").isZero();

    arrive("tuesday.jsonl", "a=2 b=2");
    arrive("monday.jsonl", "a=1 c=1");
    assertThat(synced(store)).isEqualTo("a=2 b=3 c=1");
    assertThat(synced(store, "--reload")).isEqualTo("a=2 b=3 c=1");
  }

  @Test
  void aFileThatComesBackAfterItsTurnStopsTheSource() throws IOException {
    arrive("1.jsonl", "a=one");
    arrive("2.jsonl", "a=2");
    sync(store).failed(2, "1.jsonl");
    Files.delete(drop.resolve("1.jsonl"));
    synced(store);

    arrive("1.jsonl", "a=1");
    sync(store).failed(2, "1.jsonl has come back");
    assertThat(synced(store, "--skip", CHANGED)).isEqualTo("a=2");
  }

  @Test
  void aReplayOrReloadNamesDeletedFilesAndChangesNothing() throws IOException {
    take("first.jsonl", "a=1");
    take("wrong.jsonl", "b=999");
    take("good.jsonl", "a=3");
    Files.delete(drop.resolve("good.jsonl"));
    sync(store, "--reload").failed(2, "good.jsonl", "--reload --confirm missing");
    assertThat(synced(store)).isEqualTo("a=3 b=999");

    json("rollback", store, "--to", 1);
    Files.delete(drop.resolve("wrong.jsonl"));
    sync(store, "--replay").failed(2, "good.jsonl, wrong.jsonl", "--replay --confirm missing");
    arrive("good.jsonl", "a=3");
    assertThat(synced(store, "--replay", MISSING)).isEqualTo("a=3");
  }

  @Test
  void aReloadLeavesOutWhatWasSkippedAfterARollback() throws IOException {
    take("1.jsonl", "a=1");
    take("wrong.jsonl", "a=666");
    json("rollback", store, "--to", 1);
    synced(store, "--skip");
    for (int again = 0; again < 2; again++) {
      assertThat(synced(store, "--reload")).isEqualTo("a=1");
    }
  }

  @Test
  void aFileWhoseChangeWasSkippedCanBeArchived() throws IOException {
    setRepeats("skip");
    take("1.jsonl", "a=1");
    take("2.jsonl", "a=2");
    arrive("1.jsonl", "a=1 late=9");
    synced(store, "--skip", CHANGED);
    Files.move(drop.resolve("1.jsonl"), drop.resolve("archived.jsonl"));
    assertThat(synced(store)).isEqualTo("a=2");
  }

  @Test
  void aPartitionCanBeArchivedAfterItsFieldWasAddedOrDropped() throws IOException {
    setRepeats("skip");
    int size = 0;
    for (String fields : List.of(Shop.COLOURED, Shop.PLAIN)) {
      Path old = Files.createDirectory(drop.resolve("colour=" + size));
      Files.writeString(old.resolve("part.csv"), "id,size\na,%d\n".formatted(++size));
      synced(store);
      take(++size + ".jsonl", "a=" + size);
      Path jar = folder.resolve(size + ".jar");
      Jars.sizes(jar, fields);
      json("deploy", store, "--jar", jar);
      json("run", store);
      Files.move(old, Files.createDirectories(drop.resolve("done")).resolve(old.getFileName()));
      assertThat(synced(store)).isEqualTo("a=" + size);
    }
  }

  @Test
  void theSameBytesUnderTheSameNameAreNoChange() throws IOException {
    take("1.jsonl", "a=1");
    take("1.jsonl", "a=1");
    setRepeats("skip");
    take("2.jsonl", "a=2");
    arrive("1.jsonl", "a=1");
    assertThat(synced(store)).isEqualTo("a=2");
    arrive("1.jsonl", "a=3");
    sync(store).failed(2, "1.jsonl has changed");
  }

  @Test
  void theSameBytesUnderTheSameNameMayBeNewDataAfterAnotherFile() throws IOException {
    take("on.jsonl", "a=1");
    arrive("off.jsonl", "a=2");
    arrive("on.jsonl", "a=1");
    sync(store).failed(2, "on.jsonl has changed");
    assertThat(synced(store, "--skip", CHANGED)).isEqualTo("a=2");
    assertThat(synced(store, "--reload")).isEqualTo("a=2");
    arrive("on.jsonl", "a=1");
    assertThat(synced(store, "--replay", CHANGED)).isEqualTo("a=1");
  }

  @Test
  void aPartitionMayEndLikeAnUnfinishedFile() throws IOException {
    for (String id : List.of("mail.open", "a.tmp")) {
      Files.writeString(
          Files.createDirectory(drop.resolve("id=" + id)).resolve("0.csv"), "size\n1\n");
    }
    assertThat(synced(store)).isEqualTo("mail.open=1");
  }

  @Test
  void waitingFilesAndWarningsAreShown() throws IOException {
    Path jar = folder.resolve("coloured.jar");
    Jars.sizes(jar, Shop.COLOURED);
    json("deploy", store, "--jar", jar);
    Files.writeString(drop.resolve("plain.csv"), "id,size\na,1\n");
    write("b.jsonl.part", "b=1");
    try (OutputStream open = Files.newOutputStream(drop.resolve("c.jsonl"))) {
      open.write(lines("c=1"));
      for (Cli.Result shown : List.of(run("source", "sync", store, "in"), run("status", store))) {
        assertThat(shown.out())
            .contains("b.jsonl.part is named", "c.jsonl is open", "no column 'colour'");
      }
    }
    assertThat(run("source", "sync", store, "in").out()).doesNotContain("c.jsonl");
  }

  @Test
  void anotherFolderStopsTheSourceWhileItIsEmpty() throws IOException {
    take("1.jsonl", "a=1");
    Files.move(drop, folder.resolve("unmounted"));
    Files.createDirectory(drop);
    sync(store).failed(2, "is not the folder");
    arrive("2.jsonl", "a=2");
    assertThat(synced(store)).isEqualTo("a=2");
  }

  @Test
  void theMarksOfFormat6GoOnAndGiveTheirFilesPlaces() throws IOException {
    seconds = 100;
    take("new.jsonl", "a=1");
    seconds = 0;
    take("late.jsonl", "a=2");
    rewriteInFormat6();

    assertThat(sync(store).succeeded().json().at("/source/batches").asInt()).isEqualTo(2);
    seconds = 200;
    arrive("new.jsonl", "a=1");
    sync(store, "--skip", CHANGED).succeeded();
    take("next.jsonl", "b=3");
    assertThat(synced(store)).isEqualTo("a=2 b=3");
    sync(store, "--reload").failed(2, "are gone: new.jsonl as it was");
    sync(store, "--reload", MISSING).failed(2, "0.3.0", "--confirm missing --confirm overwrite");
    assertThat(synced(store, "--reload", MISSING, OVERWRITE)).isEqualTo("a=2 b=3");
  }

  private void rewriteInFormat6() {
    try (Store opened = Store.open(Storage.at(store.toString()));
        Upload upload = opened.upload()) {
      SourcePosition at = opened.sources().of("in").orElseThrow();
      var segments = marksInFormat6(opened, at);
      var point = new SourcePoint(at.point().step(), at.point().position(), false, null, null);
      upload.accept(
          new SourceMove(
                  "in",
                  at,
                  new SourcePosition("old", at.at(), "", at.input(), point, segments, null, null))
              .alone("old"));
    }
  }
}
