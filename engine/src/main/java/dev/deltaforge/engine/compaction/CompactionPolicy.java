package dev.deltaforge.engine.compaction;

import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Chooses compactions, in the manner of RocksDB's universal compaction. It has three goals, in this
 * order: few overlapping segments (read amplification), few dead bytes in files that are still in
 * use, and few rows that would cancel (space amplification).
 */
enum CompactionPolicy {
  /** What is worth doing while no batch waits. */
  WORTHWHILE,

  /** What has been put off so long that a batch must wait for it. */
  OVERDUE;

  /** Compaction may read this many times what runs write, which is above its average need. */
  static final long BUDGET_FACTOR = 6;

  /** In deciding what is overdue, a space amplification of 1 counts as this many segments. */
  private static final int DEPTH_OF_AMPLIFICATION = 4;

  /**
   * Returns jobs with no segment in common. In each shard, only the last may go beyond the budget.
   *
   * @param firstPartition the state may lack segments of earlier partitions, so none is judged
   */
  List<CompactionJob> choose(
      State state, int firstPartition, JobLimits limits, Thresholds.Compaction thresholds) {
    int leastDepth = this == OVERDUE ? thresholds.overdueDepth() : 0;
    double toleratedDeadShare =
        this == OVERDUE ? thresholds.overdueDeadShare() : thresholds.idleDeadShare();
    List<OverlappingSegments> overlaps = new ArrayList<>();
    state
        .sets()
        .forEach(
            (set, segments) ->
                overlaps.addAll(OverlappingSegments.allOf(set, segments, firstPartition)));
    CompactionSelection selection = new CompactionSelection(state, limits, thresholds.jobBytes());
    overlaps.stream()
        .filter(overlap -> overlap.depth() >= leastDepth)
        .sorted(Comparator.comparingInt(OverlappingSegments::depth).reversed())
        .forEach(
            overlap ->
                selection.addWithNeighbours(overlap.set(), overlap.tier(thresholds, limits)));
    empty(new DeadBytes(state).worthEmptying(state, toleratedDeadShare), state, selection);
    overlaps.stream()
        .filter(
            overlap ->
                exceedsAmplification(overlap, thresholds.maxSpaceAmplification(), leastDepth))
        .sorted(Comparator.comparingDouble(OverlappingSegments::spaceAmplification).reversed())
        .forEach(overlap -> selection.addWithNeighbours(overlap.set(), overlap.segments()));
    return selection.jobs();
  }

  private static boolean exceedsAmplification(
      OverlappingSegments overlap, double maxSpaceAmplification, int leastDepth) {
    double amplification = overlap.spaceAmplification();
    return amplification >= maxSpaceAmplification
        && overlap.depth() + DEPTH_OF_AMPLIFICATION * amplification >= leastDepth;
  }

  /** File by file, so that a budget that runs out leaves only one of them half done. */
  private static void empty(Set<String> files, State state, CompactionSelection selection) {
    List<CompactionJob> copies = new ArrayList<>();
    for (String set : state.sets().keySet()) {
      for (Segment segment : state.segments(set)) {
        if (files.contains(segment.file())) {
          copies.add(CompactionJob.move(set, segment));
        }
      }
    }
    copies.sort(Comparator.comparing(copy -> copy.segments().get(0).file()));
    copies.forEach(selection::add);
  }

  /**
   * The segments of a set that lie over one partition, which RocksDB calls sorted runs. They are
   * listed lightest first, by their bytes for each partition. A lookup reads them all.
   */
  record OverlappingSegments(String set, List<Segment> segments) {

    /**
     * A segment is rewritten only together with lighter ones that add up to this many times its
     * size.
     */
    private static final int GROWTH = 2;

    /**
     * Returns the overlap at the first partition, and at each later one where a segment starts:
     * only there can one get deeper.
     */
    static List<OverlappingSegments> allOf(String set, List<Segment> segments, int firstPartition) {
      List<Segment> byStart = new ArrayList<>(segments);
      byStart.sort(Comparator.comparingInt(Segment::firstPartition));
      List<OverlappingSegments> overlaps = new ArrayList<>();
      List<Segment> over = new ArrayList<>();
      for (int next = 0; next < byStart.size(); ) {
        int partition = Math.max(firstPartition, byStart.get(next).firstPartition());
        over.removeIf(segment -> segment.lastPartition() < partition);
        while (next < byStart.size() && byStart.get(next).firstPartition() <= partition) {
          over.add(byStart.get(next++));
        }
        over.sort(Comparator.comparingDouble(Segment::bytesPerPartition));
        overlaps.add(new OverlappingSegments(set, List.copyOf(over)));
      }
      return overlaps;
    }

