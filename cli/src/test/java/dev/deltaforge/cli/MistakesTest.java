package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slip of the hand is refused with exit code 2, and never quietly does something else. */
class MistakesTest {
  @TempDir Path folder;
  private Notebook book;

  @BeforeEach
  void createStore() throws IOException {
    book = new Notebook(folder);
  }

  @Test
  void anUnsetVariableIsNotTheCurrentFolder() {
    run("status", "").failed(2, "empty");
    run("backup", book.store, "").failed(2, "empty");
    run("submit", book.store, "").failed(2, "empty");
  }

  @Test
  void aNameThatStartsLikeTheOptionForHelpIsNoSuccess() throws IOException {
    run("submit", book.store, book.batch("a", "x"), "-hQ3x.jsonl").failed(2, "-hQ3x.jsonl");
  }

  @Test
  void whatIsNoStoreIsNamedForWhatItIs() throws IOException {
    run("submit", book.batch("a", "x"), book.store).failed(2, "is a file");
    run("backup", "http://localhost:1", folder.resolve("copy"))
        .failed(2, "folder, hdfs://… or s3://");
  }

  @Test
  void aSnapshotIsNotConfirmedWithoutBeingAskedFor() throws IOException {
    run("submit", book.store, book.batch("a", "x"), "--confirm").failed(2, "--snapshot");

    assertThat(json("status", book.store).get("accepted").asInt()).isZero();
  }

  @Test
  void aHistoryOfNoVersionsIsNotAnEmptyStore() {
    run("history", book.store, "--limit", 0).failed(2, "at least 1");
  }

  @Test
  void aLookupCacheBudgetThatCannotApplyIsRefused() {
    run("serve", book.store, "--lookup-cache-mib=-1").failed(2, "at least 0");
    run("serve", book.store, "--lookup-cache-mib=64", "--spark", "spark://nowhere:7077")
        .failed(2, "spark.deltaforge.lookupCache.size");
  }

  @Test
  void aHostThatIsListedTwiceIsNoSpare() {
    Path conf = folder.resolve("twice");

    run("cluster", "new", conf, "--control=c[1-3]", "--workers=w[1-2],w[2-3]")
        .failed(2, "at least 4 workers");
    run("cluster", "new", conf, "--control=c1,c[1-2]", "--workers=w[1-4]")
        .failed(2, "c1 is listed twice");

    assertThat(conf).doesNotExist();
    run("cluster", "new", conf, "--control=c[1-3]", "--workers=w[1-4],w4");
    assertThat(conf.resolve("cluster.toml")).exists();
  }

  @Test
  void aClusterThatTheLossOfOneWorkerWouldStopIsNotDescribed() {
    Path conf = folder.resolve("conf");

    run("cluster", "new", conf, "--control=a,b,c", "--workers=w[1-3]")
        .failed(2, "at least 4 workers");

    assertThat(conf).doesNotExist();
    run("cluster", "new", conf, "--control=a,b,c", "--workers=w[1-4]");
    assertThat(conf.resolve("cluster.toml")).exists();
    run(
        "cluster",
        "new",
        folder.resolve("s3"),
        "--control=a,b,c",
        "--workers=w[1-2]",
        "--store=s3://b/p");
    assertThat(folder.resolve("s3/cluster.toml")).exists();
  }

  @Test
  void aClusterWithAWrongScheduleIsNotDescribed() {
    Path conf = folder.resolve("conf");

    run("cluster", "new", conf, "--control", "a,b,c", "--workers", "w[1-3]", "--every", "5x")
        .failed(2, "'5x' is not a schedule");

    assertThat(conf).doesNotExist();
  }

  @Test
  void aSecondCrawlReplacesTheFirstAndDoesNotMixWithIt() {
    json("generate", "--pages", 50, "--out", folder, "--loads", "", "--files", 4);
    json("generate", "--pages", 50, "--out", folder, "--loads", "", "--files", 1, "--seed", 2);

    assertThat(folder.resolve("000-build").toFile().list()).hasSize(1);
    run("generate", "--pages", 50, "--out", folder, "--from", 99).failed(2, "no batch 99");
    run("generate", "--pages", 50, "--out", book.jar).failed(1, "Cannot write");
  }

  @Test
  void helpIsACommandToo() {
    assertThat(run("help").succeeded().out()).isEqualTo(run("--help").out());
    assertThat(run("help", "run").succeeded().out()).isEqualTo(run("run", "--help").out());
  }
}
