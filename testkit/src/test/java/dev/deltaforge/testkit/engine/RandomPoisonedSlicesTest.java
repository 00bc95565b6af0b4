package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Poison records that wait between slices leave no trace: a store without slices ends the same. */
class RandomPoisonedSlicesTest {
  record Note(long id, long revision, String text) {}

  @TempDir Path folder;

  static LongStream seeds() {
    return Drivers.seeds(6);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void withOrdersSnapshotsRollbacksAndQuarantines(long seed) {
    Random random = new Random(seed);
    Input<Note> plain = Input.of("notes", Note.class, "id");
    Input<Note> input = seed % 2 == 0 ? plain.orderedBy("revision") : plain;
    Job job =
        it -> it.output("all", it.input(input).filter(RandomPoisonedSlicesTest::isSound), "id");
    // A copy gives records the same fingerprints.
    Store store = Drivers.newStore(Drivers.slicedAt(60, folder), 4);
    var copy = new LocalStorage(folder.resolve("whole"));
    store.copyTo(copy);
    try (Side sliced = new Side(job, store);
        Side whole = new Side(job, Store.open(copy))) {
      List<Side> both = List.of(sliced, whole);
      for (int round = 0; round < 8; round++) {
        if (!whole.versions.isEmpty() && random.nextInt(4) == 0) {
          int place = random.nextInt(whole.versions.size());
          String id = "back" + round;
          both.forEach(it -> it.store.rollBack(id, it.versions.get(place), true));
        }
        for (int batches = 1 + random.nextInt(3); batches > 0; batches--) {
          List<Change> lines =
              Stream.generate(() -> anyChange(random)).limit(5 + random.nextInt(20)).toList();
          if (random.nextInt(5) == 0) {
            both.forEach(it -> it.driver.submitSnapshot("notes", lines));
          } else {
            both.forEach(it -> it.driver.submit("notes", lines));
          }
        }
        Mode mode = random.nextInt(5) == 0 ? Mode.FULL : Mode.INCREMENTAL;
        try {
          whole.run(mode);
        } catch (PoisonRecordException e) {
          Batch quarantine = AutoQuarantine.quarantineOf(e.records().get(0), round + "-");
          both.forEach(it -> it.accept(quarantine));
          if (random.nextBoolean() || catchThrowable(() -> whole.run(mode)) != null) {
            continue;
          }
        }
        sliced.run(mode);
        assertThat(sliced.content()).isEqualTo(whole.content());
      }
    }
  }

  private static boolean isSound(Note note) {
    if (note.text.equals("poison")) {
      throw new IllegalStateException(note.text);
    }
    return true;
  }

  private static Change anyChange(Random random) {
    String text = random.nextInt(8) == 0 ? "poison" : "text" + random.nextInt(3);
    Note note = new Note(random.nextInt(8), random.nextInt(4), text);
    return random.nextInt(6) == 0 ? Change.delete(note) : Change.upsert(note);
  }

  private static final class Side implements AutoCloseable {
    final Store store;
    final JobDriver driver;
    final List<Long> versions = new ArrayList<>();

    Side(Job job, Store store) {
      this.store = store;
      driver = new JobDriver(job, store, new ThreadRunner(store.storage(), 1));
      driver.sendFilesOf(3);
    }

    void accept(Batch batch) {
      try (Upload upload = store.upload()) {
        upload.accept(batch);
      }
    }

    void run(Mode mode) {
      while (store.head().inputVersion() < store.accepted()) {
        driver.engine().run(driver.job(), mode);
      }
      versions.add(store.head().number());
    }

    List<Object> content() {
      State state = store.state(store.head().number());
      return List.of(
          driver.rows("all", Note.class),
          SetNames.recordsIn(state),
          SetNames.quarantinedIn(state, driver.job().graph()),
          state.digest(SetNames.order("notes")));
    }

    @Override
    public void close() {
      driver.close();
    }
  }
}
