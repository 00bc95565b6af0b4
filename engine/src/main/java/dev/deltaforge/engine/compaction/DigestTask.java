package dev.deltaforge.engine.compaction;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.List;

/** Reads the rows of jobs with one segment each, and returns what each adds up to. */
record DigestTask(int shard, List<CompactionJob> jobs) implements Task<ArrayList<Digest>> {
  private static final int ROWS_BETWEEN_CHECKS = 1 << 10;

  @Override
  public ArrayList<Digest> run(TaskContext context) {
    ArrayList<Digest> digests = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(context.files())) {
      for (CompactionJob job : jobs) {
        Digest.Sum sum = new Digest.Sum();
        long count = 0;
        SegmentCursor rows = reader.scan(job.segments().get(0));
        while (rows.next()) {
          if (count++ % ROWS_BETWEEN_CHECKS == 0) {
            context.checkWanted();
          }
          sum.add(rows.row(), rows.length(), rows.weight());
        }
        reader.recycle(rows);
        digests.add(sum.digest());
      }
    }
    return digests;
  }
}
