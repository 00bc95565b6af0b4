package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources through the command, without a server. */
class SourcesTest extends SourceCase {
  @Test
  void aFullBacklogNamesAWayToCorrectThatTheOperatorHas() throws IOException {
    System.setProperty("deltaforge.backlog", "1");
    try {
      arrive("1.jsonl", "a=1");
      sync(store).succeeded();
      arrive("2.jsonl", "a=2");
      sync(store).failed(1, "backlog is full", "submit --id correction-");
      json("submit", store, "--id", "correction-1", drop.resolve("2.jsonl"));
    } finally {
      System.clearProperty("deltaforge.backlog");
    }
    assertThat(synced(store)).isEqualTo("a=2");
  }

  @Test
  void eachFinishedFileIsTakenOnceInWhateverOrderItArrives() throws IOException {
    write("m.jsonl", "a=1");
    write("x.jsonl.tmp", "c=3");
    write("_temporary/y.jsonl", "z=9");
    Files.createFile(drop.resolve("empty.jsonl"));
    try (OutputStream open = Files.newOutputStream(drop.resolve("open.jsonl"))) {
      open.write(lines("d=4"));
      assertThat(synced(store)).isEqualTo("a=1");
    }
    write("day/a.jsonl", "a=2");
    write("empty.jsonl", "e=5");
    Files.move(drop.resolve("x.jsonl.tmp"), drop.resolve("x.jsonl"));
    assertThat(synced(store)).isEqualTo("a=2 c=3 d=4 e=5");
    Files.delete(drop.resolve("x.jsonl"));
    assertThat(sync(store).succeeded().json().at("/source/position/files").asInt()).isEqualTo(5);
    assertThat(json("status", store).get("accepted").asInt()).isEqualTo(2);
  }

  @Test
  void equalTablesInOtherPartitionsAreNoRepeats() throws IOException {
    for (String id : List.of("a", "b")) {
      Files.writeString(
          Files.createDirectory(drop.resolve("id=" + id)).resolve("0.csv"), "size\n1\n");
    }
    assertThat(synced(store)).isEqualTo("a=1 b=1");
  }

  @Test
  void aBadRecordOrAChangedFileStopsTheSource() throws IOException {
    write("a.jsonl", "a=1");
    write("b.jsonl", "b=two");
    sync(store).failed(2, "b.jsonl");
    assertThat(run("status", store).out())
        .contains("b.jsonl", "\n  None of the batch was accepted.")
        .doesNotContain("submit");
    write("b.jsonl", "b=2");
    write("plain.jsonl.gz", "b=3");
    sync(store).failed(2, "plain.jsonl.gz");
    Files.delete(drop.resolve("plain.jsonl.gz"));
    assertThat(synced(store)).isEqualTo("a=1 b=2");

    write("a.jsonl", "a=10");
    write("c.jsonl", "c=3");
    sync(store).failed(2, "a.jsonl has changed");
    assertThat(synced(store, "--skip", CHANGED)).isEqualTo("a=1 b=2 c=3");
    write("b.jsonl", "b=20");
    sync(store).failed(2, "b.jsonl has changed");
    assertThat(synced(store, "--replay", CHANGED)).isEqualTo("a=1 b=20 c=3");
    write("edit.jsonl", "c=30");
    Path edit = Files.move(drop.resolve("edit.jsonl"), folder.resolve("edit.jsonl"));
    run("submit", store, edit).succeeded();
    assertThat(synced(store)).isEqualTo("a=1 b=20 c=30");
    sync(store, "--reload").failed(2, "a.jsonl as it was", "b.jsonl as it was");
    sync(store, "--reload", MISSING).failed(2, "another writer");
    assertThat(synced(store, "--reload", MISSING, OVERWRITE)).isEqualTo("a=1 b=20 c=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z.jsonl", "done/a.jsonl", "a.jsonl.gz", "done/z.jsonl.gz"})
  void aTakenFileUnderAnotherNameStopsTheSource(String name) throws IOException {
    write("a.jsonl", "a=1 ".repeat(10_000));
    write("b.jsonl", "a=2");
    sync(store).succeeded();
    Path old = drop.resolve("a.jsonl");
    Files.createDirectories(drop.resolve("done"));
    if (name.endsWith(".gz")) {
      Files.write(drop.resolve(name), gzip(Files.readAllBytes(old)));
      Files.setLastModifiedTime(drop.resolve(name), Files.getLastModifiedTime(old));
      Files.delete(old);
    } else {
      Files.move(old, drop.resolve(name));
    }
    write("c.jsonl", "c=3");

    sync(store)
        .failed(2, name + " has the same content", old.toString(), "--skip --confirm changed");
    assertThat(synced(store, "--skip", CHANGED)).isEqualTo("a=2 c=3");
    assertThat(sync(store).succeeded().json().at("/source/position/files").asInt()).isEqualTo(3);

    Files.move(drop.resolve(name), drop.resolve("again"));
    sync(store).failed(2, "again has the same content");
    assertThat(synced(store, "--replay", CHANGED)).isEqualTo("a=1 c=3");
  }

