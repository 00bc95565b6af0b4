package dev.deltaforge.lifecycle.rollback;

import dev.deltaforge.engine.input.InputDifference;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Writes one shard's share of what a rollback changes. A declared input's share becomes parts,
 * which the run reads like any batch's. Any other kept set gets a segment that is simply added to
 * it.
 */
record RestoreTask(
    int shard, List<InputDifference> differences, Destination destination, long segmentBytes)
    implements Task<RestoreTask.Result> {
  record Result(List<Written> written, long bytesRead, long cpuNanos, long wallNanos)
      implements Serializable {}

  /**
   * What was written for one set.
   *
   * @param read the content digest of the difference that it stands for
   */
  record Written(String set, Digest read, List<Part> parts, InputDifference.Copy copy)
      implements Serializable {
    long bytes() {
      return copy.bytes()
          + parts.stream().mapToLong(part -> part.index().bytes() + part.bodies().bytes()).sum();
    }

    static Written sum(String set, List<Written> all) {
      List<Written> own = all.stream().filter(written -> written.set.equals(set)).toList();
      InputDifference.Copy copy = new InputDifference.Copy(set);
      own.forEach(written -> copy.add(written.copy));
      return new Written(
          set,
          own.stream().map(Written::read).reduce(Digest.EMPTY, Digest::plus),
          own.stream().flatMap(written -> written.parts.stream()).toList(),
          copy);
    }
  }

  static RestoreTask of(
      int shard,
      Shards shards,
      List<InputDifference> all,
      Destination destination,
      long segmentBytes) {
    List<InputDifference> own =
        all.stream()
            .map(difference -> difference.within(shards.first(shard), shards.last(shard)))
            .filter(difference -> difference.bytes() > 0)
            .toList();
    return new RestoreTask(shard, own, destination, segmentBytes);
  }

  @Override
  public Result run(TaskContext context) {
    long wallStart = System.nanoTime();
    long cpuStart = cpuNanos();
    // No version names this file, so the clean-up after the run deletes it.
    String path =
        destination.stateFolder() + "/restore-" + shard + "-" + UUID.randomUUID() + ".seg";
    try (SegmentReader reader = new SegmentReader(context.files());
        TaskFiles kept = new TaskFiles(context.files(), destination, shard, segmentBytes);
        SegmentFile parts = new SegmentFile(context.files(), path)) {
      List<Written> written = new ArrayList<>();
      for (InputDifference difference : differences) {
        String set = difference.set();
        if (difference.input() == null) {
          InputDifference.Copy copy = difference.copy(reader, context, kept);
          written.add(new Written(set, copy.digest(), List.of(), copy));
        } else {
          RestoredParts lines = new RestoredParts(parts);
          Digest read = difference.read(reader, context, lines);
          written.add(new Written(set, read, lines.finish(), new InputDifference.Copy(set)));
        }
      }
      kept.finish();
      parts.finish();
      return new Result(
          written, reader.bytesRead(), cpuNanos() - cpuStart, System.nanoTime() - wallStart);
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
