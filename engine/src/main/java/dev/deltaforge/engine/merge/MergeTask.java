package dev.deltaforge.engine.merge;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Merge;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** Does some merges, and returns the segments that each one made. */
record MergeTask(int lane, Lanes lanes, Destination destination, List<Job> jobs)
    implements Task<ArrayList<List<Segment>>> {

  /** A segment of at least this size ends with its lane, so that lanes can merge apart. */
  private static final long WORTH_A_CUT = 1 << 20;

  /** Segments of one set. */
  record Job(String set, List<Segment> segments) implements Serializable {
    long bytes() {
      return segments.stream().mapToLong(Segment::bytes).sum();
    }

    /** Returns a partition that the job's rows lie around. */
    int middlePartition() {
      Segment any = segments.get(0);
      return (any.firstPartition() + any.lastPartition()) / 2;
    }
  }

  @Override
  public ArrayList<List<Segment>> run(TaskContext context) {
    try (TaskFiles files = new TaskFiles(context.files(), destination, lane)) {
      ArrayList<List<Segment>> made = new ArrayList<>();
      for (Job job : jobs) {
        try (SegmentReader reader = new SegmentReader(context.files())) {
          Cursor rows = Merge.of(job.segments().stream().map(reader::cursor).toList());
          made.add(copy(rows, files.writer(job.set())));
        }
      }
      files.finish();
      return made;
    }
  }

  private List<Segment> copy(Cursor rows, SetWriter writer) {
    for (int laneEnd = -1; rows.next(); writer.add(rows)) {
      int partition = Partitions.of(rows.row());
      if (partition > laneEnd) {
        laneEnd = lanes.last(lanes.of(partition));
        if (writer.segmentSize() >= WORTH_A_CUT) {
          writer.cut();
        }
      }
    }
    return writer.finish();
  }
}