  @Test
  void aCopyOfATakenFileNeverUndoesNewerValues() throws IOException {
    write("a.jsonl", "a=1");
    write("b.jsonl", "a=2");
    write("blank.jsonl", "\n");
    write("blank-too.jsonl", "\n");
    sync(store).succeeded();
    Files.copy(drop.resolve("a.jsonl"), drop.resolve("copy.jsonl"));
    sync(store).failed(2, "copy.jsonl has the same content", "a.jsonl", "repeats=skip");
    sync(store, "--reload").failed(2, "copy.jsonl has the same content");
    assertThat(synced(store, "--skip", CHANGED)).isEqualTo("a=2");

    setRepeats("skip");
    Files.createLink(drop.resolve("link.jsonl"), drop.resolve("a.jsonl"));
    write("c.jsonl", "c=3");
    assertThat(synced(store)).isEqualTo("a=2 c=3");
    Files.writeString(drop.resolve("d.jsonl"), "{\"id\": \"a\", \"size\": 1, \"seen\": 2}\n");
    assertThat(synced(store)).isEqualTo("a=1 c=3");
  }

  @Test
  void newFilesMayRepeatDeletedOnesIfTheSourceTakesRepeats() throws IOException {
    setRepeats("take");
    for (int day = 0; day < 4; day++) {
      Path file = drop.resolve(day + "/part.jsonl");
      write(day + "/part.jsonl", "a=" + (1 + day % 2));
      Files.setLastModifiedTime(file, FileTime.fromMillis(day / 2));
      assertThat(synced(store)).isEqualTo("a=" + (1 + day % 2));
      Files.delete(file);
    }
  }

  @Test
  void aRollbackPausesTheSourceUntilTheOperatorChooses() throws IOException {
    write("a.jsonl", "a=1");
    synced(store);
    json("submit", store, Files.write(folder.resolve("own.jsonl"), lines("a=7")));
    json("run", store);
    write("b.jsonl", "b=2");
    synced(store);

    json("rollback", store, "--to", 2);
    write("c.jsonl", "c=3");
    sync(store).failed(2, "--replay", "--skip");
    assertThat(json("source", "list", store).at("/sources/0/paused").asBoolean()).isTrue();
    assertThat(synced(store, "--skip")).isEqualTo("a=7 c=3");

    json("rollback", store, "--to", 2, "--confirm");
    json("run", store);
    json("clean", store, "--keep", 1);
    assertThat(synced(store, "--replay", OVERWRITE)).isEqualTo("a=7 b=2 c=3");
  }

  @Test
  void aRollbackNamesEverySourceThatItPauses() throws IOException {
    Path other = Files.createDirectory(folder.resolve("other"));
    Files.write(other.resolve("z.jsonl"), lines("z=1"));
    json("source", "add", store, "other", "--from", other);
    json("source", "sync", store, "other");
    published(store);
    write("a.jsonl", "a=1");
    synced(store);

    assertThat(run("rollback", store, "--to", 1).succeeded().out())
        .containsSubsequence("source 'in'", "paused", "source 'other'", "paused", "--replay");
  }

