package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A position moves only with its records, through replays, reloads and skips. */
class SourceRewindTest extends SourceCase {
  @Test
  void aRefusedReloadLeavesTheSourceAsItWas() throws IOException {
    Path east = upstream("east", "a=1");
    follow(store, "table", east);
    write("old.jsonl", "z=1");
    synced(store);

    run("source", "sync", store, "table", "--reload").failed(2, "would delete");
    publish(east, "b=2");
    json("source", "sync", store, "table");
    json("source", "remove", store, "in");
    json("source", "sync", store, "table");
    assertThat(published(store)).isEqualTo("a=1 b=2 z=1");
  }

  @Test
  void aTablesFirstLoadIntoAnInputWithRecordsAsksForAReload() throws IOException {
    take("export.jsonl", "a=1 gone=1");
    Path east = upstream("east", "a=2");
    json("source", "add", store, "table", "--from", "deltaforge:" + east + "#large");

    run("source", "sync", store, "table").failed(2, "records that the table lacks", "--reload");
    json("source", "sync", store, "table", "--reload", OVERWRITE);
    assertThat(published(store)).isEqualTo("a=2");
  }

  @Test
  void aKeyOfATypeThatCouldMergeTheTablesKeysIsRefused() throws IOException {
    Path east = upstream("east", "7=1 007=2");
    Path numbers = folder.resolve("numbers");
    String sql =
        "CREATE TABLE t (id BIGINT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t;";
    json("init", numbers, "--sql", Files.writeString(folder.resolve("job.sql"), sql));
    json("source", "add", numbers, "in", "--from", "deltaforge:" + east + "#large");

    sync(numbers).failed(2, "two keys could become one");
  }

  @Test
  void aReloadAsksBeforeItUndoesAQuarantine() throws IOException {
    write("1.jsonl", "a=1 b=1");
    write("2.jsonl", "a=2");
    synced(store);
    json("quarantine", store, "a");

    sync(store, "--reload").failed(2, "quarantined by hand", "--confirm overwrite");
    assertThat(published(store)).isEqualTo("b=1");
    assertThat(synced(store, "--reload", OVERWRITE)).isEqualTo("a=2 b=1");
  }

  @Test
  void aFailedReplayLeavesTheChoiceToSkip() throws IOException {
    write("a.jsonl", "a=1");
    synced(store);
    write("b.jsonl", "b=2");
    synced(store);
    json("rollback", store, "--to", 1);
    Path away = Files.move(drop, folder.resolve("away"));
    assertThat(sync(store, "--replay").toString()).contains("There is no folder");

    Files.move(away, drop);
    assertThat(synced(store, "--skip")).isEqualTo("a=1");
  }

  @Test
  void twoTablesInOneInputCanBeReloadedAsTheRefusalAdvises() throws IOException {
    Path both = init("both");
    Path west = upstream("west", "w=1");
    follow(both, "in", upstream("east", "e=1"));
    json("source", "add", both, "other", "--from", "deltaforge:" + west + "#large");
    json("source", "sync", both, "other", "--replay", OVERWRITE);
    sync(both, "--reload").failed(2, "would delete that writer's records");

    assertThat(synced(both, "--reload", OVERWRITE)).isEqualTo("e=1");
    run("source", "sync", both, "other").failed(2, "another source's reload");
    json("source", "sync", both, "other", "--replay", OVERWRITE);
    assertThat(synced(both)).isEqualTo("e=1 w=1");
  }

  @Test
  void aReplayFromTheVersionOfARollbackKeepsTheSkipThatAnsweredIt() throws IOException {
    write("1.jsonl", "a=1");
    synced(store);
    write("2.jsonl", "a=666");
    synced(store);
    json("rollback", store, "--to", 1);
    long undone = json("run", store).get("version").asLong();
    write("3.jsonl", "c=3");
    assertThat(synced(store, "--skip")).isEqualTo("a=1 c=3");

    for (int again = 0; again < 2; again++) {
      json("rollback", store, "--to", undone);
      undone = json("run", store).get("version").asLong();
      assertThat(synced(store, "--replay")).isEqualTo("a=1 c=3");
    }
  }

  @Test
  void aReplayNeverUsesThePositionOfAnotherKindOfSource() throws IOException {
    Path east = upstream("east", "e=1");
    write("1.jsonl", "a=1");
    synced(store);
    json("source", "remove", store, "in");
    json("source", "add", store, "in", "--from", "deltaforge:" + east + "#large");
    assertThat(synced(store, "--reload")).isEqualTo("e=1");

    json("rollback", store, "--to", 1, "--confirm");
    assertThat(synced(store, "--replay")).isEqualTo("e=1");
  }

  @Test
  void aChainedInputGetsANewFieldInAllItsRows() throws IOException {
    Path east = upstream("east", "gone=1");
    Path wide = folder.resolve("wide.jar");
    Jars.sizes(wide, Shop.COLOURED);
    json("deploy", east, "--jar", wide);
    json(
        "submit",
        east,
        Files.writeString(
            folder.resolve("red.jsonl"), "{\"id\": \"a\", \"size\": 1, \"colour\": \"red\"}\n"));
    json("run", east);
    Path next = init("next");
    follow(next, "in", east);
    json("run", next);

    json("deploy", next, "--jar", wide);
    json("run", next);
    publish(east, "gone=-1");
    assertThat(synced(next)).isEqualTo("a=1");
    assertThat(run("get", next, "large").out()).contains("red");
    assertThat(sync(next).json().at("/source/batches").asInt()).isEqualTo(2);
  }

  private Path upstream(String name, String items) throws IOException {
    Path upstream = init(name);
    publish(upstream, items);
    return upstream;
  }

  private void publish(Path target, String items) throws IOException {
    json("submit", target, Files.write(Files.createTempFile(folder, "", ".jsonl"), lines(items)));
    json("run", target);
  }

  private static void follow(Path target, String name, Path upstream) {
    json("source", "add", target, name, "--from", "deltaforge:" + upstream + "#large");
    json("source", "sync", target, name);
  }
}
