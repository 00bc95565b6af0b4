package dev.deltaforge.engine;

import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Makes a few small runs beside a store's first build, on a sample of its lines, and discards them.
 * A cluster builds in other processes than those that make its small runs. Those would otherwise
 * load the job and compile its code while the first change waits.
 */
final class WarmUpRuns implements AutoCloseable {
  private static final int RUNS = 4;
  private static final long BYTES_A_SHARD = 512 << 10;

  /** A smaller build is over before these would be. */
  private static final long LEAST_BUILD_BYTES = 32 << 20;

  /** A build's first lines may have made a version of their own. */
  private static final int LEAST_GROWTH = 4;

  private final Run build;
  private final Version base;
  private final List<Batch> batches;
  private volatile boolean isStopped;

  WarmUpRuns(Run build, Version base, List<Batch> batches) {
    this.build = build;
    this.base = base;
    this.batches = batches;
  }

  /** Starts them in the background, if this run is such a build. */
  WarmUpRuns startIfWorthwhile() {
    if (bytes() >= LEAST_BUILD_BYTES
        && bytes() > LEAST_GROWTH * bytesOf(build.store().state(base.number()))
        && !RunPhase.Start.hasCostlyMaps(build.job())
        && !build.runner().preferredWorkers().isEmpty()) {
      Daemons.start("warm-up", this::runQuietly);
    }
    return this;
  }

  /** Lets the run that is under way be the last. */
  @Override
  public void close() {
    isStopped = true;
  }

  private void run() {
    build.runner().growTo(bytes());
    int shards = build.runner().shards(bytes(), build.partitions());
    Runner preferred = new FixedShards(build.runner(), shards);
    Run run = Run.on(build.store(), preferred, build.job(), ProgressTracker.unwatched());
    try (Draft draft = build.store().draft(base)) {
      var files = new Destination(draft.inputFolder(), draft.stateFolder());
      State state = State.EMPTY;
      Mode mode = Mode.FULL;
      for (List<Batch> sample : samplesOf(shards * BYTES_A_SHARD)) {
        if (!isStopped) {
          var choice = new ModeChoice(mode, "a warm-up");
          state = run.compute(state, PendingInput.of(sample), choice, files).state();
          mode = Mode.INCREMENTAL;
        }
      }
    }
  }

  private void runQuietly() {
    try {
      run();
    } catch (RuntimeException e) {
      // If it matters, the build meets it too.
      LoggerFactory.getLogger(WarmUpRuns.class).info("No warm-up: {}", e.getMessage());
    }
  }

  private static long bytesOf(State state) {
    return state.sets().keySet().stream().mapToLong(state::bytesOf).sum();
  }

  private long bytes() {
    return batches.stream().mapToLong(Batch::rawBytes).sum();
  }

  /** Returns each run's batches, which have one part each and about so many bytes in all. */
  private List<List<Batch>> samplesOf(long bytesEach) {
    List<List<Batch>> samples = new ArrayList<>();
    long room = 0;
    for (Batch batch : Batch.byInput(batches)) {
      for (Part whole : batch.parts()) {
        if (room <= 0 && samples.size() == RUNS) {
          return samples;
        } else if (room <= 0) {
          samples.add(new ArrayList<>());
          room = bytesEach;
        }
        Part part = startOf(whole, room);
        room -= part == whole ? part.rawBytes() : room;
        samples
            .get(samples.size() - 1)
            .add(
                new Batch(
                    batch.id(),
                    batch.input(),
                    batch.content(),
                    false,
                    batch.received(),
                    List.of(part)));
      }
    }
    return samples;
  }

  /**
   * Returns the lines that have about so many bytes. A file that was kept as it came is one part,
   * however large. Nobody knows how many of a part's first lines are markers, but a build has none.
   */
  private static Part startOf(Part part, long bytes) {
    if (part.rawBytes() <= bytes || part.markers() != null) {
      return part;
    }
    long lines = Math.max(1, (long) ((double) bytes / part.rawBytes() * part.lines()));
    Segment index = part.index().withEntries(lines);
    long rawBytes = part.rawBytes() / part.lines() * lines;
    return new Part(index, part.bodies(), rawBytes, part.original(), part.input(), null);
  }

  private record FixedShards(Runner runner, int count) implements Runner {
    @Override
    public int shards(long inputBytes, int partitions) {
      return count;
    }

    @Override
    public Thresholds thresholds() {
      return runner.thresholds();
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return runner.open(job, shards);
    }

    @Override
    public void close() {}
  }
}
