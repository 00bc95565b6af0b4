package dev.deltaforge.engine.compaction;

import dev.deltaforge.engine.compaction.CompactionPolicy.OverlappingSegments;
import dev.deltaforge.engine.input.CompactionBudget;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;

/** The sizes of a store's segments and files through runs and compactions, without any rows. */
final class SimulatedStore {
  /** The sets of {@code webindex} as measured: stage, KB for a million pages, KB for a tick. */
  private static final int[][] SETS = {
    {0, 755_000, 420}, {1, 45_000, 20}, {2, 530_000, 150}, {2, 71_000, 109}, {2, 423_000, 347},
    {2, 1_000, 26}, {2, 54_000, 18}, {3, 71_000, 109}, {3, 241_000, 312}, {3, 800, 8},
    {3, 201_000, 76}, {4, 52_000, 105}, {4, 232_000, 402}, {5, 39_000, 317}, {6, 37_000, 1_049}
  };

  private static final int KEPT_VERSIONS = 48;
  private static final double SEGMENT_BYTES = 16 << 20;
  private static final double WORTH_A_CUT = 1 << 20;

  private final double millionPages;
  private final int partitions;
  private final IntSupplier shards;
  private final Map<Integer, Content> contents = new HashMap<>();
  private final Map<String, Long> fileBytes = new HashMap<>();
  private final Deque<Set<String>> keptFiles = new ArrayDeque<>();
  private State state = State.EMPTY;
  private int jobs;
  private int nextId;

  /** A segment's bytes for each partition from its first: additions, retractions, oldest rows. */
  private record Content(double[] added, double[] taken, double[] built) {
    Content(int width) {
      this(new double[width], new double[width], new double[width]);
    }

    double bytesAt(int i) {
      return added[i] + taken[i] + built[i];
    }
  }

  SimulatedStore(double millionPages, int partitions, IntSupplier shards) {
    this.millionPages = millionPages;
    this.partitions = partitions;
    this.shards = shards;
    run(1, 0, 0);
  }

  State state() {
    return state;
  }

  /** Publishes a share of a tick, half of whose rows are retractions. Returns the bytes written. */
  long tick(double share) {
    return run(0, 0, share);
  }

  /** Publishes the deletion of a share of all rows. Returns the bytes written. */
  long delete(double share) {
    return run(0, share, 0);
  }

  /** Does what the policy chooses, and returns the bytes read. */
  long compact(CompactionPolicy policy, long budgetBytes) {
    StateEdit edit = new StateEdit(state);
    DeadBytes dead = new DeadBytes(state);
    Shards now = new Shards(shards.getAsInt(), partitions);
    long bytes = 0;
    jobs++;
    var budget = new CompactionBudget(budgetBytes, budgetBytes, now);
    for (CompactionJob job :
        policy.choose(state, 0, JobLimits.of(budget), Thresholds.Compaction.DEFAULT)) {
      String file = jobs + "-" + now.of(job.middlePartition()) + job.set().equals("0");
      edit.remove(job.set(), job.segments());
      edit.add(job.set(), cut(sum(job), 0, job.densityChanges(), now, file));
      dead.add(job.segments());
      bytes += job.bytes();
    }
    state = dead.notedIn(edit.finish());
    return bytes;
  }

  /** Returns the bytes of the files that the kept versions name. */
  long diskBytes() {
    Set<String> files = new HashSet<>();
    keptFiles.forEach(files::addAll);
    return files.stream().mapToLong(fileBytes::get).sum();
  }

  /** Returns how many segments a lookup reads, on average. */
  double meanDepth() {
    long widths =
        state.sets().values().stream()
            .flatMap(List::stream)
            .mapToLong(segment -> segment.lastPartition() - segment.firstPartition() + 1)
            .sum();
    return (double) widths / partitions / SETS.length;
  }

  int greatestDepth() {
    return state.sets().entrySet().stream()
        .flatMap(set -> OverlappingSegments.allOf(set.getKey(), set.getValue(), 0).stream())
        .mapToInt(OverlappingSegments::depth)
        .max()
        .orElseThrow();
  }

  private long run(double built, double deleted, double ticks) {
    long before = state.bytes();
    StateEdit edit = new StateEdit(state);
    Shards now = new Shards(shards.getAsInt(), partitions);
    jobs++;
    for (int set = 0; set < SETS.length; set++) {
      double all = 1e3 * millionPages * SETS[set][1] / partitions;
      double changed = 1e3 * millionPages * SETS[set][2] / partitions * ticks / 2;
      for (int shard = 0; shard < now.count(); shard++) {
        Content rows = new Content(now.last(shard) - now.first(shard) + 1);
        for (int i = 0; i < rows.added.length; i++) {
          rows.built[i] = all * built;
          rows.added[i] = changed;
          rows.taken[i] = changed + all * deleted;
        }
        String file = jobs + "-" + SETS[set][0] + "-" + shard;
        edit.add("" + set, cut(rows, now.first(shard), new BitSet(), now, file));
      }
    }
    state = edit.finish();
    keptFiles.add(state.files());
    if (keptFiles.size() > KEPT_VERSIONS) {
      keptFiles.remove();
    }
    return state.bytes() - before;
  }

  /** Retractions cancel only against the oldest rows, which is the worst case. */
  private Content sum(CompactionJob job) {
    Content sum = new Content(partitions);
    for (Segment segment : job.segments()) {
      Content rows = contents.remove(segment.id());
      for (int i = 0; i < rows.added.length; i++) {
        sum.added[segment.firstPartition() + i] += rows.added[i];
        sum.taken[segment.firstPartition() + i] += rows.taken[i];
        sum.built[segment.firstPartition() + i] += rows.built[i];
      }
    }
    for (int i = 0; i < partitions; i++) {
      if (sum.built[i] > 0) {
        sum.built[i] += sum.added[i] - sum.taken[i];
        sum.added[i] = 0;
        sum.taken[i] = 0;
      }
    }
    return sum;
  }

  /** Cuts rows into segments where a compaction task would. */
  private List<Segment> cut(
      Content rows, int offset, BitSet densityChanges, Shards now, String file) {
    List<Segment> segments = new ArrayList<>();
    double bytes = 0;
    for (int first = 0, i = 0; i < rows.added.length; i++) {
      bytes += rows.bytesAt(i);
      int next = offset + i + 1;
      if (bytes == 0) {
        first = i + 1;
      } else if (i + 1 == rows.added.length
          || rows.bytesAt(i + 1) == 0
          || densityChanges.get(next)
          || bytes >= (now.of(next) == now.of(next - 1) ? SEGMENT_BYTES : WORTH_A_CUT)) {
        segments.add(segment(rows, offset, first, i, (long) Math.ceil(bytes), file));
        first = i + 1;
        bytes = 0;
      }
    }
    return segments;
  }

  private Segment segment(Content rows, int offset, int first, int last, long bytes, String file) {
    Content own = new Content(last - first + 1);
    double taken = 0;
    for (int i = first; i <= last; i++) {
      own.added[i - first] = rows.added[i];
      own.taken[i - first] = rows.taken[i];
      own.built[i - first] = rows.built[i];
      taken += rows.taken[i];
    }
    int id = nextId++;
    contents.put(id, own);
    fileBytes.merge(file, bytes, Long::sum);
    Digest digest = new Digest(bytes - (long) (2 * taken), 0);
    return new Segment(file, id, 0, 0, offset + first, offset + last, bytes, bytes, digest);
  }
}
