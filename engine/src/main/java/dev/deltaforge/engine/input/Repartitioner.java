package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.shuffle.ExternalSort;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Moves the rows of a state's sources of truth to new files, and perhaps to another number of
 * partitions.
 *
 * <p>A partition is a range of hashes, so each new shard finds its rows in a range of the old
 * partitions, and nothing is shuffled.
 *
 * @param shards of the new partitions
 */
public record Repartitioner(
    int oldPartitions, Shards shards, Destination destination, long segmentBytes)
    implements Serializable {
  private static final int ROWS_BETWEEN_CHECKS = 1 << 8;

  /** Returns the moved state, which has nothing derived. */
  public State apply(State state, Function<String, Shape> keyOfInput, ShardRunner runner) {
    State old = StateEdit.inputOf(state);
    Map<String, Shape> keys = new TreeMap<>();
    for (String set : old.sets().keySet()) {
      keys.put(
          set,
          AnswerSets.includes(set)
              ? AnswerSets.KEYS.shape()
              : keyOfInput.apply(SetNames.inputOf(set)));
    }
    return move("repartition", old, keys, dictionariesIn(old), runner);
  }

  /** Writes the rows again where they are, with these dictionaries by set. Derived sets stay. */
  State rewrite(State state, Map<String, BlobDictionary> dictionaries, ShardRunner runner) {
    return move("erase removed data", state, Map.of(), dictionaries, runner);
  }

  /** Returns a dictionary of each set that has one. */
  static Map<String, BlobDictionary> dictionariesIn(State state) {
    Map<String, BlobDictionary> found = new TreeMap<>();
    for (String set : state.blobs().keySet()) {
      state.blobFiles(set).stream()
          .map(BlobFile::dictionary)
          .filter(Objects::nonNull)
          .forEach(it -> found.put(set, it));
    }
    return found;
  }

  private State move(
      String stage,
      State state,
      Map<String, Shape> keys,
      Map<String, BlobDictionary> dictionaries,
      ShardRunner runner) {
    State old = StateEdit.inputOf(state);
    StateEdit edit = new StateEdit(state);
    DeadBytes dead = new DeadBytes(state);
    for (String set : old.sets().keySet()) {
      edit.remove(set, old.segments(set));
      dead.add(old.segments(set));
    }
    List<Move> tasks = new ArrayList<>();
    for (int shard = 0; shard < shards.count(); shard++) {
      State own = old.within(firstOld(shard), lastOld(shard));
      tasks.add(new Move(this, shard, own.sets(), own.blobs(), keys, dictionaries));
    }
    old.blobs().values().forEach(dead::addBlobs);
    edit.changeBlobs(before -> Map.of());
    for (Written written : runner.run(stage, shards.count(), tasks).results()) {
      written.blobs.applyTo(edit.addAll(written.segments));
    }
    State moved = edit.finish();
    for (String set : old.sets().keySet()) {
      if (!moved.contentDigest(set).equals(old.contentDigest(set))) {
        throw new DeltaForgeException(
            ErrorCode.AUDIT_FAILED,
            "The rows of %s were %s, but are %s in their new files."
                .formatted(set, old.contentDigest(set), moved.contentDigest(set)));
      }
    }
    return dead.notedIn(moved);
  }

  private int firstOld(int shard) {
    return (int) ((long) shards.first(shard) * oldPartitions / shards.partitions());
  }

  private int lastOld(int shard) {
    return (int) (((shards.last(shard) + 1L) * oldPartitions - 1) / shards.partitions());
  }

  private record Written(List<Addition> segments, BlobChanges blobs) implements Serializable {}

  private record Move(
      Repartitioner plan,
      int shard,
      Map<String, List<Segment>> sets,
      Map<String, List<BlobFile>> blobs,
      Map<String, Shape> keys,
      Map<String, BlobDictionary> dictionaries)
      implements Task<Written> {
    @Override
    public Written run(TaskContext context) {
      Written written = new Written(new ArrayList<>(), new BlobChanges());
      try (var files = new TaskFiles(context.files(), plan.destination, shard, plan.segmentBytes)) {
        for (String set : sets.keySet()) {
          try (var reader = new SegmentReader(context.files());
              var sort = new ExternalSort(plan.shards.partitions(), context.memoryBytes() / 2)) {
            Cursor rows =
                new ShardScan(reader.set(sets.get(set)), plan.firstOld(shard), plan.lastOld(shard));
            if (reroutes()) {
              addOwnRows(keys.get(set), rows, sort);
              rows = sort.finish();
            }
            write(set, rows, reader, files, written, context);
          }
        }
        files.finish();
      }
      return written;
    }

    private boolean reroutes() {
      return plan.oldPartitions != plan.shards.partitions();
    }

    /** Each row ends with its old partition, which the checksums of a pointer and a body cover. */
    private void addOwnRows(Shape key, Cursor old, ExternalSort sort) {
      RowReader in = new RowReader();
      RowWriter row = new RowWriter();
      while (old.next()) {
        row.truncate(0).writeBytes(old.row(), 0, old.length());
        row.writeBytes(old.row(), 0, Partitions.PREFIX);
        key.skip(in.reset(row.bytes(), Partitions.PREFIX));
        Partitions.route(row.bytes(), in.position(), plan.shards.partitions());
        if (plan.shards.of(Partitions.of(row.bytes())) == shard) {
          sort.add(row.bytes(), row.length());
        }
      }
    }

    private void write(
        String set,
        Cursor sorted,
        SegmentReader reader,
        TaskFiles files,
        Written written,
        TaskContext context) {
      List<BlobFile> oldBlobs = blobs.getOrDefault(set, List.of());
      BlobReader bodies = new BlobReader(reader, oldBlobs);
      Optional<BlobDictionary> dictionary = Optional.ofNullable(dictionaries.get(set));
      SetWriter rows = files.writer(set);
      RecordWriter records =
          new RecordWriter(
              set,
              rows,
              files,
              written.blobs,
              () -> dictionary.map(it -> it.loadOriginal(reader.files())).orElse(null));
      RowWriter none = new RowWriter();
      RowWriter stored = new RowWriter();
      RowWriter record = new RowWriter();
      for (long count = 0; sorted.next(); ) {
        if (count++ % ROWS_BETWEEN_CHECKS == 0) {
          context.checkWanted();
        }
        int length = sorted.length() - (reroutes() ? Partitions.PREFIX : 0);
        int oldPartition = reroutes() ? length : 0;
        stored.truncate(0).writeBytes(sorted.row(), oldPartition, oldPartition + Partitions.PREFIX);
        stored.writeBytes(sorted.row(), Partitions.PREFIX, length);
        if (!oldBlobs.isEmpty() && BlobPointer.isIn(stored.bytes(), length)) {
          bodies.read(stored.bytes(), length, record);
          Partitions.set(record.bytes(), Partitions.of(sorted.row()));
          records.replaceWithBlob(
              none, record, BlobPointer.in(stored.bytes(), length).headEnd(length));
        } else {
          rows.add(sorted.row(), length, sorted.weight());
        }
      }
      records.finish();
      rows.finish().forEach(segment -> written.segments.add(new Addition(set, segment)));
    }
  }
}
