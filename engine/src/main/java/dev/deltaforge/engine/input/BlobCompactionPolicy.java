package dev.deltaforge.engine.input;

import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the blob files of one set to empty, for two reasons: most of a file is dead, or so many
 * small files lie over one partition that a full run would have to read from too many at once.
 *
 * <p>A pointer leads straight to its body, so the number of files costs a lookup nothing. That is
 * why bodies are copied far less often than segments are compacted.
 */
final class BlobCompactionPolicy {
  /** To find the live bodies takes a scan of the rows, which may be so many times their size. */
  private static final int MOST_SCAN_COST = 16;

  /** To join small files frees no disk, so it waits until the scan is much cheaper than that. */
  private static final int MOST_SCAN_COST_TO_JOIN = 2;

  /** So many times the fan-in of small files are joined whatever the scan costs. */
  private static final int INTOLERABLE_DEPTH = 8;

  /** A file is joined only with so many times its size in smaller ones. */
  private static final int GROWTH = 2;

  /** A few bodies are moved out of a file that has so many times their size in other dead bytes. */
  private static final int STRANDED = 4;

  /**
   * A slice has at least this fraction of a partition's bodies, or there would be too many files.
   */
  private static final int SLICES_A_PARTITION = 128;

  /** A file is small if so many like it fit into a slice. Larger ones are never joined. */
  private static final int SMALL_FILES_A_SLICE = 4;

  private final CompactionBudget budget;
  private final DeadBytes deadBytes;

  /** Sorting asks for each file many times, and {@link DeadBytes#in} takes its path apart. */
  private final Map<String, Long> deadByFile = new HashMap<>();

  private final double leastLiveShare;
  private final int fanIn;
  private final long sliceBytes;
  private final long jobBytes;
  private final List<BlobFile> files;

  /** By partition, the bytes of the set's segments. */
  private final double[] rowBytes;

  private final Set<BlobFile> chosen = new LinkedHashSet<>();
  private final BitSet scanned = new BitSet();

  /** By partition, the bytes of the chosen bodies. */
  private final double[] copiedBytes;

  private BlobCompactionPolicy(
      State state,
      DeadBytes deadBytes,
      String set,
      boolean overdue,
      CompactionBudget budget,
      Thresholds thresholds) {
    this.budget = budget;
    this.deadBytes = deadBytes;
    Thresholds.Blobs blobs = thresholds.blobs();
    leastLiveShare = overdue ? blobs.overdueLiveShare() : blobs.idleLiveShare();
    fanIn = overdue ? 2 * blobs.fanIn() : blobs.fanIn();
    files = new ArrayList<>(state.blobFiles(set));
    files.sort(Comparator.comparingInt(BlobFile::firstPartition));
    rowBytes = new double[files.stream().mapToInt(BlobFile::lastPartition).max().orElse(0) + 1];
    for (Segment segment : state.segments(set)) {
      int last = Math.min(segment.lastPartition(), rowBytes.length - 1);
      for (int at = segment.firstPartition(); at <= last; at++) {
        rowBytes[at] += segment.bytesPerPartition();
      }
    }
    copiedBytes = new double[rowBytes.length];
    int first = files.isEmpty() ? 0 : files.get(0).firstPartition();
    long wanted = BlobFile.usageOf(files).bytes() / (rowBytes.length - first) / SLICES_A_PARTITION;
    // Each slice costs a scan of its partition's rows.
    long least =
        Math.max(
            thresholds.compaction().segmentBytes(),
            (long) Arrays.stream(rowBytes).max().orElseThrow());
    sliceBytes = Math.max(least, overdue ? Math.min(wanted, budget.leftIn(first, first)) : wanted);
    jobBytes = Math.max(thresholds.compaction().jobBytes(), sliceBytes);
  }

  /**
   * Returns at most one job for each set. In each shard they exceed the budget by no more than two
   * slices, or one group of small files, and twice the scan that this needs.
   *
   * @param overdue whether a batch has to wait for them
   */
  static List<BlobCompactionJob> choose(
      State state, boolean overdue, CompactionBudget budget, Thresholds thresholds) {
    List<BlobCompactionJob> jobs = new ArrayList<>();
    DeadBytes dead = new DeadBytes(state);
    for (String set : state.blobs().keySet()) {
      var policy = new BlobCompactionPolicy(state, dead, set, overdue, budget, thresholds);
      Set<BlobFile> victims = policy.choose();
      if (!victims.isEmpty()) {
        jobs.add(BlobCompactionJob.of(state, set, victims, policy.sliceBytes));
      }
    }
    return jobs;
  }

