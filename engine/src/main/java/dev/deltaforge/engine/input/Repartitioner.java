package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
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
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Moves the rows of a state's sources of truth to another number of partitions.
 *
 * <p>A partition is a range of hashes, so each new shard finds its rows in a range of the old
 * partitions, and nothing is shuffled. Bodies stay in their blob files.
 *
 * @param shards of the new partitions
 */
public record Repartitioner(
    int oldPartitions, Shards shards, Destination destination, long segmentBytes)
    implements Serializable {
  /** Returns the moved state, which has nothing derived. */
  public State apply(State state, Function<String, Shape> keyOfInput, ShardRunner runner) {
    State old = StateEdit.inputOf(state);
    StateEdit edit = new StateEdit(old);
    DeadBytes dead = new DeadBytes(old);
    Map<String, Shape> keys = new TreeMap<>();
    for (String set : old.sets().keySet()) {
      edit.remove(set, old.segments(set));
      dead.add(old.segments(set));
      keys.put(
          set,
          AnswerSets.includes(set)
              ? AnswerSets.KEYS.shape()
              : keyOfInput.apply(SetNames.inputOf(set)));
    }
    List<Move> tasks = new ArrayList<>();
    for (int shard = 0; shard < shards.count(); shard++) {
      tasks.add(new Move(this, shard, old.within(firstOld(shard), lastOld(shard)).sets(), keys));
    }
    runner.run("repartition", shards.count(), tasks).results().forEach(edit::addAll);
    Map<String, List<BlobFile>> blobs = new TreeMap<>(old.blobs());
    blobs.replaceAll((set, files) -> files.stream().map(this::relabelled).toList());
    edit.changeBlobs(before -> blobs);
    State moved = edit.finish();
    for (String set : keys.keySet()) {
      if (!moved.digest(set).equals(old.digest(set))) {
        throw new DeltaForgeException(
            ErrorCode.AUDIT_FAILED,
            "The rows of %s were %s, but are %s in their new partitions."
                .formatted(set, old.digest(set), moved.digest(set)));
      }
    }
    return dead.notedIn(moved);
  }

  private BlobFile relabelled(BlobFile file) {
    return new BlobFile(
        file.id(),
        file.file(),
        firstOverlapping(file.firstPartition(), oldPartitions, shards.partitions()),
        lastOverlapping(file.lastPartition(), oldPartitions, shards.partitions()),
        file.end(),
        file.bytes(),
        file.live(),
        file.dictionary());
  }

  private int firstOld(int shard) {
    return firstOverlapping(shards.first(shard), shards.partitions(), oldPartitions);
  }

  private int lastOld(int shard) {
    return lastOverlapping(shards.last(shard), shards.partitions(), oldPartitions);
  }

  /** Returns the first of so many {@code others} that shares a hash with one of {@code count}. */
  private static int firstOverlapping(long partition, int count, int others) {
    return (int) (partition * others / count);
  }

  private static int lastOverlapping(long partition, int count, int others) {
    return (int) (((partition + 1) * others - 1) / count);
  }

  private record Move(
      Repartitioner plan, int shard, Map<String, List<Segment>> sets, Map<String, Shape> keys)
      implements Task<ArrayList<Addition>> {
    @Override
    public ArrayList<Addition> run(TaskContext context) {
      ArrayList<Addition> written = new ArrayList<>();
      try (var files = new TaskFiles(context.files(), plan.destination, shard, plan.segmentBytes)) {
        for (String set : sets.keySet()) {
          try (var sort = new ExternalSort(plan.shards.partitions(), context.memoryBytes() / 2)) {
            addOwnRows(set, sort, context);
            SetWriter writer = files.writer(set);
            for (Cursor rows = sort.finish(); rows.next(); ) {
              writer.add(rows);
            }
            writer.finish().forEach(segment -> written.add(new Addition(set, segment)));
          }
        }
        files.finish();
      }
      return written;
    }

    private void addOwnRows(String set, ExternalSort sort, TaskContext context) {
      Shape key = keys.get(set);
      RowReader in = new RowReader();
      RowWriter row = new RowWriter();
      try (SegmentReader reader = new SegmentReader(context.files())) {
        ZSetCursor all = reader.set(sets.get(set));
        for (int old = plan.firstOld(shard); old <= plan.lastOld(shard); old++) {
          for (Cursor rows = all.selectPartition(old); rows.next(); ) {
            row.truncate(0).writeBytes(rows.row(), 0, rows.length());
            key.skip(in.reset(row.bytes(), Partitions.PREFIX));
            Partitions.route(row.bytes(), in.position(), plan.shards.partitions());
            if (plan.shards.of(Partitions.of(row.bytes())) == shard) {
              sort.add(row.bytes(), row.length());
            }
          }
        }
      }
    }
  }
}
