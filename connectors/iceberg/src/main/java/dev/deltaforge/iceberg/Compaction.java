package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses files to rewrite, and rewrites them. Files of a like size are merged once a key could be
 * in too many of them, and a file is rewritten alone once too many of its rows are deleted.
 */
final class Compaction {
  private static final int FAN_IN = 8;
  private static final double LEAST_LIVE_SHARE = 0.8;

  /** Busy keys wear a new file out within a few versions, and a merge will soon take it anyway. */
  private static final double LEAST_LIVE_SHARE_IF_SMALL = 0.25;

  /** Smaller files are merged whichever partitions they hold. */
  private static final long SMALL_BYTES = 1 << 20;

  /**
   * A step rewrites about so many rows for each changed key, so files that wear out together take
   * turns.
   */
  private static final int ROWS_A_KEY = 16;

  private Compaction() {}

  /** Returns groups of files, each to be rewritten as one. */
  static List<List<LiveFile>> choose(List<LiveFile> files, long changedKeys) {
    Map<Integer, List<LiveFile>> tiers = new TreeMap<>();
    files.forEach(file -> tiers.computeIfAbsent(tierOf(file), it -> new ArrayList<>()).add(file));
    List<List<LiveFile>> groups =
        affordable(tiers.values().stream().flatMap(tier -> piles(tier).stream()), changedKeys);
    Set<LiveFile> merged = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
    groups.addAll(
        affordable(
            files.stream()
                .filter(file -> isWornOut(file) && !merged.contains(file))
                .sorted(Comparator.comparingDouble(LiveFile::liveShare))
                .map(List::of),
            changedKeys));
    return groups;
  }

  /** Writes the live rows of some files anew. */
  static List<RowFile> rewrite(List<LiveFile> group, Draft draft, Shape.Struct shape) {
    try (var reader = new SegmentReader(draft.io().storage());
        var out = new RowFileWriter(draft, shape)) {
      var inputs = new PriorityQueue<LiveRows>(LiveRows::compareRows);
      group.stream()
          .map(file -> new LiveRows(file, reader.cursor(file.index)))
          .filter(LiveRows::next)
          .forEach(inputs::add);
      while (!inputs.isEmpty()) {
        LiveRows least = inputs.remove();
        out.add(least.cursor.row(), least.cursor.length());
        if (least.next()) {
          inputs.add(least);
        }
      }
      return out.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<List<LiveFile>> affordable(Stream<List<LiveFile>> groups, long changedKeys) {
    List<List<LiveFile>> taken = new ArrayList<>();
    long rowsLeft = changedKeys * ROWS_A_KEY;
    for (var each = groups.iterator(); rowsLeft > 0 && each.hasNext(); ) {
      List<LiveFile> group = each.next();
      taken.add(group);
      rowsLeft -= group.stream().mapToLong(LiveFile::liveRows).sum();
    }
    return taken;
  }

  /** Returns disjoint sets of files, in each of which all share a partition. */
  private static List<List<LiveFile>> piles(List<LiveFile> tier) {
    if (isSmall(tier.get(0))) {
      return tier.size() < FAN_IN ? List.of() : List.of(tier);
    }
    tier.sort(Comparator.comparingInt(file -> file.index.firstPartition()));
    List<List<LiveFile>> piles = new ArrayList<>();
    List<LiveFile> pile = new ArrayList<>();
    for (LiveFile file : tier) {
      // A full file ends within a partition, where the next file of its writer goes on.
      pile.removeIf(
          it -> it.index.lastPartition() + (isFull(it) ? 0 : 1) <= file.index.firstPartition());
      pile.add(file);
      if (pile.size() == FAN_IN) {
        piles.add(List.copyOf(pile));
        pile.clear();
      }
    }
    return piles;
  }

  /** Small files have negative tiers, by their size. Others go by their size in one partition. */
  private static int tierOf(LiveFile file) {
    double bytes = isSmall(file) ? (double) file.index.bytes() : file.index.bytesPerPartition();
    int tier = (int) (Math.log(bytes) / Math.log(FAN_IN));
    return isSmall(file) ? -1 - tier : tier;
  }

  private static boolean isWornOut(LiveFile file) {
    return file.liveShare() < (isSmall(file) ? LEAST_LIVE_SHARE_IF_SMALL : LEAST_LIVE_SHARE);
  }

  private static boolean isSmall(LiveFile file) {
    return file.index.bytes() < SMALL_BYTES;
  }

  private static boolean isFull(LiveFile file) {
    return file.index.bytes() >= RowFileWriter.FILE_BYTES;
  }

  private record LiveRows(LiveFile file, SegmentCursor cursor) {
    boolean next() {
      while (cursor.next()) {
        if (!file.isDeleted(RowFile.positionOf(cursor))) {
          return true;
        }
      }
      return false;
    }

    int compareRows(LiveRows other) {
      return Arrays.compareUnsigned(
          cursor.row(), 0, cursor.length(), other.cursor.row(), 0, other.cursor.length());
    }
  }
}
