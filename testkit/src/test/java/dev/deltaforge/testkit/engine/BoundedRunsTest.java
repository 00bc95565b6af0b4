package dev.deltaforge.testkit.engine;

import static dev.deltaforge.testkit.engine.Scoring.note;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run takes as many pending batches as fit, and the next one the rest. */
class BoundedRunsTest {
  private static final Job WORDS =
      pipeline ->
          pipeline.output(
              "words", Scoring.words(pipeline).filter(BoundedRunsTest::isSound), "note", "word");
  private static final Limits TWO_BATCHES =
      new Limits(1000, 2, 1 << 30, 1000, 4096, Long.MAX_VALUE);

  @TempDir Path folder;
  private Store store;
  private JobDriver driver;

  @AfterEach
  void close() {
    driver.close();
  }

  @Test
  void aCallPublishesAllThatCameBeforeItHoweverMuchFollows() {
    start(TWO_BATCHES);
    submit("a", "b", "c", "d", "e");
    List<Long> heard = new ArrayList<>();
    Progress stream =
        new Progress() {
          @Override
          public void update(RunStatus status) {}

          @Override
          public void published(RunReport report) {
            heard.add(report.inputVersion());
            submit("a", "b", "c");
          }
        };

    RunReport report = driver.engine().run(driver::job, Mode.AUTO, stream);

    assertThat(heard).containsExactly(2L, 4L, 6L);
    assertThat(report.version()).isEqualTo(3);
    assertThat(report.changedRecords()).isEqualTo(5);
    assertThat(report.mode()).isEqualTo(Mode.FULL);
    driver.checkAgainstRerun();
  }

  @Test
  void largeBatchesGoInVersionsOfTheirOwn() {
    start(new Limits(1000, 1000, 2500, 1000, 4096, Long.MAX_VALUE));
    String large = "x".repeat(1000);
    submit(large, large, large, "small", large.repeat(3), large);

    driver.run();

    assertThat(inputVersions()).containsExactly(6L, 5L, 4L, 2L);
    driver.checkAgainstRerun();
  }

  @Test
  void aRunTakesNoMoreThanItsWorkersHaveRoomToShuffle() {
    store =
        Drivers.newStore(folder, 7, new Limits(1000, 1000, 100_000, 1000, 4096, Long.MAX_VALUE));
    driver = new JobDriver(WORDS, store, new Cramped(new ThreadRunner(store.storage(), 1), 10_000));
    String large = "x".repeat(1000);
    submit(large, large, large);

    driver.run();

    assertThat(inputVersions()).containsExactly(3L, 2L);
    driver.checkAgainstRerun();
  }

  @Test
  void verifyWritesNothingToABackupThatFitsAfterAll() throws IOException {
    store = Drivers.newStore(folder, 7);
    Job job = pipeline -> pipeline.output("words", Scoring.words(pipeline), "note", "word");
    driver = new JobDriver(job, store, new ThreadRunner(store.storage(), 1));
    submit(IntStream.range(0, 20).mapToObj(i -> "x".repeat(1000 + i)).toArray(String[]::new));
    long version = driver.run().version();
    var disk = new LocalStorage(folder.resolve("backup"));
    store.copyTo(disk);
    List<Path> before = Drivers.filesIn(folder.resolve("backup"));

    try (Store backup =
            Store.open(disk, new Limits(1000, 1000, 100_000, 1000, 4096, Long.MAX_VALUE));
        Runner runner = new Cramped(new ThreadRunner(backup.storage(), 1), 10_000)) {
      assertThat(Lifecycle.engine(backup, runner).verify(driver.job(), version).ok()).isTrue();
    }

    assertThat(Drivers.filesIn(folder.resolve("backup"))).isEqualTo(before);
  }

  private record Cramped(Runner runner, long scratchBytes) implements Runner {
    @Override
    public int shards(long inputBytes, int partitions) {
      return runner.shards(inputBytes, partitions);
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return runner.open(job, shards);
    }

    @Override
    public void close() {
      runner.close();
    }
  }

  @Test
  void aRunThatFailsReachesTheBatchThatCorrectsIt() {
    start(TWO_BATCHES);
    submit("a", "b", "poison", "d", "e", "f", "g", "h", "i", "j", "k", "l");
    assertThatThrownBy(driver::run).isInstanceOf(PoisonRecordException.class);
    assertThat(inputVersions()).containsExactly(2L);

    driver.submit("notes", List.of(note(2, "cured")));
    driver.run();

    assertThat(inputVersions()).containsExactly(13L, 2L);
    driver.checkAgainstRerun();
  }

  @Test
  void noVersionShowsWhatAPendingRollbackUndoes() {
    start(TWO_BATCHES);
    submit("a");
    driver.run();
    submit("v", "w", "x", "y", "z");
    driver.rollBack(1);
    submit("b");

    driver.run();

    assertThat(inputVersions()).containsExactly(8L, 7L, 1L);
    driver.checkAgainstRerun();
  }

  static boolean isSound(Scoring.Word word) {
    if (word.word().equals("poison")) {
      throw new IllegalArgumentException("poison");
    }
    return true;
  }

  private void start(Limits limits) {
    store = Drivers.newStore(folder, 7, limits);
    driver = new JobDriver(WORDS, store, new ThreadRunner(store.storage(), 1));
  }

  /** Submits a batch for each text, as the notes from 0 on. */
  private void submit(String... texts) {
    for (int id = 0; id < texts.length; id++) {
      driver.submit("notes", List.of(note(id, texts[id])));
    }
  }

  private List<Long> inputVersions() {
    return store.kept().history(100).stream().map(Version::inputVersion).toList();
  }
}
