package dev.deltaforge.worker.task;

import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.errors.DeltaForgeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * One workflow's blocks on this worker, made here or received. A <em>piece</em> is what one attempt
 * sent to one task. It is named by that attempt, so a late or repeated one does no harm.
 * Thread-safe.
 */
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
    notifyAll();
  }

  /** Takes a copy, unless its stage is over or there is no room. The leader sees to what lacks. */
  synchronized void receive(Messages.Piece piece) {
    var name = new Name(piece.attempt(), new Destination(piece.stage(), piece.shard()));
    if (piece.stage() >= firstStage && !pieces.containsKey(name)) {
      try {
        pieces.put(name, piece.blocks().stream().map(spoolOf(piece.stage())::add).toList());
        notifyAll();
      } catch (DeltaForgeException e) {
        LoggerFactory.getLogger(Blocks.class).warn(e.getMessage());
      }
    }
  }

  /** Returns a piece to send, if it is here. */
  Optional<Messages.Piece> copy(int attempt, int stage, int shard) {
    List<ShuffleBlock> blocks;
    synchronized (this) {
      blocks = pieces.get(new Name(attempt, new Destination(stage, shard)));
    }
    return Optional.ofNullable(blocks)
        .map(
            it ->
                new Messages.Piece(
                    attempt, stage, shard, it.stream().map(Blocks::bytesOf).toList()));
  }

  /** Waits a while for these attempts' pieces for a task, and returns the attempts that lack. */
  synchronized BitSet await(int stage, int shard, BitSet attempts, Duration patience)
      throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    BitSet lacking = (BitSet) attempts.clone();
    while (true) {
      for (int attempt : lacking.stream().toArray()) {
        lacking.set(attempt, !pieces.containsKey(new Name(attempt, new Destination(stage, shard))));
      }
      long left = deadline - System.nanoTime();
      if (lacking.isEmpty() || left <= 0 || stage < firstStage) {
        return lacking;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  /** Returns what exactly these attempts have sent to a task. They must have been awaited. */
  synchronized List<ShuffleBlock> of(int stage, int shard, BitSet attempts) {
    checkOpen(stage);
    List<ShuffleBlock> inbox = new ArrayList<>();
    attempts.stream()
        .forEach(it -> inbox.addAll(pieces.get(new Name(it, new Destination(stage, shard)))));
    return inbox;
  }

  synchronized void dropBefore(int stage) {
    firstStage = Math.max(firstStage, stage);
    pieces.keySet().removeIf(name -> name.to.stage < stage);
    spoolsByStage.headMap(stage).values().forEach(Spool::close);
    spoolsByStage.headMap(stage).clear();
    notifyAll();
  }

  @Override
  public void close() {
    dropBefore(Stage.LIMIT);
  }

  synchronized void checkOpen(int stage) {
    if (stage < firstStage) {
      throw new CancellationException("The workflow has gone on without this attempt.");
    }
  }

  private synchronized Spool spoolOf(int stage) {
    checkOpen(stage);
    return spoolsByStage.computeIfAbsent(stage, first -> newSpool.get());
  }

  private static byte[] bytesOf(ShuffleBlock block) {
    byte[] bytes = new byte[block.size()];
    block.read(0, bytes, 0, bytes.length);
    return bytes;
  }
}
