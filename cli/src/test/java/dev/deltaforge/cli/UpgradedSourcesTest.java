package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static dev.deltaforge.store.io.Folders.uniqueName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An earlier release's source goes on if its position is sound, and otherwise stops or asks. */
class UpgradedSourcesTest extends SourceCase {
  private Path upstream;

  @Test
  void aFoldersReloadAsksBeforeItMayUndoASkip() throws IOException {
    take("good.jsonl", "a=1");
    take("wrong.jsonl", "a=666");
    rollBack();
    moveInFormat6();
    take("later.jsonl", "b=2");

    sync(store, "--reload").failed(2, "0.3.0", "--confirm overwrite");
    Files.delete(drop.resolve("wrong.jsonl"));
    assertThat(synced(store, "--reload", MISSING, OVERWRITE)).isEqualTo("a=1 b=2");
  }

  @Test
  void aReloadThatFormat7LeftHalfDoneStopsTheSourceUntilItIsReloaded() throws IOException {
    seconds = 100;
    take("1.jsonl", "a=1");
    take("2.jsonl", "a=2");
    seconds = 0;
    take("3.jsonl", "a=3");
    try (Store opened = Store.open(Storage.at(store.toString()))) {
      SourcePosition at = opened.sources().of("in").orElseThrow();
      try (var marks = new SourceMarks(opened.storage(), at.marks())) {
        var point = new SourcePoint(4, Map.of("files", "1"), false, at.point().of(), null);
        var dropped = marks.plus("in", 4, Map.of("/owed", "2", "2.jsonl", "", "3.jsonl", ""));
        var to = new SourcePosition("old", at.at(), "", at.input(), point, dropped, null, null);
        assertThat(opened.sources().note(new SourceMove("in", at, to, List.of(), null))).isTrue();
      }
    }

    sync(store).failed(2, "did not finish", "--reload");
    assertThat(synced(store, "--reload")).isEqualTo("a=3");
    assertThat(synced(store)).isEqualTo("a=3");
  }

  @Test
  void aLaterFieldBringsNoSkippedRowBack() throws IOException {
    skipRowsInFormat6();
    synced(store);
    widen(store);

    assertThat(sync(store).err()).contains("new field", "skipped");
    assertThat(published(store)).isEqualTo("a=1");
  }

  @Test
  void aLaterFieldIsFilledInOnceAReloadHasEndedTheSkip() throws IOException {
    skipRowsInFormat6();
    String blue = "{\"id\": \"c\", \"size\": 3, \"colour\": \"blue\"}\n";
    json("submit", upstream, Files.writeString(folder.resolve("blue.jsonl"), blue));
    json("run", upstream);
    synced(store, "--reload");
    widen(store);

    synced(store);
    assertThat(run("get", store, "large").out()).contains("blue");
  }

  @Test
  void aFieldThatIsDeployedBeforeTheFirstReadIsFilledIn() throws IOException {
    followATable();
    json("submit", store, Files.write(folder.resolve("other.jsonl"), lines("z=1")));
    moveInFormat6();
    widen(store);

    sync(store).failed(2, "new field", "--replay --confirm overwrite");
    assertThat(synced(store, "--replay", OVERWRITE)).isEqualTo("a=1 z=1");
    assertThat(run("get", store, "large").out()).contains("red");
  }

  @Test
  void aTablesReplayAsksBeforeItMayUndoASkip() throws IOException {
    skipRowsInFormat6();
    publishUpstream("c=3");
    synced(store);
    json("rollback", store, "--to", 3, "--confirm");

    sync(store, "--replay").failed(2, "earlier release", "--replay --confirm overwrite");
    assertThat(published(store)).isEqualTo("a=1");
    assertThat(synced(store, "--replay", OVERWRITE)).isEqualTo("a=666 bad=666 c=3");
  }

  @Test
  void aTableReplaysAllAfterARollbackToBeforeTheSkip() throws IOException {
    skipRowsInFormat6();
    rollBack();
    assertThat(synced(store, "--replay")).isEqualTo("a=666 bad=666");
  }

  @Test
  void aTableThatIsTheWholeInputFillsInAField() throws IOException {
    followATable();
    widen(store);
    moveInFormat6();

    synced(store);
    assertThat(run("get", store, "large").out()).contains("red");
  }

  @Test
  void aTablesRefusedReloadWaitsForANewOrder() throws IOException {
    followATable();
    addOther();
    json("submit", store, Files.write(folder.resolve("manual.jsonl"), lines("manual=2")));
    orderAReloadInFormat6();
    json("source", "remove", store, "other");

    sync(store).failed(2, "earlier release", "--reload");
    assertThat(published(store)).isEqualTo("a=1 manual=2");
    assertThat(synced(store, "--reload", OVERWRITE)).isEqualTo("a=1");
    publishUpstream("c=3");
    assertThat(synced(store)).isEqualTo("a=1 c=3");
  }

