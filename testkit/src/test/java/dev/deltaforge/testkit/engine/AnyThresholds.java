package dev.deltaforge.testkit.engine;

import dev.deltaforge.engine.task.Thresholds;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Gives each run other thresholds, most of them within reach of a hundred records. So a key crosses
 * one both when it grows or shrinks and when the threshold moves, and often several in one run.
 *
 * <p>A key that turned hot, or outgrew its top-k pushdown, stays that way for a long time. So most
 * runs keep these two thresholds high, which leaves keys for a later run to push across them.
 */
final class AnyThresholds implements Supplier<Thresholds> {
  private final Random random;
  private final Random forBlobs;
  private final Random forLists;
  private final Random forNarrow;
  private final Thresholds.Layout layout;

  /**
   * This is separate, so that the seeds which are known to find old bugs keep their other
   * thresholds.
   */
  private final Random forDifferences;

  AnyThresholds(long seed) {
    this.random = new Random(seed);
    this.forLists = new Random(41 * ~seed);
    this.forNarrow = new Random(43 * ~seed);
    this.forBlobs = new Random(~seed);
    this.forDifferences = new Random(37 * ~seed);
    this.layout = new Thresholds.Layout(upTo(256), upTo(32));
  }

  @Override
  public Thresholds get() {
    boolean calm = random.nextInt(3) > 0;
    return new Thresholds(
        layout,
        calm
            ? Thresholds.Skew.DEFAULT
            : new Thresholds.Skew(
                upTo(16),
                upTo(4) / 4,
                random.nextDouble(),
                Integer.highestOneBit(upTo(4)),
                upTo(8)),
        new Thresholds.TopK(upTo(8) - 1, upTo(8) - 1, calm ? Long.MAX_VALUE : upTo(64)),
        new Thresholds.Spills(
            upTo(32) - 1,
            16 * upTo(1 << 8),
            64L * upTo(1 << 12),
            16 * upTo(1 << 10),
            upTo(64),
            64 * upTo(1 << 12),
            256L * upTo(1 << 12)),
        new Thresholds.Compaction(
            64L * upTo(1 << 12),
            1 + upTo(5),
            1 + upTo(19),
            1024L * upTo(1 << 10),
            256L * upTo(1 << 10),
            0.05 + random.nextDouble(),
            random.nextDouble() / 2,
            random.nextDouble()),
        blobs(),
        Thresholds.FanOut.DEFAULT,
        new Thresholds.Lists(
            upTo(forLists, 16),
            upTo(forLists, 3),
            2 * forLists.nextDouble(),
            upTo(forLists, 256),
            upTo(forLists, 1 << 14)),
        new Thresholds.Narrow(512 * forNarrow.nextInt(2), 1 << forNarrow.nextInt(6)));
  }

  /**
   * Returns thresholds at which even tiny runs start again. A restart draws more shards and
   * thresholds, so these have tests of their own, and the other tests' seeds keep their paths.
   */
  static Supplier<Thresholds> withRestarts(long seed) {
    AnyThresholds others = new AnyThresholds(seed);
    Random random = new Random(37 * ~seed);
    return () ->
        WithThresholds.of(
            others.get(),
            new Thresholds.FanOut(
                upTo(random, 64), upTo(random, 1 << 12), upTo(random, 3) - 1, upTo(random, 4) - 1));
  }

  Thresholds.Blobs blobs() {
    return new Thresholds.Blobs(
        forBlobs.nextBoolean() ? 0 : forBlobs.nextInt(24),
        16 << forBlobs.nextInt(8),
        2 + forBlobs.nextInt(4),
        forBlobs.nextDouble(),
        forBlobs.nextDouble(),
        // The bodies have a few bytes, so most differences are larger than their bases.
        new Thresholds.Differences(upTo(forDifferences, 16) - 1, upTo(forDifferences, 64) / 4.0));
  }

  private int upTo(int most) {
    return upTo(random, most);
  }

  /** Returns a number from 1 to {@code most}, with each order of magnitude equally likely. */
  private static int upTo(Random random, int most) {
    return (int) StrictMath.pow(most + 1, random.nextDouble());
  }
}
