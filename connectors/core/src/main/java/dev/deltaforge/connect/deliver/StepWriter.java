package dev.deltaforge.connect.deliver;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Has a step's rows written, and checks them against the versions' digests. A large step goes to
 * the workers. A small one stays on threads of this process, where it waits for no other background
 * work. So do the tasks that workers hand back.
 */
final class StepWriter {
  /** A connection is not worth opening for fewer bytes of the store. */
  private static final long LEAST_BYTES_A_THREAD = 64 << 10;

  private static final int MOST_THREADS = 8;

  /** About how much larger rows are as they are sent than as they are saved. */
  private static final int EXPANSION = 8;

  private final Sinks sinks;
  private final Store store;
  private final SinkAddress address;
  private final int mostWriters;
  private volatile ShardRunner stage;
  private volatile boolean stopped;

  StepWriter(Sinks sinks, SinkAddress address, int mostWriters) {
    this.sinks = sinks;
    this.store = sinks.store();
    this.address = address;
    this.mostWriters = Math.min(mostWriters, store.partitions());
  }

  List<Sink.Receipt> write(StepPlanner.Plan plan) {
    List<WriteTask.Result> results = plan.feeds().isEmpty() ? List.of() : run(plan);
    for (int i = 0; i < plan.feeds().size(); i++) {
      Digest read = Digest.EMPTY;
      for (WriteTask.Result result : results) {
        read = read.plus(result.digests().get(i));
      }
      plan.feeds().get(i).changes().audit(store, read);
    }
    return results.stream().flatMap(result -> result.receipts().stream()).toList();
  }

  void stop() {
    stopped = true;
    Optional.ofNullable(stage).ifPresent(ShardRunner::abandon);
  }

  void checkWanted() {
    if (stopped) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "This process no longer runs the sink. Ask again.");
    }
  }

  private List<WriteTask.Result> run(StepPlanner.Plan plan) {
    long bytes = plan.feeds().stream().mapToLong(feed -> feed.changes().bytes()).sum();
    if (bytes >= sinks.largeBytes()) {
      Runner workers = sinks.workers().get();
      int shards = Math.min(mostWriters, workers.shards(bytes * EXPANSION, store.partitions()));
      // One task would gain nothing, and might take the only core from the runs.
      if (shards > 1) {
        long waves = 1 + bytes / (sinks.largeBytes() * shards);
        return runOn(
            workers,
            tasks(plan, (int) Math.min(store.partitions(), waves * shards), shards),
            shards);
      }
    }
    int threads =
        (int) Math.min(Math.min(mostWriters, MOST_THREADS), 1 + bytes / LEAST_BYTES_A_THREAD);
    return runHere(
        plan.writesFiles() && bytes < sinks.largeBytes()
            ? tasksByTable(plan, threads)
            : tasks(plan, threads, threads));
  }

  /** Runs the tasks in waves, between which a deployment or another sink gets the workers. */
  private List<WriteTask.Result> runOn(Runner workers, List<WriteTask> tasks, int shards) {
    stage = new ShardRunner(workers, sinks.job().get(), ProgressTracker.unwatched());
    List<WriteTask.Result> results = new ArrayList<>();
    for (int first = 0; first < tasks.size(); first += shards) {
      checkWanted();
      List<WriteTask> wave = tasks.subList(first, Math.min(first + shards, tasks.size()));
      List<WorkerTask.Outcome> outcomes =
          stage
              .run("write to a sink", shards, wave.stream().map(WorkerTask::new).toList())
              .results();
      List<WriteTask> handedBack = new ArrayList<>();
      for (int i = 0; i < wave.size(); i++) {
        if (outcomes.get(i).result() == null) {
          handedBack.add(wave.get(i));
        } else {
          results.add(outcomes.get(i).result());
        }
      }
      for (int i = 0; i < handedBack.size(); i += MOST_THREADS) {
        results.addAll(
            runHere(handedBack.subList(i, Math.min(i + MOST_THREADS, handedBack.size()))));
      }
    }
    return results;
  }

  /** Returns only when all threads have ended, so that failed steps leave none behind. */
  private List<WriteTask.Result> runHere(List<WriteTask> tasks) {
    var failure = new AtomicReference<Throwable>();
    Runnable checkWanted =
        () -> {
          checkWanted();
          if (failure.get() != null) {
            throw new DeltaForgeException(ErrorCode.CANCELLED, "Another writer has failed.");
          }
        };
    List<CompletableFuture<WriteTask.Result>> writing =
        tasks.stream()
            .map(
                task ->
                    CompletableFuture.supplyAsync(
                            () -> task.write(store.storage(), checkWanted), StepWriter::startThread)
                        .exceptionally(
                            thrown -> {
                              failure.compareAndSet(null, thrown.getCause());
                              return null;
                            }))
            .toList();
    List<WriteTask.Result> results = writing.stream().map(CompletableFuture::join).toList();
    if (failure.get() != null) {
      throw address.config().withoutPassword(failure.get());
    }
    return results;
  }

  private static void startThread(Runnable work) {
    new Thread(work, "sink-writer").start();
  }

  /** Gives each feed whole to one task. The other tasks get none of its partitions. */
  private List<WriteTask> tasksByTable(StepPlanner.Plan plan, int threads) {
    int count = Math.min(threads, plan.feeds().size());
    List<WriteTask> tasks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<StepPlanner.Feed> feeds = new ArrayList<>();
      for (StepPlanner.Feed feed : plan.feeds()) {
        feeds.add(feeds.size() % count == i ? feed : feed.within(0, 0));
      }
      tasks.add(
          new WriteTask(
              i,
              new SealedAddress(address, store),
              plan.step(),
              feeds,
              store.storage().location()));
    }
    return tasks;
  }

  private List<WriteTask> tasks(StepPlanner.Plan plan, int count, int shards) {
    List<WriteTask> tasks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int first = Shards.first(i, count, store.partitions());
      int end = Shards.first(i + 1, count, store.partitions());
      List<StepPlanner.Feed> feeds =
          plan.feeds().stream().map(it -> it.within(first, end)).toList();
      tasks.add(
          new WriteTask(
              i % shards,
              new SealedAddress(address, store),
              plan.step(),
              feeds,
              store.storage().location()));
    }
    return tasks;
  }
}
