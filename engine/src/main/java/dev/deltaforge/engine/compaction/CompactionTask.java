package dev.deltaforge.engine.compaction;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Runs some compaction jobs, and returns the segments that each one made. */
record CompactionTask(
    int shard,
    Shards shards,
    Destination destination,
    long segmentBytes,
    List<CompactionJob> jobs,
    boolean holdsUpARun)
    implements Task<ArrayList<List<Segment>>> {

  /**
   * A segment of a sixteenth of the full size ends with its shard, so that shards can be compacted
   * independently.
   */
  private static final long WORTH_A_CUT = 16;

  private static final int ROWS_BETWEEN_CHECKS = 1 << 10;

  @Override
  public ArrayList<List<Segment>> run(TaskContext context) {
    try (TaskFiles files = new TaskFiles(context.files(), destination, shard, segmentBytes)) {
      ArrayList<List<Segment>> made = new ArrayList<>();
      for (CompactionJob job : jobs) {
        try (SegmentReader reader = new SegmentReader(context.files())) {
          if (job.moves()) {
            context.checkWanted();
            made.add(List.of(files.copy(job.set(), job.segments().get(0), reader)));
          } else {
            Cursor rows = MergingCursor.of(job.segments().stream().map(reader::cursor).toList());
            made.add(copy(rows, job.densityChanges(), files.writer(job.set()), context));
          }
        }
      }
      files.finish();
      return made;
    }
  }

  private List<Segment> copy(
      Cursor rows, BitSet densityChanges, SetWriter writer, TaskContext context) {
    int previous = 0;
    for (long count = 0; rows.next(); writer.add(rows)) {
      if (count++ % ROWS_BETWEEN_CHECKS == 0) {
        context.checkWanted();
      }
      int partition = Partitions.of(rows.row());
      if (partition != previous) {
        boolean newShard = shards.of(partition) != shards.of(previous);
        if (densityChanges.previousSetBit(partition) > previous
            || (newShard && writer.segmentSize() >= segmentBytes / WORTH_A_CUT)) {
          writer.cut();
        }
        previous = partition;
      }
    }
    return writer.finish();
  }
}
