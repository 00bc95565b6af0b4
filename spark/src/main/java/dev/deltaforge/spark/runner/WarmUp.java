package dev.deltaforge.spark.runner;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.worker.ResidentCalls;
import dev.deltaforge.spark.worker.Residents;
import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Warms up new executors after a run, while nobody waits. A new process takes several times as long
 * over its first tasks. So a substitute keeps its shard for one more run, and the new executor then
 * repeats that shard's tasks on the same blocks, saving nothing.
 */
record WarmUp(
    Residents residents,
    long workflow,
    ResidentScheduler scheduler,
    BlockingQueue<ResidentCalls.Report> reports) {
  private static final Duration LONGEST = Duration.ofSeconds(30);

  /** Takes the scheduler over, returns at once, and ends the workflow when it is done. */
  void thenEnd(Map<Integer, Link> spared, List<ResidentTask> finished) {
    Set<String> claimed = new HashSet<>();
    Set<ResidentTask> pending = new LinkedHashSet<>();
    for (ResidentTask task : finished) {
      Link worker = spared.get(task.shard());
      if (worker != null && !task.task.hasExternalEffects()) {
        String executor = worker.address().executor();
        if (claimed.contains(executor) || residents.claimCold(executor)) {
          claimed.add(executor);
          pending.add(task.rehearsalOn(worker));
        }
      }
    }
    if (pending.isEmpty()) {
      residents.end(workflow);
    } else {
      Daemons.named("warm-up").newThread(() -> run(pending, claimed)).start();
    }
  }

  private void run(Set<ResidentTask> pending, Set<String> executors) {
    long start = System.nanoTime();
    try {
      while (!pending.isEmpty() && System.nanoTime() - start < LONGEST.toNanos()) {
        scheduler.advance(pending);
        Optional.ofNullable(reports.poll(ResidentWorkflow.ROUND.toMillis(), TimeUnit.MILLISECONDS))
            .flatMap(scheduler::receive)
            .ifPresent(ending -> pending.remove(ending.task()));
      }
    } catch (DeltaForgeException | InterruptedException e) {
      LoggerFactory.getLogger(WarmUp.class)
          .info("A warm-up was cut short, which harms nothing: {}", e.getMessage());
    } finally {
      executors.forEach(residents::markWarm);
      residents.end(workflow);
    }
  }
}
