package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay uses the newest job, but the jobs before it have left their traces in the input. */
class ReplayedJobsTest {
  @TempDir Path folder;
  private Path jar;
  private Path old;
  private Path backup;
  private Path restored;
  private Path batches;

  @BeforeEach
  void backUpAnOrderedInput() throws IOException {
    jar = folder.resolve("catalog.jar");
    old = folder.resolve("old");
    backup = folder.resolve("backup");
    restored = folder.resolve("restored");
    batches = Files.createDirectories(folder.resolve("batches"));
    Jars.catalog(jar);
    json(
        "init",
        old,
        "--pipeline=com.example.Catalog",
        "--jar",
        jar,
        "--partitions=2",
        "--param=order=at",
        "--param=fixed=true");
    publish("first", 9);
    json("backup", old, backup, "--partitions=3"); // So that each catch-up is a replay.
  }

  @Test
  void anOrderThatLeftAndReturnedHasDroppedItsValues() throws IOException {
    submit("gone", "{\"id\": \"b\", \"deleted\": true, \"at\": 9}");
    goLive("seen", false);
    goLive("at", false);
    submit("back", "{\"id\": \"b\", \"text\": \"x\", \"at\": 1}");
    json("run", old);

    assertAReplayGivesTheSameRows();
  }

  @Test
  void aRollbackReturnsToARecordThatOnlyAnEarlierJobCouldMap() throws IOException {
    long version = publish("boom", 10);
    publish("mistake", 11);
    replay();
    json("rollback", old, "--to", version, "--confirm");
    publish("sound", 12);
    goLive("at", false);

    assertAReplayGivesTheSameRows();
  }

  private void assertAReplayGivesTheSameRows() throws IOException {
    var rows = run("get", old, "docs").lines();
    replay();
    json("run", restored);
    assertThat(run("get", restored, "docs").lines()).containsExactlyInAnyOrderElementsOf(rows);
  }

  private void replay() {
    json("restore", backup, restored, "--catch-up-from", old, "--batches", batches);
  }

  private long publish(String text, int at) throws IOException {
    submit(text, "{\"id\": \"a\", \"text\": \"%s\", \"at\": %d}".formatted(text, at));
    return json("run", old).get("version").asLong();
  }

  private void submit(String id, String line) throws IOException {
    Path file = Files.writeString(batches.resolve(id + ".jsonl"), line + "\n");
    json("submit", old, file, "--id", id, "--input=docs");
  }

  private void goLive(String order, boolean fixed) {
    json("deploy", old, "--jar", jar, "--param=order=" + order, "--param=fixed=" + fixed);
    json("run", old);
  }
}