  @Test
  void aRepeatedAnswerToARollbackDecidesNothingAboutChangedFiles() throws IOException {
    write("a.jsonl", "a=1");
    synced(store);
    write("b.jsonl", "b=2");
    synced(store);
    json("rollback", store, "--to", 1);
    write("a.jsonl", "a=10");

    for (String answer : List.of("--skip", "--skip", "--replay")) {
      sync(store, answer).failed(2, "a.jsonl has changed");
    }
  }

  @Test
  void positionsSurviveCleanUpAndBackupsAndTheirLossIsReported() throws IOException {
    for (int i = 0; i < 70; i++) {
      write(i + ".jsonl", "a=" + i);
      sync(store).succeeded();
    }
    json("run", store);
    json("clean", store, "--keep", 1);
    assertThat(marksOf(store)).hasSizeBetween(1, 3);
    Path backup = folder.resolve("backup");
    json("backup", store, backup);
    assertThat(sync(backup).succeeded().json().at("/source/batches").asInt()).isEqualTo(70);

    Files.delete(marksOf(store).get(0));
    sync(store).failed(2, "lost its position", "--reload");
    json("backup", store, folder.resolve("second"));
    sync(store, "--reload").failed(2, "marks are lost");
    assertThat(synced(store, "--reload", OVERWRITE)).isEqualTo("a=69");
    assertThat(synced(store, "--reload")).isEqualTo("a=69");
  }

  @Test
  void aSealedStoreRunsNoConnector() throws IOException {
    write("a.jsonl", "a=1");
    synced(store);
    try (Store old = Store.open(Storage.at(store.toString()))) {
      old.succession().sealFor("successor");
    }

    assertThat(sync(store).err()).contains("runs no connector", "successor");
  }

  @Test
  void aStoreFollowsTheTableOfAnother() throws IOException {
    Path next = init("next");
    json("source", "add", next, "in", "--from", "deltaforge:" + store + "#large");
    write("1.jsonl", "a=1 b=2 c=3");
    synced(store);
    assertThat(synced(next)).isEqualTo("a=1 b=2 c=3");
    for (String change : List.of("a=-1", "b=5")) {
      write(change.charAt(0) + ".jsonl", change);
      synced(store);
      json("clean", store, "--keep", 1);
    }
    assertThat(synced(next)).isEqualTo("b=5 c=3");
    assertThat(json("history", next).at("/versions/0/run/sources/in/position/version").asInt())
        .isEqualTo(3);

    try (Store upstream = Store.open(Storage.at(store.toString()))) {
      upstream.consumers().registry().consumers().keySet().forEach(upstream.consumers()::remove);
    }
    write("2.jsonl", "c=-1");
    synced(store);
    json("clean", store, "--keep", 1);
    sync(next).failed(2, "lost its position", "version 3");
    assertThat(synced(next, "--reload")).isEqualTo("b=5");
  }

  @Test
  void whatCannotWorkIsRefused() throws IOException {
    run("source", "add", store, "x", "--from", folder).failed(2, "own files");
    run("source", "add", store, "x", "--from", "queue:x").failed(2, "No kind of source");
    run("source", "add", store, "x", "--from", "deltaforge:" + store).failed(2, "#TABLE");
    run("source", "add", store, "x", "--from", drop, "--input", "item").failed(2, "items");
    sync(store, "--skip", "--replay").failed(2, "only one");
    sync(store, "--skip", MISSING).failed(2, "a replay or a reload");
    sync(store, "--reload", CHANGED).failed(2, "a replay or a skip");
    sync(store, "--reload", "--confirm=all")
        .failed(2, "missing, overwrite, reset-order or changed");

    write("a.jsonl", "a=1");
    synced(store);
    json("source", "add", store, "loop", "--from", "deltaforge:" + store + "#large");
    run("source", "sync", store, "loop").failed(2, "its own source");

    Path words = folder.resolve("words");
    Notebook book = new Notebook(Files.createDirectories(folder.resolve("book")));
    json("init", words, "--pipeline", "com.example.Tally", "--jar", book.jar, "--partitions", 2);
    json("submit", words, book.batch("a", "red"));
    json("run", words);
    String table = json("history", words).at("/versions/0/tables/0/name").asText();
    json("source", "add", store, "words", "--from", "deltaforge:" + words + "#" + table);
    run("source", "sync", store, "words").failed(2, "the table's key");
  }
}
