package dev.deltaforge.engine.merge;

import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses segments to merge. The segments over one partition are merged, lightest first, as far as
 * the lighter ones together weigh as much as the heaviest. So a row is rewritten, and a lookup
 * reads, a logarithmic number of times.
 */
final class MergePolicy {
  /** Fewer segments than this are not worth a merge. */
  private static final int FAN_IN = 4;

  private MergePolicy() {}

  /** Segments of one set that become one. The deeper the stack they lie in, the more urgent. */
  record Choice(MergeTask.Job job, int depth) {}

  /** Returns merges with no segment in common: the most urgent, and others within the budget. */
  static List<MergeTask.Job> choose(State state, long budgetBytes) {
    List<Choice> choices = new ArrayList<>();
    state.sets().forEach((set, segments) -> sweep(set, segments, choices));
    choices.sort(Comparator.comparingInt(Choice::depth).reversed());
    List<MergeTask.Job> jobs = new ArrayList<>();
    long left = budgetBytes;
    for (Choice choice : choices) {
      if (jobs.isEmpty() || choice.job().bytes() <= left) {
        jobs.add(choice.job());
        left -= choice.job().bytes();
      }
    }
    return jobs;
  }

  /** Looks at each partition where a segment starts, since only there can a stack get deeper. */
  private static void sweep(String set, List<Segment> segments, List<Choice> choices) {
    List<Segment> byStart =
        segments.stream().sorted(Comparator.comparingInt(Segment::firstPartition)).toList();
    Set<Segment> taken = new HashSet<>();
    List<Segment> stack = new ArrayList<>();
    for (int next = 0; next < byStart.size(); ) {
      int partition = byStart.get(next).firstPartition();
      while (next < byStart.size() && byStart.get(next).firstPartition() == partition) {
        stack.add(byStart.get(next++));
      }
      stack.removeIf(segment -> segment.lastPartition() < partition || taken.contains(segment));
      stack.sort(Comparator.comparingDouble(MergePolicy::density));
      int count = worthMerging(stack);
      if (count > 0) {
        List<Segment> chosen = withNeighbours(stack.subList(0, count), byStart, taken);
        taken.addAll(chosen);
        choices.add(new Choice(new MergeTask.Job(set, chosen), stack.size()));
      }
    }
  }

  /** Returns how many of the lightest segments to merge, which may be none. */
  private static int worthMerging(List<Segment> stack) {
    int count = 0;
    double lighter = 0;
    for (int i = 0; i < stack.size(); lighter += density(stack.get(i++))) {
      if (i + 1 >= FAN_IN && density(stack.get(i)) <= lighter) {
        count = i + 1;
      }
    }
    return count;
  }

  /** Adds the segments, no heavier, that lie wholly within the partitions of those chosen. */
  private static List<Segment> withNeighbours(
      List<Segment> chosen, List<Segment> all, Set<Segment> taken) {
    int first = chosen.stream().mapToInt(Segment::firstPartition).min().orElseThrow();
    int last = chosen.stream().mapToInt(Segment::lastPartition).max().orElseThrow();
    double heaviest = density(chosen.get(chosen.size() - 1));
    return all.stream()
        .filter(segment -> first <= segment.firstPartition() && segment.lastPartition() <= last)
        .filter(segment -> density(segment) <= heaviest && !taken.contains(segment))
        .toList();
  }

  private static double density(Segment segment) {
    return (double) segment.bytes() / (segment.lastPartition() - segment.firstPartition() + 1);
  }
}
