package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Faults;
import dev.deltaforge.store.faults.FaultyStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A batch of a new schema version races with that version's retirement. Whatever happens, either
 * the batch is in the log and keeps its field, or it is not and the corrected job is accepted. A
 * cancellation lets the corrected job in either way.
 */
@Tag("long")
class RetirementEveryStepIT {
  private static final String OLD_ROW = "{'id':'a','lang':null}";
  private static final String ROW = "{'id':'b','lang':1}";

  @TempDir static Path folder;
  private static Variants variants;
  private static Disk start;

  enum Fault {
    FAILURE,
    CRASH,
    POWER_LOSS,
    /** The other side does all its work, while this one waits. */
    PAUSE
  }

  /** The side that the fault strikes. */
  enum Side {
    BATCH,
    RETIREMENT
  }

  /** The ways in which the version ends. */
  enum End {
    CANCEL,
    DEPLOY;

    void on(Store store) {
      if (this == CANCEL) {
        new Deployments(store).cancel(Long.MAX_VALUE);
      } else {
        var unused = tryCorrectedJob(store);
      }
    }
  }

  @BeforeAll
  static void deployAFieldWithTheWrongType() throws IOException {
    variants = Variants.in(folder);
    start = new Disk(0);
    try (ChangingStore site = new ChangingStore(folder, Store.create(start.connect(), 1))) {
      variants.deploy(site.store);
      site.submit("{'id':'a'}");
      site.run();
      variants.deploy(site.store, "rows=AsLong");
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void aFaultAtAnyStepOfTheBatch(Fault fault) {
    for (End end : End.values()) {
      assertThat(atEveryStep(fault, Side.BATCH, end))
          .as("whether the batch got in")
          .containsExactlyInAnyOrder(true, false);
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void aFaultAtAnyStepOfTheRetirement(Fault fault) {
    for (End end : End.values()) {
      assertThat(atEveryStep(fault, Side.RETIREMENT, end))
          .as("whether the batch got in")
          .contains(true);
    }
  }

  @Test
  void writersThatRaceWithTheRetirementAreAllInTheLogOrRefused() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (int round = 0; round < 40; round++) {
        Disk disk = start.fork(round);
        End end = End.values()[round % 2];
        CyclicBarrier ready = new CyclicBarrier(4);
        List<Future<Boolean>> writers = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
          writers.add(threads.submit(() -> stageThenAccept(disk, ready)));
        }
        try (Store store = Store.open(disk.connect())) {
          ready.await();
          end.on(store);
        }
        int accepted = 0;
        for (Future<Boolean> writer : writers) {
          accepted += writer.get() ? 1 : 0;
        }
        assertThat(checkAndCountBatches(disk, end == End.CANCEL)).isEqualTo(accepted);
      }
    } finally {
      threads.shutdown();
    }
  }

  /** Returns, of each history, whether the batch is in the log. */
  private static Set<Boolean> atEveryStep(Fault fault, Side side, End end) {
    Set<Boolean> outcomes = new HashSet<>();
    for (int step = 0; ; step++) {
      Disk disk = start.fork(step);
      StagedBatch staged = stageOn(disk);
      AtomicBoolean hasEnded = new AtomicBoolean();
      Consumer<ChangingStore> batch = site -> accept(site, staged);
      Consumer<ChangingStore> retirement =
          site -> {
            end.on(site.store);
            hasEnded.set(true);
          };
      Consumer<ChangingStore> struck = side == Side.BATCH ? batch : retirement;
      Consumer<ChangingStore> rival = side == Side.BATCH ? retirement : batch;
      FaultyStorage storage = disk.connect();
      Faults faults = storage.faults();
      try (ChangingStore victim = new ChangingStore(folder, Store.open(storage));
          ChangingStore other = open(disk)) {
        switch (fault) {
          case FAILURE -> faults.failAt(step);
          case CRASH, POWER_LOSS -> faults.crashAt(step);
          case PAUSE -> faults.pauseAt(step, () -> unlessLoadingAJob(() -> rival.accept(other)));
        }
        struck.accept(victim);
      } catch (Crash crash) {
        assertThat(fault).isIn(Fault.CRASH, Fault.POWER_LOSS);
      } catch (DeltaForgeException e) {
        assertThat(fault).as(e.getMessage()).isEqualTo(Fault.FAILURE);
      }
      if (fault == Fault.POWER_LOSS) {
        disk.losePower();
      }
      if (fault != Fault.PAUSE) {
        try (ChangingStore other = open(disk)) {
          rival.accept(other);
        }
      }
      boolean isCancelled =
          end == End.CANCEL
              && (hasEnded.get() || (side == Side.RETIREMENT && !repeatCancels(disk.fork(step))));
      outcomes.add(checkAndCountBatches(disk, isCancelled) > 0);
      if (faults.struck() == 0) {
        return outcomes;
      }
    }
  }

  /**
   * A cancellation that gave no answer may have happened, and only its repeat tells the operator.
   * Returns whether that found the deployment still waiting. Afterwards it must be cancelled.
   */
  private static boolean repeatCancels(Disk disk) {
    boolean wasWaiting;
    try (Store store = Store.open(disk.connect())) {
      wasWaiting = new Deployments(store).cancel(Long.MAX_VALUE);
    }
    checkAndCountBatches(disk, /* isCancelled= */ true);
    return wasWaiting;
  }

  /** Returns how many batches of the wrong job's version the log has. */
  private static long checkAndCountBatches(Disk disk, boolean isCancelled) {
    try (ChangingStore site = open(disk)) {
      long batches = site.store.contentsOf("rows", 0).filter(it -> it.endsWith("@1")).count();
      assertThat(tryCorrectedJob(site.store)).isEqualTo(batches == 0 || isCancelled);
      assertThat(Schemas.in(site.store).changed().get("rows").has(1)).isEqualTo(batches > 0);
      if (batches > 0) {
        variants.deploy(site.store, "rows=AsLong");
        site.run();
        assertThat(site.table()).containsExactly(OLD_ROW, ROW);
      } else {
        site.submit("{'id':'b','lang':'en'}");
        site.run();
        assertThat(site.table()).containsExactly(OLD_ROW, "{'id':'b','lang':'en'}");
      }
      return batches;
    }
  }

  private static boolean tryCorrectedJob(Store store) {
    try {
      variants.deploy(store, "rows=AsText");
      return true;
    } catch (DeltaForgeException e) {
      if (!e.getMessage().contains("may have it as long")) {
        throw e;
      }
      return false;
    }
  }

  private static boolean stageThenAccept(Disk disk, CyclicBarrier ready) throws Exception {
    StagedBatch staged = stageOn(disk);
    try (ChangingStore site = open(disk)) {
      ready.await();
      return accept(site, staged);
    }
  }

  private static StagedBatch stageOn(Disk disk) {
    try (ChangingStore site = open(disk)) {
      return site.ingest.stage(
          "rows",
          "file",
          StreamCompression.UNSTATED,
          new ByteArrayInputStream(ChangingStore.bytesOf(ROW)));
    }
  }

  private static boolean accept(ChangingStore site, StagedBatch staged) {
    try {
      return !site.ingest.accept(Submission.fresh(), List.of(staged)).duplicate();
    } catch (DeltaForgeException e) {
      if (!e.getMessage().contains("retired")
          && !e.getMessage().contains("given up as abandoned")) {
        throw e;
      }
      return false;
    }
  }

  /** Both processes share this thread and its loaded jobs, so one cannot wait inside a load. */
  private static void unlessLoadingAJob(Runnable work) {
    if (StackWalker.getInstance()
        .walk(frames -> frames.noneMatch(it -> it.getMethodName().equals("cached")))) {
      work.run();
    }
  }

  private static ChangingStore open(Disk disk) {
    return new ChangingStore(folder, Store.open(disk.connect()));
  }
}