  private Set<BlobFile> choose() {
    List<BlobFile> mostlyDead = new ArrayList<>();
    List<List<BlobFile>> tiers = new ArrayList<>();
    List<BlobFile> over = new ArrayList<>();
    for (int next = 0; next < files.size(); ) {
      int partition = files.get(next).firstPartition();
      over.removeIf(file -> file.lastPartition() < partition);
      while (next < files.size() && files.get(next).firstPartition() == partition) {
        over.add(files.get(next++));
      }
      List<BlobFile> dead = over.stream().filter(file -> liveShare(file) < leastLiveShare).toList();
      if (isWorthAScan(dead, partition, MOST_SCAN_COST)) {
        mostlyDead.addAll(dead);
      }
      over.sort(Comparator.comparingDouble(file -> density(file) * liveShare(file)));
      List<BlobFile> tier = tier(over);
      if (isWorthAScan(tier, partition, MOST_SCAN_COST_TO_JOIN)
          || tier.size() >= INTOLERABLE_DEPTH * fanIn) {
        tiers.add(tier);
      }
    }
    mostlyDead.sort(Comparator.comparingDouble(this::liveShare));
    mostlyDead.forEach(file -> take(List.of(file)));
    tiers.sort(Comparator.comparingInt(tier -> -tier.size()));
    tiers.forEach(tier -> take(withinJobBytes(tier)));
    return chosen;
  }

  /** Returns the lightest files, as far as the lighter ones well outweigh the heaviest; or none. */
  private List<BlobFile> tier(List<BlobFile> lightestFirst) {
    int count = 0;
    double lighter = 0;
    for (int i = 0; i < lightestFirst.size(); i++) {
      double weight = density(lightestFirst.get(i)) * liveShare(lightestFirst.get(i));
      if (SMALL_FILES_A_SLICE * weight > sliceBytes) {
        break;
      }
      if (i + 1 >= fanIn && GROWTH * weight <= lighter) {
        count = i + 1;
      }
      lighter += weight;
    }
    return List.copyOf(lightestFirst.subList(0, count));
  }

  private List<BlobFile> withinJobBytes(List<BlobFile> tier) {
    int count = 0;
    for (long bytes = 0; count < tier.size() && (count < 2 || bytes < jobBytes); count++) {
      bytes += tier.get(count).live().bytes();
    }
    return tier.subList(0, count);
  }

  private boolean isWorthAScan(List<BlobFile> group, int partition, int mostCost) {
    double bytes = group.stream().mapToDouble(this::density).sum();
    return !group.isEmpty() && mostCost * bytes >= rowBytes[partition];
  }

  /** Once a scan is paid for, it serves other files in its partitions, up to its own size. */
  private void take(List<BlobFile> group) {
    BitSet range = new BitSet();
    group.forEach(file -> range.set(file.firstPartition(), file.lastPartition() + 1));
    int first = range.nextSetBit(0);
    boolean isAffordable = budget.leftIn(first, range.length() - 1) > 0;
    range.andNot(scanned);
    if (!isAffordable && !(range.isEmpty() && copiedBytes[first] < rowBytes[first])) {
      return;
    }
    scanned.or(range);
    range.stream().forEach(at -> budget.spend(at, at, (long) rowBytes[at]));
    for (BlobFile file : group) {
      if (chosen.add(file)) {
        long bytes = BlobCompactionJob.bytesToMove(file, sliceBytes);
        budget.spend(file.firstPartition(), file.lastPartition(), bytes);
        for (int at = file.firstPartition(); at <= file.lastPartition(); at++) {
          copiedBytes[at] += (double) bytes / widthOf(file);
        }
      }
    }
  }

  /**
   * Returns how much disk its bodies hold: their own, and that of a file in which they are
   * stranded.
   */
  private long heldBytes(BlobFile file) {
    long others = deadByFile.computeIfAbsent(file.file(), deadBytes::in);
    return file.bytes() + (others > STRANDED * file.bytes() ? others : 0);
  }

  private double liveShare(BlobFile file) {
    return (double) file.live().bytes() / heldBytes(file);
  }

  private double density(BlobFile file) {
    return (double) heldBytes(file) / widthOf(file);
  }

  private static int widthOf(BlobFile file) {
    return file.lastPartition() - file.firstPartition() + 1;
  }
}
