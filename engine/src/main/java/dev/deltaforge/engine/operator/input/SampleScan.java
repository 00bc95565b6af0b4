package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.input.SampleRotation.Checked;
import dev.deltaforge.engine.input.SampleRotation.Range;
import dev.deltaforge.engine.input.SampleRotation.Slice;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardInput;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/** Walks the fingerprints of a slice of the sample, as far as they are in the task's shard. */
final class SampleScan {
  private SampleScan() {}

  /**
   * {@code check} gets a group that stands on a fingerprint's row, and returns the record's size.
   */
  static Checked walk(
      Slice slice, Shape key, OperatorContext context, ToIntFunction<GroupCursor> check) {
    Range range = slice.range();
    ShardInput shard = context.shardInput();
    int last = Math.min(range.lastPartition(), shard.shards().last(shard.shard()));
    ZSetCursor fingerprints = context.saved(SetNames.fingerprints(range.input()));
    long records = 0;
    long bytes = 0;
    for (int partition = range.partition(); partition <= last; partition++) {
      byte[] from = partition == range.partition() ? range.from() : new byte[0];
      byte[] start = new byte[Partitions.PREFIX + from.length];
      Partitions.set(start, partition);
      System.arraycopy(from, 0, start, Partitions.PREFIX, from.length);
      GroupCursor group =
          new GroupCursor(fingerprints.select(start, Partitions.PREFIX, start.length), key);
      RowWriter checked = new RowWriter();
      while (group.nextKey() && group.next()) {
        RowWriter next = group.key();
        if (records >= slice.mostRecords() || bytes > slice.mostBytes()) {
          // The version log keeps this beyond an erasure, so it has no more of the key than it
          // needs.
          int end =
              1
                  + Arrays.mismatch(
                      checked.bytes(), 0, checked.length(), next.bytes(), 0, next.length());
          byte[] rest =
              checked.length() == 0
                  ? from
                  : Arrays.copyOfRange(next.bytes(), Partitions.PREFIX, end);
          return new Checked(
              records, new Range(range.input(), partition, rest, range.lastPartition()));
        }
        checked.truncate(0).writeBytes(next.bytes(), 0, next.length());
        bytes += check.applyAsInt(group);
        records++;
      }
    }
    return new Checked(
        records, new Range(range.input(), last + 1, new byte[0], range.lastPartition()));
  }
}
