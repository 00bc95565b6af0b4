package dev.deltaforge.formats.export;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Looks keys up in a Z-set of an input, some of whose segments may be damaged. For one thread.
 *
 * <p>The sum of the other segments is not the set: it has rows that a damaged segment retracted,
 * and lacks those that it added. So only what it says of a {@linkplain #isSound sound} partition is
 * certain. Keys are routed, and may come from a store with other partitions.
 */
final class ReadableSet implements AutoCloseable {
  private final Store store;
  private final List<Segment> segments;
  private final SegmentReader files;
  private final Map<Integer, Layers> layers = new HashMap<>();
  private final List<ZSetCursor> cursors = new ArrayList<>();
  private int partition = -1;

  /** The segments over one partition. */
  private record Layers(List<Segment> readable, List<Segment> damaged) {}

  /** A copy of a stored row. */
  static final class Row extends Cursor {
    private Row(Cursor other) {
      row = Arrays.copyOf(other.row(), other.length());
      length = other.length();
      weight = other.weight();
    }

    @Override
    public boolean next() {
      return false;
    }
  }

  ReadableSet(Store store, State state, String set) {
    this.store = store;
    segments = state.segments(set);
    files = new SegmentReader(store.storage());
  }

  /** The first call for a partition reads all its rows. */
  boolean isSound(int wanted) {
    return layersOf(wanted).damaged.isEmpty();
  }

  /** Gives the rows of the readable segments' sum, whatever their weights. */
  void forEach(Consumer<Cursor> action) {
    for (int own = 0; own < store.partitions(); own++) {
      for (Cursor rows = files.set(layersOf(own).readable).selectPartition(own); rows.next(); ) {
        action.accept(rows);
      }
    }
  }

  /** Returns whether {@link #forEach} gives a row of the key. */
  boolean lists(byte[] key) {
    return !uncancelled(key).isEmpty();
  }

  /**
   * Returns the key's row. Beside damage that is a guess: the last that was added, unless a
   * retraction followed.
   */
  Optional<Row> rowOf(byte[] key) {
    return uncancelled(key).stream().findFirst().filter(it -> it.weight() > 0);
  }

  /** Returns the rows that any readable segment has for the key, the latest first. */
  List<Row> tracesOf(byte[] key) {
    byte[] own = enter(key);
    List<Row> rows = new ArrayList<>();
    cursors.forEach(cursor -> rows.addAll(rowsIn(cursor, own)));
    return rows;
  }

  /** As {@link #tracesOf}, also from the sound blocks of damaged segments. */
  List<Row> allTracesOf(byte[] key) {
    List<Row> rows = tracesOf(key);
    byte[] own = enter(key);
    for (Segment segment : layersOf(partition).damaged) {
      Damage.unlessDamaged(() -> rowsIn(files.set(List.of(segment)), own)).ifPresent(rows::addAll);
    }
    return rows;
  }

  boolean hasSegments() {
    return !segments.isEmpty();
  }

  SegmentReader files() {
    return files;
  }

  @Override
  public void close() {
    files.close();
  }

  private List<Row> uncancelled(byte[] key) {
    List<Row> traces = tracesOf(key);
    return traces.stream()
        .filter(
            row ->
                row.weight()
                        * traces.stream()
                            .filter(it -> Arrays.equals(it.row(), row.row()))
                            .mapToLong(Row::weight)
                            .sum()
                    > 0)
        .toList();
  }

  /** Within one segment, an addition is the later of a key's rows. */
  private static List<Row> rowsIn(ZSetCursor cursor, byte[] key) {
    List<Row> rows = new ArrayList<>();
    for (cursor.select(key, key.length); cursor.next(); ) {
      rows.add(cursor.weight() > 0 ? 0 : rows.size(), new Row(cursor));
    }
    return rows;
  }

  /** Returns the key as this store routes it, and has cursors for its partition. */
  private byte[] enter(byte[] key) {
    byte[] own = key.clone();
    Partitions.route(own, own.length, store.partitions());
    if (Partitions.of(own) != partition) {
      partition = Partitions.of(own);
      List<Segment> readable = layersOf(partition).readable;
      cursors.clear();
      if (isSound(partition)) {
        cursors.add(files.set(readable));
      } else {
        readable.forEach(segment -> cursors.add(files.set(List.of(segment))));
      }
    }
    return own;
  }

  private Layers layersOf(int wanted) {
    return layers.computeIfAbsent(
        wanted,
        any -> {
          Map<Boolean, List<Segment>> byIsReadable =
              segments.stream()
                  .filter(it -> it.overlaps(wanted, wanted))
                  .sorted(
                      Comparator.comparingLong(
                          it -> -Folders.numberIn(Folders.parentOf(it.file()))))
                  .collect(
                      Collectors.partitioningBy(
                          it -> Damage.foundBy(() -> read(it, wanted)).isEmpty()));
          return new Layers(byIsReadable.get(true), byIsReadable.get(false));
        });
  }

  private void read(Segment segment, int wanted) {
    for (Cursor rows = files.set(List.of(segment)).selectPartition(wanted); rows.next(); ) {
      // Each block is checked as it is read.
    }
  }
}
