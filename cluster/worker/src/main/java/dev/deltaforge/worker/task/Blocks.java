package dev.deltaforge.worker.task;

import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Stage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** One workflow's blocks on this worker, named by the attempt that made them. Thread-safe. */
final class Blocks implements AutoCloseable {
  private record Destination(int stage, int shard) {}

  private record Name(int attempt, Destination to) {}

  private final Supplier<Spool> newSpool;
  private final NavigableMap<Integer, Spool> spoolsByStage = new TreeMap<>();
  private final Map<Name, List<ShuffleBlock>> pieces = new HashMap<>();
  private int firstStage;

  Blocks(Supplier<Spool> newSpool) {
    this.newSpool = newSpool;
  }

  /** What one attempt sends. For that attempt's thread. */
  final class Output {
    private final Map<Destination, List<ShuffleBlock>> sent = new HashMap<>();
    private int count;

    void add(int stage, int shard, byte[] block) {
      sent.computeIfAbsent(new Destination(stage, shard), first -> new ArrayList<>())
          .add(spoolOf(stage).add(block));
      count++;
    }

    int count() {
      return count;
    }

    /** Returns, by stage, the shards that get any block. */
    Map<Integer, BitSet> reached() {
      Map<Integer, BitSet> shards = new HashMap<>();
      sent.keySet()
          .forEach(to -> shards.computeIfAbsent(to.stage, any -> new BitSet()).set(to.shard));
      return shards;
    }
  }

  Output newOutput() {
    return new Output();
  }

  /** Takes the output of an attempt that has finished. */
  synchronized void keep(int attempt, Output output) {
    output.sent.forEach((to, blocks) -> pieces.put(new Name(attempt, to), blocks));
  }

  /** Returns what exactly these attempts have sent to a task. */
  synchronized List<ShuffleBlock> of(int stage, int shard, BitSet attempts) {
    List<ShuffleBlock> inbox = new ArrayList<>();
    for (int attempt : attempts.stream().toArray()) {
      List<ShuffleBlock> piece = pieces.get(new Name(attempt, new Destination(stage, shard)));
      if (piece == null) {
        throw LostBlockException.withWorker("A worker lacks blocks that were sent to it.");
      }
      inbox.addAll(piece);
    }
    return inbox;
  }

  synchronized void dropBefore(int stage) {
    firstStage = Math.max(firstStage, stage);
    pieces.keySet().removeIf(name -> name.to.stage < stage);
    spoolsByStage.headMap(stage).values().forEach(Spool::close);
    spoolsByStage.headMap(stage).clear();
  }

  @Override
  public void close() {
    dropBefore(Stage.LIMIT);
  }

  private synchronized Spool spoolOf(int stage) {
    if (stage < firstStage) {
      throw new CancellationException("The workflow has gone on without this attempt.");
    }
    return spoolsByStage.computeIfAbsent(stage, first -> newSpool.get());
  }
}
