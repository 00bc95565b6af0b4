package dev.deltaforge.engine.run;

import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorStats;
import dev.deltaforge.engine.operator.ShardInput;
import dev.deltaforge.engine.shuffle.Channel.ChannelInput;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.shuffle.ShuffleWriter;

/**
 * Estimates the rows of a whole stage from the keys that one task has finished, and stops the task
 * if they exceed its {@link RowLimit}.
 *
 * <p>Keys are partitioned by hash and taken in the order of their partitions, so those finished are
 * a random sample. The estimate is lowered by a few standard deviations. One giant key therefore
 * adds nothing to it, which is right, since more shards would not share it.
 */
final class RowMeter {
  /** Reading a saved row costs about this fraction of sending or receiving one. */
  private static final int READS_PER_ROW = 4;

  /** An estimate is made whenever the rows have grown by this fraction. */
  private static final int STRIDE = 32;

  private final RowLimit limit;
  private final ShuffleWriter shuffleWriter;
  private final Runnable checkWanted;
  private final Shards shards;
  private final int shard;
  private final double deviations;
  private long nextEstimate;
  private double surviving = 1;

  /** What all of the task's operators have sent. */
  private long sent;

  /**
   * For the task's earlier operators: all their rows, and the lower bound that the estimate uses.
   */
  private long earlierRows;

  private double earlierSureRows;

  /** For the current operator: its rows, and the sum of the squares of each key's. */
  private long rows;

  private double squares;

  RowMeter(
      RowLimit limit, ShardInput shardInput, ShuffleWriter shuffleWriter, Runnable checkWanted) {
    this.checkWanted = checkWanted;
    this.limit = limit;
    this.shuffleWriter = shuffleWriter;
    this.shards = shardInput.shards();
    this.shard = shardInput.shard();
    this.deviations = shardInput.thresholds().fanOut().deviations();
    this.nextEstimate = shardInput.thresholds().fanOut().sampleRows();
  }

  /** Returns the measure of an operator's work: the rows that it received, sent and read. */
  static long rowsOf(long rowsIn, OperatorStats stats) {
    return rowsIn + stats.rowsOut + stats.rowsRead / READS_PER_ROW;
  }

  /** Follows the task's next operator. */
  void watch(String operator, ChannelInput delta, OperatorContext context) {
    if (limit.isNone()) {
      return;
    }
    earlierRows += rows;
    earlierSureRows += sureRows();
    rows = 0;
    squares = 0;
    long sentEarlier = sent;
    context.afterEachKey(
        partition -> {
          sent = sentEarlier + context.stats().rowsOut;
          long ofKey = rowsOf(delta.count(), context.stats()) - rows;
          rows += ofKey;
          squares += (double) ofKey * ofKey;
          if (earlierRows + rows >= nextEstimate) {
            nextEstimate = earlierRows + rows + (earlierRows + rows) / STRIDE;
            estimate(operator, partition);
          }
        });
  }

  private double sureRows() {
    return Math.max(0, rows - deviations * Math.sqrt(squares));
  }

  private void estimate(String operator, int partition) {
    // Another task may have stopped the stage, which the watchdog would take a while to notice.
    checkWanted.run();
    double ofShard = (double) shards.partitions() / (shards.last(shard) - shards.first(shard) + 1);
    double ofSample = (double) shards.partitions() / (partition - shards.first(shard) + 1);
    double inStage = earlierSureRows * ofShard + sureRows() * ofSample;
    double done = (earlierRows + rows) * ofShard;
    double leftHere = Math.max(0, inStage - done);
    double sentInStage = inStage * sent / (earlierRows + rows);
    if (!limit.isExceeded(done, leftHere + limit.rowsAfter(surviving * sentInStage))) {
      return;
    }
    // If a join's changed column is not in its result, what it sends cancels and goes no further.
    shuffleWriter.flush();
    surviving = shuffleWriter.survivingShare();
    double left = leftHere + limit.rowsAfter(surviving * sentInStage);
    if (limit.isExceeded(done, left)) {
      // The decision rests on the lower bound, but the restart is sized for the likely number.
      double likely = left * (earlierRows * ofShard + rows * ofSample) / inStage;
      throw new FanOutException(operator, Math.round(likely), left > limit.toTurnFull());
    }
  }
}
