package dev.deltaforge.testkit.engine;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.io.FilePosition;
import java.util.List;
import java.util.function.Supplier;

/** Asks a test for the thresholds whenever a run or a round of compactions starts. */
record WithThresholds(Runner runner, Supplier<Thresholds> source) implements Runner {
  /** Returns these thresholds, and the usual others, except that each task saves its own files. */
  static Thresholds of(Thresholds.Skew skew, Thresholds.TopK topK) {
    Thresholds.Spills usual = Thresholds.Spills.DEFAULT;
    return new Thresholds(
        Thresholds.Layout.DEFAULT,
        skew,
        topK,
        new Thresholds.Spills(
            usual.heldRows(),
            usual.heldBytes(),
            usual.sortBufferBytes(),
            usual.blockBytes(),
            usual.smallBlocks(),
            0,
            0),
        Thresholds.Compaction.DEFAULT,
        Thresholds.Blobs.DEFAULT,
        Thresholds.FanOut.DEFAULT,
        Thresholds.Lists.DEFAULT,
        Thresholds.Narrow.DEFAULT);
  }

  /** Returns these thresholds, and the usual others. */
  static Thresholds of(Thresholds.Blobs blobs) {
    return of(Thresholds.Compaction.DEFAULT, blobs);
  }

  static Thresholds of(Thresholds.Compaction compaction, Thresholds.Blobs blobs) {
    Thresholds usual = Thresholds.DEFAULT;
    return new Thresholds(
        usual.layout(),
        usual.skew(),
        usual.topK(),
        usual.spills(),
        compaction,
        blobs,
        usual.fanOut(),
        usual.lists(),
        usual.narrow());
  }

  /** Returns these thresholds, with which no run counts as small. */
  static Thresholds ofLargeRuns(Thresholds.Blobs blobs) {
    Thresholds usual = of(Thresholds.Skew.DEFAULT, Thresholds.TopK.DEFAULT);
    return new Thresholds(
        usual.layout(),
        usual.skew(),
        usual.topK(),
        usual.spills(),
        usual.compaction(),
        blobs,
        usual.fanOut(),
        usual.lists(),
        usual.narrow());
  }

  static Thresholds nothingOverdue() {
    return of(
        new Thresholds.Compaction(16 << 20, 6, 10_000, 32 << 20, 32 << 20, 0.7, 0.1, 10_000),
        Thresholds.Blobs.DEFAULT);
  }

  static Thresholds of(Thresholds others, Thresholds.FanOut fanOut) {
    return new Thresholds(
        others.layout(),
        others.skew(),
        others.topK(),
        others.spills(),
        others.compaction(),
        others.blobs(),
        fanOut,
        others.lists(),
        others.narrow());
  }

  @Override
  public Thresholds thresholds() {
    return source.get();
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    return runner.shards(inputBytes, partitions);
  }

  @Override
  public int shardsOnOffer(long inputBytes, int partitions) {
    return runner.shardsOnOffer(inputBytes, partitions);
  }

  @Override
  public int[] readers(List<FilePosition> positions, int shards) {
    return runner.readers(positions, shards);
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
