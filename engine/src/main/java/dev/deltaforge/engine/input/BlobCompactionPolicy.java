package dev.deltaforge.engine.input;

import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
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

  private final DeadBytes deadBytes;

  /** Sorting asks for each file many times, and {@link DeadBytes#in} takes its path apart. */
  private final Map<String, Long> deadByFile = new HashMap<>();

  private final double leastLiveShare;
  private final int fanIn;
  private final long jobBytes;
  private final List<BlobFile> files;

  /** By partition, the bytes of the set's segments. */
  private final double[] rowBytes;

  private final Set<BlobFile> chosen = new LinkedHashSet<>();
  private final BitSet scanned = new BitSet();
  private double scannedBytes;
  private long copiedBytes;

  private BlobCompactionPolicy(
      State state, DeadBytes deadBytes, String set, boolean overdue, Thresholds thresholds) {
    this.deadBytes = deadBytes;
    Thresholds.Blobs blobs = thresholds.blobs();
    leastLiveShare = overdue ? blobs.overdueLiveShare() : blobs.idleLiveShare();
    fanIn = overdue ? 2 * blobs.fanIn() : blobs.fanIn();
    jobBytes = thresholds.compaction().jobBytes();
    files = new ArrayList<>(state.blobFiles(set));
    files.sort(Comparator.comparingInt(BlobFile::firstPartition));
    rowBytes = new double[files.stream().mapToInt(BlobFile::lastPartition).max().orElse(0) + 1];
    for (Segment segment : state.segments(set)) {
      int last = Math.min(segment.lastPartition(), rowBytes.length - 1);
      for (int at = segment.firstPartition(); at <= last; at++) {
        rowBytes[at] += segment.bytesPerPartition();
      }
    }
  }

  /**
   * Returns at most one job for each set. They exceed the budget by no more than one file, or one
   * group of small files, and twice the scan that this needs.
   *
   * @param overdue whether a batch has to wait for them
   */
  static List<BlobCompactionJob> choose(
      State state, boolean overdue, long budget, Thresholds thresholds) {
    List<BlobCompactionJob> jobs = new ArrayList<>();
    long left = budget;
    DeadBytes dead = new DeadBytes(state);
    for (String set : state.blobs().keySet()) {
      Set<BlobFile> victims =
          new BlobCompactionPolicy(state, dead, set, overdue, thresholds).choose(left);
      if (!victims.isEmpty()) {
        jobs.add(BlobCompactionJob.of(state, set, victims));
        left -= jobs.get(jobs.size() - 1).bytes();
      }
    }
    return jobs;
  }

  private Set<BlobFile> choose(long budget) {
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
    mostlyDead.forEach(file -> take(List.of(file), budget));
    tiers.sort(Comparator.comparingInt(tier -> -tier.size()));
    tiers.forEach(tier -> take(withinJobBytes(tier), budget));
    return chosen;
  }

  /** Returns the lightest files, as far as the lighter ones well outweigh the heaviest; or none. */
  private List<BlobFile> tier(List<BlobFile> lightestFirst) {
    int count = 0;
    double lighter = 0;
    for (int i = 0; i < lightestFirst.size(); i++) {
      double weight = density(lightestFirst.get(i)) * liveShare(lightestFirst.get(i));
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
  private void take(List<BlobFile> group, long budget) {
    BitSet more = new BitSet();
    group.forEach(file -> more.set(file.firstPartition(), file.lastPartition() + 1));
    more.andNot(scanned);
    if (copiedBytes + scannedBytes < budget || (more.isEmpty() && copiedBytes < scannedBytes)) {
      scanned.or(more);
      scannedBytes += more.stream().mapToDouble(partition -> rowBytes[partition]).sum();
      for (BlobFile file : group) {
        copiedBytes += chosen.add(file) ? file.live().bytes() : 0;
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
    return (double) heldBytes(file) / (file.lastPartition() - file.firstPartition() + 1);
  }
}