    int depth() {
      return segments.size();
    }

    /**
     * Returns the lightest segments, as far as the lighter ones well outweigh the heaviest; or
     * none. If these are compacted, both the rewrites of a row and the segments that a lookup reads
     * grow only logarithmically.
     */
    List<Segment> tier(Thresholds.Compaction thresholds, JobLimits limits) {
      List<Segment> free =
          limits.busy().isEmpty()
              ? segments
              : segments.stream().filter(it -> !limits.busy().contains(it)).toList();
      int count = 0;
      double lighter = 0;
      long bytes = 0;
      for (int i = 0; i < free.size(); lighter += free.get(i++).bytesPerPartition()) {
        int fanIn = thresholds.fanInFor(lighter, segments.get(depth() - 1).bytesPerPartition());
        bytes += free.get(i).bytes();
        if (i + 1 >= fanIn
            && GROWTH * free.get(i).bytesPerPartition() <= lighter
            && limits.admits(bytes)) {
          count = i + 1;
        }
      }
      return free.subList(0, count);
    }

    /**
     * Estimates the bytes that would cancel in a compaction of them all, for each byte that would
     * be left.
     */
    double spaceAmplification() {
      double all = 0;
      double cancelling = 0;
      for (Segment segment : segments) {
        // Exact if all weights are +1 or -1: each retraction goes, and takes an addition with it.
        double balance = (double) segment.digest().rows() / segment.entries();
        all += segment.bytesPerPartition();
        cancelling += segment.bytesPerPartition() * (1 - Math.max(-1, Math.min(1, balance)));
      }
      return depth() < 2 ? 0 : cancelling / Math.max(all - cancelling, all / 100);
    }
  }

  /** Collects jobs that have no segment in common, until a budget is spent. */
  private static final class CompactionSelection {
    private final State state;
    private final long jobBytes;
    private final List<CompactionJob> jobs = new ArrayList<>();
    private final Set<Segment> taken = Collections.newSetFromMap(new IdentityHashMap<>());
    private final JobLimits limits;

    CompactionSelection(State state, JobLimits limits, long jobBytes) {
      this.state = state;
      this.jobBytes = Math.min(jobBytes, limits.mostBytes());
      this.limits = limits;
    }

    void add(CompactionJob job) {
      if (canTake(job.segments())) {
        jobs.add(job);
        taken.addAll(job.segments());
        limits.budget().spend(job.middlePartition(), job.middlePartition(), job.bytes());
      }
    }

    /**
     * Adds a job for some overlapping segments, which are given lightest first. Runs differ in
     * their shards, so its segments may be wider than others beside it; those within its partitions
     * that are about as light come too.
     */
    void addWithNeighbours(String set, List<Segment> chosen) {
      if (chosen.isEmpty() || !canTake(chosen)) {
        return;
      }
      int first = chosen.stream().mapToInt(Segment::firstPartition).min().orElseThrow();
      int last = chosen.stream().mapToInt(Segment::lastPartition).max().orElseThrow();
      double heaviest = chosen.get(chosen.size() - 1).bytesPerPartition();
      long room = Math.min(jobBytes, leftFor(chosen)) - Segment.bytesOf(chosen);
      List<Segment> all = new ArrayList<>();
      for (Segment segment : state.segments(set)) {
        if (first <= segment.firstPartition()
            && segment.lastPartition() <= last
            && segment.bytesPerPartition() <= 1.5 * heaviest
            && segment.bytes() <= room
            && !isTaken(segment)
            && !chosen.contains(segment)) {
          all.add(segment);
          room -= segment.bytes();
        }
      }
      all.addAll(chosen);
      add(new CompactionJob(set, all, false));
    }

    List<CompactionJob> jobs() {
      return jobs;
    }

    private boolean canTake(List<Segment> segments) {
      return leftFor(segments) > 0
          && segments.stream().noneMatch(this::isTaken)
          && limits.admits(Segment.bytesOf(segments));
    }

    private boolean isTaken(Segment segment) {
      return taken.contains(segment)
          || (!limits.busy().isEmpty() && limits.busy().contains(segment));
    }

    private long leftFor(List<Segment> segments) {
      int partition = CompactionJob.middleOf(segments);
      return limits.budget().leftIn(partition, partition);
    }
  }
}
