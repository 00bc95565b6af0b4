package dev.deltaforge.worker.task;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.local.LaneContext;
import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.watch.SupersededException;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.link.Serialization;
import java.io.Serializable;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** One workflow's attempts on this worker. Each reports exactly once. Thread-safe. */
final class HostedWorkflow {
  private static final Duration POLL = Duration.ofMillis(50);

  private final long id;
  private final Messages.Work work;
  private final TaskHost.Lane lane;
  private final Storage storage;
  private final Link leader;
  private final Exchange exchange;
  private final Blocks blocks;
  private final Map<Integer, Attempt> running = new ConcurrentHashMap<>();
  private volatile boolean hasPoison;

  HostedWorkflow(
      long id, Messages.Work work, TaskHost host, Storage storage, Exchange exchange, Link leader) {
    this.exchange = exchange;
    this.id = id;
    this.work = work;
    this.storage = storage;
    this.leader = leader;
    lane = host.lane(work.job().key(), work.isCached(), work.isBackground());
    blocks = exchange.claim(id, leader);
  }

  void launch(Messages.Launch launch) {
    blocks.dropBefore(launch.stage());
    for (Messages.Order order : launch.orders()) {
      Attempt attempt = new Attempt(launch.stage(), order);
      running.put(order.attempt(), attempt);
      lane.threads().execute(attempt::run);
    }
  }

  void stop(BitSet attempts, boolean haveLost) {
    running.forEach(
        (number, attempt) -> {
          if (attempts.get(number)) {
            attempt.stop(haveLost);
          }
        });
  }

  /** What still runs is a shadow or has lost a race, unless it has been stopped before. */
  void stopAll() {
    running.values().forEach(attempt -> attempt.stop(/* hasLost= */ true));
    lane.earlyFiles().close();
  }

  private final class Attempt extends LaneContext {
    private final int stage;
    private final Messages.Order order;
    private long orderedNanos = System.nanoTime();
    private boolean hasFailed;
    private volatile boolean isStopped;
    private volatile boolean isSuperseded;
    private volatile CallPermit permit;
    private List<ShuffleBlock> inbox;
    private Blocks.Output output;

    Attempt(int stage, Messages.Order order) {
      super(lane);
      this.stage = stage;
      this.order = order;
    }

    void stop(boolean hasLost) {
      isSuperseded |= hasLost;
      isStopped |= !hasLost || order.needsPermit();
    }

    void run() {
      try {
        long started = System.nanoTime();
        storage.follow(work.route());
        exchange.prepare(order.routes());
        inbox = awaitInbox();
        long received = System.nanoTime();
        if (order.needsPermit()) {
          CallPermit asked =
              new CallPermit(() -> leader.ask(new Messages.Renew(id, order.attempt())));
          await(asked.renew());
          permit = asked;
        }
        Serializable result;
        try {
          result = work();
        } catch (DeltaForgeException e) {
          retryOrThrow(e);
          orderedNanos = started = received = System.nanoTime();
          result = work();
        }
        long worked = System.nanoTime();
        blocks.keep(output);
        boolean hasSentAll = exchange.push(id, output, order.routes());
        var times =
            new AttemptLog.Times(
                started - orderedNanos,
                received - started,
                worked - received,
                System.nanoTime() - worked,
                AttemptLog.Times.bytesOf(inbox));
        leader.send(
            new Messages.Done(
                id, order.attempt(), result, output.count(), output.reached(), times));
        running.remove(order.attempt());
        if (order.isShadow() && hasSentAll) {
          exchange.afterArrival(
              id,
              output.pieces(),
              order.routes(),
              () -> leader.send(new Messages.Pushed(id, order.attempt())));
        }
      } catch (Throwable e) {
        fail(e);
      }
    }

    private Serializable work() {
      inject(FaultInjection.Moment.BEFORE_WORK);
      Serializable result =
          MapReporter.run(
              order.instructions(),
              this::tell,
              reporter ->
                  new TaskSupervisor(
                      work.recordBudget(), this::checkWanted, reporter, this::giveUp),
              this::runAfresh);
      inject(FaultInjection.Moment.AFTER_WORK);
      checkWanted();
      return result;
    }