  @ParameterizedTest
  @CsvSource({"--skip, a=2 b=3", "--replay, a=1 b=3"})
  void anIgnoredFileThatMissedItsTurnNeedsAChoice(String choice, String rows) throws IOException {
    seconds = 100;
    take("event=mail.click/2.jsonl", "a=2");
    moveInFormat6();
    write("event=mail.open/1.jsonl", "a=1 b=1", 1);
    arrive("event=mail.click/3.jsonl", "b=3");

    for (int again = 0; again < 2; again++) {
      sync(store).failed(2, "1.jsonl", "newer files");
      assertThat(published(store)).isEqualTo("a=2");
    }
    assertThat(synced(store, choice, CHANGED)).isEqualTo(rows);
    take("event=mail.open/4.jsonl", "c=4");
    assertThat(published(store)).isEqualTo(rows + " c=4");
  }

  @ParameterizedTest
  @CsvSource({"in/_old/1.jsonl, --skip, a=2", "_archive/1.jsonl, --replay, a=1"})
  void soDoesOneWithAnUnderscore(String name, String choice, String rows) throws IOException {
    seconds = 100;
    take("2.jsonl", "a=2");
    moveInFormat6();
    write(name, "a=1", 1);

    sync(store).failed(2, name, "no longer ignored");
    assertThat(published(store)).isEqualTo("a=2");
    assertThat(synced(store, choice, CHANGED)).isEqualTo(rows);
    take("_archive/3.jsonl", "b=3");
    assertThat(published(store)).isEqualTo(rows + " b=3");
  }

  @Test
  void followingAStoreLeavesItsFormatAlone() throws IOException {
    Path old = ReleasedStore.unpack(6, "notes", folder.resolve("released")).path();
    Path next = folder.resolve("next");
    Path jar = folder.resolve("tally.jar");
    Jars.editedTally(jar, "String id", "long id");
    json("init", next, "--pipeline", "com.example.Tally", "--jar", jar, "--partitions", 2);
    json("source", "add", next, "in", "--from", "deltaforge:" + old + "#labelled");

    for (int again = 0; again < 2; again++) {
      assertThat(sync(next).succeeded().json().at("/source/batches").asInt()).isEqualTo(1);
    }
    try (Store opened = Store.open(Storage.at(old.toString()))) {
      assertThat(opened.hasEarlierFormat()).isTrue();
    }
  }

  @Test
  void aNewFieldEndsNoQuarantineUnasked() throws IOException {
    followATable();
    json("quarantine", store, "a");
    widen(store);

    sync(store).failed(2, "quarantined by hand", "--confirm overwrite");
  }

  private void followATable() throws IOException {
    upstream = init("upstream");
    widen(upstream);
    String red = "{\"id\": \"a\", \"size\": 1, \"colour\": \"red\"}\n";
    json("submit", upstream, Files.writeString(folder.resolve("red.jsonl"), red));
    json("run", upstream);
    json("source", "remove", store, "in");
    json("source", "add", store, "in", "--from", "deltaforge:" + upstream + "#large");
    synced(store);
  }

  /** The rollback is published as version 3. */
  private void skipRowsInFormat6() throws IOException {
    followATable();
    publishUpstream("a=666 bad=666");
    synced(store);
    rollBack();
    json("run", store);
    moveInFormat6();
  }

  private void widen(Path target) throws IOException {
    Path wide = folder.resolve(++seconds + ".jar");
    Jars.sizes(wide, Shop.COLOURED);
    json("deploy", target, "--jar", wide);
    json("run", target);
  }

  private void publishUpstream(String items) throws IOException {
    json("submit", upstream, Files.write(folder.resolve(++seconds + ".jsonl"), lines(items)));
    json("run", upstream);
  }

  private void rollBack() {
    json("rollback", store, "--to", 1, "--confirm");
  }

  /** That format erased the position before it tried to reload. */
  private void orderAReloadInFormat6() {
    moveInFormat6(/* reloads= */ true);
  }

  /** Skips as format 6 did, just after the last file, and leaves only what that format saved. */
  private void moveInFormat6() {
    moveInFormat6(/* reloads= */ false);
  }

  private void moveInFormat6(boolean reloads) {
    try (Store opened = Store.open(Storage.at(store.toString()));
        Upload upload = opened.upload()) {
      SourcePosition at = opened.sources().of("in").orElseThrow();
      Map<String, String> position = new TreeMap<>(at.point().position());
      position.remove("schema");
      var point =
          new SourcePoint(
              at.point().step() + 1, reloads ? Map.of() : position, reloads, null, null);
      String id = SourceMove.idPrefixOf("in") + uniqueName(point.step());
      var to =
          new SourcePosition(
              id,
              Instant.ofEpochSecond(seconds + 1),
              at.prefix(),
              at.input(),
              point,
              marksInFormat6(opened, at),
              null,
              null);
      upload.accept(new SourceMove("in", at, to, List.of(), null).alone(id));
    }
  }
}
