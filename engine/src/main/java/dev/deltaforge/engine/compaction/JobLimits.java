package dev.deltaforge.engine.compaction;

import dev.deltaforge.engine.input.CompactionBudget;
import dev.deltaforge.zset.Segment;
import java.util.Set;

/**
 * Which jobs a round may have.
 *
 * @param busy segments that another round is compacting
 * @param onTooLong is called for each job that would have had more than {@code mostBytes}
 */
record JobLimits(CompactionBudget budget, Set<Segment> busy, long mostBytes, Runnable onTooLong) {
  static JobLimits of(CompactionBudget budget) {
    return new JobLimits(budget, Set.of(), Long.MAX_VALUE, () -> {});
  }

  boolean admits(long bytes) {
    if (bytes > mostBytes) {
      onTooLong.run();
    }
    return bytes <= mostBytes;
  }
}
