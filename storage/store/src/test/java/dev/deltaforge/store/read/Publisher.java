package dev.deltaforge.store.read;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Publishes versions of one table, {@code visits}, with no engine: a file for each shard. */
final class Publisher implements AutoCloseable {
  static final String TABLE = "visits";

  final Store store;
  private final int shards;
  private final List<Segment> segments = new ArrayList<>();

  Publisher(Path folder, int partitions, int shards) {
    this.store = Store.create(Storage.at(folder.toString()), partitions);
    this.shards = shards;
  }

  /** Publishes exactly these rows, sharing no segment with the version before. */
  <T> long fullRun(Class<T> type, int keyFields, Map<T, Long> rows) {
    segments.clear();
    return add(type, keyFields, rows);
  }

  /** Publishes the last version plus these weighted rows. */
  <T> long add(Class<T> type, int keyFields, Map<T, Long> rows) {
    return publish(type, keyFields, Map.of(), rows);
  }

  /** As {@link #add}, after a compaction that rewrote all the last version's rows. */
  long compactAndAdd(Map<Visit, Long> last, Map<Visit, Long> rows) {
    segments.clear();
    return publish(Visit.class, 2, last, rows);
  }

  private <T> Map<Integer, Map<byte[], Long>> byShard(Codec<T> codec, Map<T, Long> rows) {
    Shape.Struct shape = (Shape.Struct) codec.shape();
    Map<Integer, Map<byte[], Long>> byShard = new TreeMap<>();
    rows.forEach(
        (value, weight) -> {
          RowWriter row = new RowWriter();
          row.writeFixed(0, Partitions.PREFIX);
          codec.write(row, value);
          RowReader in = new RowReader().reset(row.bytes(), Partitions.PREFIX);
          shape.first(1).skip(in);
          Partitions.route(row.bytes(), in.position(), store.partitions());
          int shard = Partitions.of(row.bytes()) * shards / store.partitions();
          byShard
              .computeIfAbsent(shard, absent -> new TreeMap<>(Arrays::compareUnsigned))
              .put(row.toArray(), weight);
        });
    return byShard;
  }

  private <T> long publish(
      Class<T> type, int keyFields, Map<T, Long> compacted, Map<T, Long> rows) {
    Codec<T> codec = Codec.of(type);
    Shape.Struct shape = (Shape.Struct) codec.shape();
    Version base = store.head();
    try (Draft draft = store.draft(base)) {
      byShard(codec, compacted)
          .forEach((shard, sorted) -> write(draft.stateFolder() + "/compacted-" + shard, sorted));
      int inherited = segments.size();
      byShard(codec, rows)
          .forEach((shard, sorted) -> write(draft.stateFolder() + "/" + shard, sorted));
      State state =
          new State(Map.of(Table.setOf(TABLE), List.copyOf(segments)), Map.of(), Map.of());
      Table table = new Table(TABLE, shape, keyFields, state.digest(Table.setOf(TABLE)));
      draft.commit(
          new Version(
              base.number() + 1,
              0,
              Instant.EPOCH,
              List.of(),
              "test",
              List.of(table),
              NullNode.getInstance()),
          state,
          segments.subList(inherited, segments.size()));
    }
    return base.number() + 1;
  }

  @Override
  public void close() {
    store.close();
  }

  private void write(String path, Map<byte[], Long> sorted) {
    try (SegmentFile file = new SegmentFile(store.storage(), path)) {
      SegmentWriter writer = file.segment(Layout.PROBED);
      sorted.forEach((row, weight) -> writer.add(row, row.length, weight));
      writer.finish().ifPresent(segments::add);
      file.finish();
    }
  }
}
