package dev.deltaforge.worker.task;

import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.worker.task.Messages.Part;
import dev.deltaforge.worker.task.Messages.Piece;
import dev.deltaforge.worker.task.Messages.Tail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One workflow's blocks on this worker, made here or received. A piece is named by the attempt that
 * made it, so a late or repeated one does no harm. Thread-safe.
 */
final class Blocks implements AutoCloseable {
  static final int PARCEL_BYTES = 512 << 10;

  /** A leader gives up sooner on blocks that are out of its reach. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private final Supplier<Spool> newSpool;
  private final NavigableMap<Integer, Spool> spoolsByStage = new TreeMap<>();
  private final Map<Piece, List<ShuffleBlock>> pieces = new HashMap<>();

  /** Pieces of which some blocks are still null. */
  private final Map<Piece, List<ShuffleBlock>> arriving = new HashMap<>();

  private final Map<Piece, DeltaForgeException> refused = new HashMap<>();
  private final Map<Integer, CompletableFuture<Void>> arrivals = new HashMap<>();
  private long lastArrivalNanos = System.nanoTime();
  private int firstStage;

  Blocks(Supplier<Spool> newSpool) {
    this.newSpool = newSpool;
  }

  /** What one attempt sends. For that attempt's thread. */
  final class Output {
    private final int attempt;
    private final Map<Piece, List<ShuffleBlock>> sent = new HashMap<>();
    private int count;

    private Output(int attempt) {
      this.attempt = attempt;
    }

    void add(int stage, int shard, byte[] block) {
      sent.computeIfAbsent(new Piece(attempt, stage, shard), first -> new ArrayList<>())
          .add(spoolOf(stage).add(block));
      count++;
    }

    int attempt() {
      return attempt;
    }

    int count() {
      return count;
    }

    Iterable<Piece> pieces() {
      return sent.keySet();
    }

    /** Returns, by stage, the shards that get any block. */
    Map<Integer, BitSet> reached() {
      Map<Integer, BitSet> shards = new HashMap<>();
      for (Piece piece : pieces()) {
        shards.computeIfAbsent(piece.stage(), any -> new BitSet()).set(piece.shard());
      }
      return shards;
    }
  }

  Output newOutput(int attempt) {
    return new Output(attempt);
  }

  /** Takes the output of an attempt that has finished. */
  synchronized void keep(Output output) {
    pieces.putAll(output.sent);
    arrivalOf(output.attempt).complete(null);
    notifyAll();
  }

  /** Takes copies, unless their stage is over. One without room fails whoever waits for it. */
  synchronized void receive(Messages.Parcel parcel) {
    for (Part part : parcel.parts()) {
      try {
        if (part.piece().stage() >= firstStage && !pieces.containsKey(part.piece())) {
          receive(part);
        }
      } catch (DeltaForgeException e) {
        refused.put(part.piece(), e);
      }
    }
    if (parcel.endsPushOf() >= 0) {
      arrivalOf(parcel.endsPushOf()).complete(null);
    }
    lastArrivalNanos = System.nanoTime();
    notifyAll();
  }

  /** Completes once an attempt has finished here, or its push to this worker has ended. */
  synchronized CompletableFuture<Void> arrivalOf(int attempt) {
    return arrivals.computeIfAbsent(attempt, first -> new CompletableFuture<>());
  }

  /**
   * Returns the pieces that are here of those that these attempts sent to a shard, in any stage.
   */
  synchronized List<Tail> list(int[] attempts, int shard) {
    List<Tail> found = new ArrayList<>();
    for (int stage : spoolsByStage.keySet()) {
      for (int attempt : attempts) {
        Piece piece = new Piece(attempt, stage, shard);
        if (pieces.containsKey(piece)) {
          found.add(new Tail(piece, 0));
        }
      }
    }
    return found;
  }

  /**
   * Throws if a task waits in vain for these attempts' pieces, which it has done since that time. A
   * refusal counts once, since there may be room for the next attempt.
   */
  synchronized void checkComing(int stage, int shard, BitSet attempts, long sinceNanos) {
    checkOpen(stage);
    DeltaForgeException refusal = null;
    for (int at = attempts.nextSetBit(0); at >= 0; at = attempts.nextSetBit(at + 1)) {
      DeltaForgeException its = refused.remove(new Piece(at, stage, shard));
      refusal = its == null ? refusal : its;
    }
    long now = System.nanoTime();
    if (refusal != null) {
      throw refusal;
    } else if (Math.min(now - sinceNanos, now - lastArrivalNanos) > LONGEST_WAIT.toNanos()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "A task's blocks do not come. Nothing was published; run again.");
    }
  }

  private void receive(Part part) {
    List<ShuffleBlock> blocks =
        arriving.computeIfAbsent(
            part.piece(), first -> Arrays.asList(new ShuffleBlock[part.total()]));
    for (int i = 0; i < part.blocks().size(); i++) {
      if (blocks.get(part.first() + i) == null) {
        blocks.set(part.first() + i, spoolOf(part.piece().stage()).add(part.blocks().get(i)));
      }
    }
    if (!blocks.contains(null)) {
      pieces.put(part.piece(), arriving.remove(part.piece()));
    }
  }

  /** Takes a parcel's worth from the front of {@code rest}. It skips pieces that are not here. */
  List<Part> pack(Deque<Tail> rest) {
    List<Part> parts = new ArrayList<>();
    for (long bytes = 0; bytes < PARCEL_BYTES && !rest.isEmpty(); ) {
      Tail tail = rest.remove();
      List<ShuffleBlock> blocks = find(tail.piece());
      List<byte[]> copies = new ArrayList<>();
      int next = tail.first();
      for (; next < blocks.size() && bytes < PARCEL_BYTES; next++) {
        copies.add(blocks.get(next).toArray());
        bytes += blocks.get(next).size();
      }

      if (!copies.isEmpty()) {
        parts.add(new Part(tail.piece(), tail.first(), blocks.size(), copies));
      }
      if (next < blocks.size()) {
        rest.addFirst(new Tail(tail.piece(), next));
      }
    }
    return parts;
  }

  /**
   * Waits for these attempts' pieces for a task, until nothing has arrived for so long. Returns the
   * attempts that lack.
   */
  synchronized BitSet await(int stage, int shard, BitSet attempts, Duration patience)
      throws InterruptedException {
    long start = System.nanoTime();
    BitSet lacking = (BitSet) attempts.clone();
    while (true) {
      for (int at = lacking.nextSetBit(0); at >= 0; at = lacking.nextSetBit(at + 1)) {
        lacking.set(at, !pieces.containsKey(new Piece(at, stage, shard)));
      }
      long now = System.nanoTime();
      long left = patience.toNanos() - Math.min(now - start, now - lastArrivalNanos);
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
    attempts.stream().forEach(it -> inbox.addAll(pieces.get(new Piece(it, stage, shard))));
    return inbox;
  }

  synchronized void dropBefore(int stage) {
    firstStage = Math.max(firstStage, stage);
    pieces.keySet().removeIf(piece -> piece.stage() < stage);
    arriving.keySet().removeIf(piece -> piece.stage() < stage);
    refused.keySet().removeIf(piece -> piece.stage() < stage);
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

  private synchronized List<ShuffleBlock> find(Piece piece) {
    return pieces.getOrDefault(piece, List.of());
  }

  private synchronized Spool spoolOf(int stage) {
    checkOpen(stage);
    return spoolsByStage.computeIfAbsent(stage, first -> newSpool.get());
  }
}
