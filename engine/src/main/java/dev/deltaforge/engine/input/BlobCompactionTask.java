package dev.deltaforge.engine.input;

import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One shard's share of emptying some blob files. It scans the rows that may point into them, copies
 * their live bodies to a new file, and replaces each row with one that points there.
 */
record BlobCompactionTask(
    int shard,
    Destination destination,
    long segmentBytes,
    List<BlobCompactionJob> jobs,
    boolean holdsUpARun)
    implements Task<BlobCompactionTask.Result> {
  private static final int ROWS_BETWEEN_CHECKS = 1 << 8;

  record Result(List<Addition> segments, BlobChanges blobs) implements Serializable {}

  @Override
  public Result run(TaskContext context) {
    Result result = new Result(new ArrayList<>(), new BlobChanges());
    // In one file with their rows, which a compaction soon replaces, small bodies would be moved
    // again.
    try (TaskFiles files = new TaskFiles(context.files(), destination, shard, segmentBytes);
        TaskFiles bodies = new TaskFiles(context.files(), destination, shard, segmentBytes)) {
      for (BlobCompactionJob job : jobs) {
        SetWriter rows = files.writer(job.set());
        RecordWriter records = new RecordWriter(job.set(), rows, bodies, result.blobs());
        moveBodies(job, records, context);
        records.finish();
        rows.finish().forEach(segment -> result.segments().add(new Addition(job.set(), segment)));
      }
      bodies.finish();
      files.finish();
    }
    return result;
  }

  private void moveBodies(BlobCompactionJob job, RecordWriter records, TaskContext context) {
    try (SegmentReader reader = new SegmentReader(context.files())) {
      ZSetCursor rows = reader.set(job.segments());
      BlobReader bodies =
          new BlobReader(reader, job.files(), RecordDecoder.namer(job.set(), context.graph()));
      Map<Long, Long> moved = new HashMap<>();
      long count = 0;
      for (int partition : job.partitions().stream().toArray()) {
        for (rows.selectPartition(partition); rows.next(); ) {
          if (count++ % ROWS_BETWEEN_CHECKS == 0) {
            context.checkWanted();
          }
          if (BlobPointer.isIn(rows.row(), rows.length())) {
            BlobPointer pointer = BlobPointer.in(rows.row(), rows.length());
            BlobFile file = bodies.fileOf(pointer);
            if (job.empties(file)) {
              records.move(rows, bodies);
            } else if (job.isVictim(file) && moved.getOrDefault(file.id(), 0L) < job.sliceBytes()) {
              records.move(rows, bodies);
              moved.merge(file.id(), (long) pointer.storedSize(), Long::sum);
            }
          }
        }
        // Files that later partitions need are opened again; the rest must not pile up.
        reader.close();
      }
    }
  }
}
