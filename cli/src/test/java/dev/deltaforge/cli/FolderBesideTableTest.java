package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A folder shares its input with a table, which like a topic cannot replay in turns. */
class FolderBesideTableTest extends SourceCase {
  private Path upstream;
  private long start;

  @BeforeEach
  void takeFromBoth() throws IOException {
    json("source", "remove", store, "in");
    upstream = init("upstream");
    publishUpstream("a=1");
    json("source", "add", store, "other", "--from", "deltaforge:" + upstream + "#large");
    syncOther().succeeded();
    json("source", "add", store, "in", "--from", drop);
    take("0.jsonl", "b=1");
    start = json("status", store).get("version").asLong();
  }

  @Test
  void newRowsWaitForTheFoldersReplay() throws IOException {
    take("1.jsonl", "x=1");
    rollBack();
    publishUpstream("x=2");

    assertThat(syncOther("--replay").succeeded().out()).contains("the source 'in'");
    sync(store, "--replay").succeeded();
    syncOther().succeeded();
    assertThat(published(store)).isEqualTo("a=1 b=1 x=2");
  }

  @Test
  void aNewFileWaitsForTheTablesReplay() throws IOException {
    takeRows("x=1");
    rollBack();
    arrive("1.jsonl", "x=2");

    sync(store, "--replay").succeeded();
    syncOther("--replay").succeeded();
    assertThat(synced(store)).isEqualTo("a=1 b=1 x=2");
  }

  @Test
  void aSkipEndsTheWait() throws IOException {
    takeRows("x=1");
    rollBack();
    arrive("1.jsonl", "y=2");

    assertThat(synced(store, "--replay")).isEqualTo("a=1 b=1");
    syncOther("--skip").succeeded();
    assertThat(synced(store)).isEqualTo("a=1 b=1 y=2");
  }

  @Test
  void aTableThatWasRemovedMeanwhileIsToldThatItsTurnHasPassed() throws IOException {
    takeRows("x=1");
    rollBack();
    json("source", "remove", store, "other");
    arrive("1.jsonl", "x=2");
    sync(store, "--replay").succeeded();

    json("source", "add", store, "other", "--from", "deltaforge:" + upstream + "#large");
    syncOther("--replay").failed(2, "'in' has already taken newer");
  }

  @Test
  void aFoldersReloadAsksOnlyOnceTheTableHasNewerRows() throws IOException {
    sync(store, "--reload").succeeded();
    takeRows("b=2");
    sync(store, "--reload").failed(2, "'other' has already taken newer");
  }

  private void takeRows(String items) throws IOException {
    publishUpstream(items);
    syncOther().succeeded();
    json("run", store);
  }

  private void publishUpstream(String items) throws IOException {
    json("submit", upstream, Files.write(folder.resolve(++seconds + ".jsonl"), lines(items)));
    json("run", upstream);
  }

  private void rollBack() {
    json("rollback", store, "--to", start, "--confirm");
  }
}
