package dev.deltaforge.engine.run;

import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DamagedFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Makes some of an {@link InventoryCheck}'s reads, and returns by their index what they found. */
record ReadTask(int shard, Map<Integer, InventoryCheck.Read> reads)
    implements Task<HashMap<Integer, DamagedFileException>> {
  /** Returns the reader that spreads the reads over a run's workers. */
  static InventoryCheck.Reader on(Run run) {
    return (reads, bytes) -> {
      int shards = run.runner().shards(bytes, run.partitions());
      List<ReadTask> tasks =
          IntStream.range(0, Math.min(shards, reads.size()))
              .mapToObj(shard -> new ReadTask(shard, new HashMap<>()))
              .toList();
      for (int i = 0; i < reads.size(); i++) {
        tasks.get(i % tasks.size()).reads.put(i, reads.get(i));
      }
      Map<Integer, DamagedFileException> damage = new HashMap<>();
      new ShardRunner(run.runner(), run.job(), run.tracker())
          .run("check the files", shards, tasks)
          .results()
          .forEach(damage::putAll);
      return damage;
    };
  }

  @Override
  public HashMap<Integer, DamagedFileException> run(TaskContext context) {
    HashMap<Integer, DamagedFileException> damage = new HashMap<>();
    reads.forEach(
        (index, read) -> {
          context.checkWanted();
          read.damageIn(context.files()).ifPresent(found -> damage.put(index, found));
        });
    return damage;
  }
}
