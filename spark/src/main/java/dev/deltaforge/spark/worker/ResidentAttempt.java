package dev.deltaforge.spark.worker;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.exchange.Exchange;
import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.exchange.Piece;
import dev.deltaforge.spark.shuffle.BundleWriter;
import dev.deltaforge.spark.shuffle.Bundles;
import dev.deltaforge.spark.worker.ResidentCalls.Launch;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * One attempt on a {@link ResidentWorker}: it waits for its pieces and a slot, runs, and reports.
 */
final class ResidentAttempt {
  /** Pushes are under way when a stage begins. One that takes longer has probably gone astray. */
  private static final Duration PATIENCE = Duration.ofMillis(300);

  static final int SLOTS_OF_A_CORE = 2;

  private final Launch launch;
  private final Exchange exchange;
  private final Semaphore slots;
  private final Link driver;
  private final List<Consumer<Boolean>> listeners = new ArrayList<>();
  private volatile boolean isKilled;

  /** The thread that a kill interrupts, if any. */
  private Thread interruptible;

  ResidentAttempt(Launch launch, Exchange exchange, Semaphore slots, Link driver) {
    this.launch = launch;
    this.exchange = exchange;
    this.slots = slots;
    this.driver = driver;
  }

  long workflow() {
    return launch.workflow();
  }

  /** Any thread may call it. */
  synchronized void kill() {
    isKilled = true;
    if (interruptible != null) {
      interruptible.interrupt();
    }
  }

  void run() {
    try {
      driver.send(report());
    } catch (OutOfMemoryError e) {
      // Spark's handler ends the executor, as it would for a task of its own.
      driver.close();
      throw e;
    } catch (InterruptedException | RuntimeException | Error e) {
      if (!isKilled) {
        driver.send(new ResidentCalls.Stumbled(workflow(), launch.attempt(), described(e)));
      }
    }
  }

  private ResidentCalls.Report report() throws InterruptedException {
    List<Piece.Name> names =
        launch.senders().stream()
            .mapToObj(it -> new Piece.Name(workflow() + it, launch.stage(), launch.task().shard()))
            .toList();
    List<Piece> input = exchange.await(names, PATIENCE);
    if (input.size() < names.size()) {
      BitSet lacking = (BitSet) launch.senders().clone();
      input.forEach(piece -> lacking.clear((int) (piece.name().attempt() - workflow())));
      return new ResidentCalls.Lacks(workflow(), launch.attempt(), lacking);
    }
    int taken = launch.sharesCore() ? 1 : SLOTS_OF_A_CORE;
    slots.acquire(taken);
    Spool sent = ExecutorResources.current().spool();
    Outcome<?> outcome = null;
    try {
      outcome = runTask(launch.task(), input, sent);
      return new ResidentCalls.Finished(workflow(), launch.attempt(), outcome);
    } finally {
      shield();
      slots.release(taken);
      if (!(outcome instanceof Outcome.Kept)) {
        sent.close();
      }
      for (Consumer<Boolean> listener : listeners) {
        listener.accept(outcome != null);
      }
    }
  }

  private <R extends Serializable> Outcome<R> runTask(Task<R> task, List<Piece> input, Spool sent) {
    long seed =
        Hashing.komihash5_0()
            .hashLongLongLongToLong(launch.work().id(), task.shard(), launch.number());
    Attempt attempt =
        new Attempt(launch.attempt(), launch.number(), seed, () -> isKilled, listeners::add);
    attempt.endIfKilled();
    expose();
    List<ShuffleBlock> bundles = input.stream().flatMap(it -> it.bundles().stream()).toList();
    StageWork work = launch.sharesCore() ? launch.work().withHalfTheMemory() : launch.work();
    return work.run(
        task,
        bundles.stream().map(this::read).iterator(),
        attempt,
        sent,
        (result, writer) -> keep(result, writer, sent));
  }

  /** An interrupt would close the file of the bundle's spool, which other attempts share. */
  private byte[] read(ShuffleBlock bundle) {
    shield();
    try {
      return Bundles.bytes(bundle);
    } finally {
      expose();
    }
  }

  private <R> Outcome<R> keep(R result, BundleWriter writer, Spool sent) {
    List<Piece> made = new ArrayList<>();
    Map<Integer, BitSet> reached = new HashMap<>();
    for (BundleWriter.ForShard to : writer.finishByShard()) {
      made.add(new Piece(new Piece.Name(launch.attempt(), to.stage(), to.shard()), to.bundles()));
      reached.computeIfAbsent(to.stage(), first -> new BitSet()).set(to.shard());
    }
    exchange.keep(made, sent);
    if (launch.grid() != null) {
      exchange.push(made, launch.task().shard(), launch.grid());
    }
    return new Outcome.Kept<>(result, writer.blocks(), reached);
  }

  private synchronized void shield() {
    interruptible = null;
    var unused = Thread.interrupted();
  }

  private synchronized void expose() {
    interruptible = Thread.currentThread();
    if (isKilled) {
      interruptible.interrupt();
    }
  }

  private static DeltaForgeException described(Throwable thrown) {
    return ForeignCause.replacedIn(
        thrown instanceof DeltaForgeException own
            ? own
            : new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                "A task did not finish: %s. Nothing was published; run again.".formatted(thrown),
                thrown));
  }
}