    /**
     * The leader would order the first retry here too, but a stage would wait for the round trip,
     * and for a process's first serialized exception, which takes 50 ms.
     */
    private void retryOrThrow(DeltaForgeException failure) {
      if (!new Messages.Failed(id, order.attempt(), failure).isWorthARetry()
          || !work.isResident()
          || order.isRetry()
          || order.isShadow()
          || order.needsPermit()
          || !running.containsKey(order.attempt())) {
        throw failure;
      }
      checkWanted();
      hasFailed = true;
      leader.send(new Messages.Retries(id, order.attempt()));
    }

    private Serializable runAfresh() {
      if (output != null && hasPoison) {
        // A failure taints the other tasks' classes. To repeat them gains nothing.
        throw new CancellationException("Another task has failed.");
      }
      output = blocks.newOutput(order.attempt());
      try {
        Serializable result = order.task().run(this);
        checkHadMemory();
        return result;
      } catch (DeltaForgeException e) {
        if (e.code().blame() == ErrorCode.Blame.JOB) {
          checkHadMemory();
        }
        throw e;
      }
    }

    /** What a job makes of an error that it has caught counts only with the heap of its build. */
    private void checkHadMemory() {
      if (work.isResident() && TaskMonitor.current().ranOutOfMemory()) {
        throw new OutOfMemoryError("The job has caught a lack of memory.");
      }
    }

    private void inject(FaultInjection.Moment moment) {
      long seed = id + (hasFailed ? ~order.attempt() : order.attempt());
      work.faults().inject(moment, seed, !isRetry(), this::checkWanted);
    }

    private void giveUp(RuntimeException reason) {
      lane.threads().replace();
      fail(reason);
    }

    private void fail(Throwable failure) {
      boolean isReported = false;
      try {
        if (running.remove(order.attempt()) != null) {
          leader.send(new Messages.Failed(id, order.attempt(), Serialization.portable(failure)));
          if (failure instanceof PoisonRecordException) {
            hasPoison = true;
          }
        }
        isReported = true;
      } finally {
        if (!isReported) {
          // The leader would wait for ever.
          leader.close();
        }
      }
    }

    private List<ShuffleBlock> awaitInbox() throws InterruptedException {
      int shard = order.task().shard();
      checkWanted();
      BitSet lacking = blocks.await(stage, shard, order.senders(), Exchange.FOR_A_PUSH);
      if (!lacking.isEmpty()) {
        leader.send(new Messages.Lacks(id, order.attempt(), lacking));
      }
      for (long since = System.nanoTime(); !lacking.isEmpty(); ) {
        checkWanted();
        blocks.checkComing(stage, shard, lacking, since);
        lacking = blocks.await(stage, shard, lacking, POLL);
      }
      return blocks.of(stage, shard, order.senders());
    }

    private void tell(MapAttempts.Range range) {
      await(leader.ask(new Messages.Maps(id, order.attempt(), range)));
    }

    /** A leader answers no question of an attempt that it has stopped, or on a closed link. */
    private void await(CompletableFuture<?> answer) {
      while (!answer
          .handle((any, failure) -> failure == null)
          .completeOnTimeout(false, POLL.toMillis(), TimeUnit.MILLISECONDS)
          .join()) {
        checkWanted();
        if (answer.isCompletedExceptionally()) {
          throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The task's leader has gone.");
        }
      }
    }

    @Override
    public Graph graph() {
      return work.job().findOrLoad(files());
    }

    @Override
    public List<ShuffleBlock> inbox() {
      return inbox;
    }

    @Override
    public boolean isRetry() {
      return order.isRetry() || hasFailed;
    }

    @Override
    public void checkWanted() {
      if (isStopped) {
        throw new CancellationException("The leader has stopped the attempt.");
      } else if (isSuperseded) {
        throw new SupersededException();
      } else if (permit != null) {
        permit.check();
      }
    }

    @Override
    public void send(int toStage, int toShard, byte[] block) {
      output.add(toStage, toShard, block);
    }
  }
}
