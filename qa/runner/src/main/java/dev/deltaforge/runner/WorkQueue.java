package dev.deltaforge.runner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs work side by side, the longest first, on a fixed number of cores. */
final class WorkQueue {
  /**
   * @param cores how many the work keeps busy. Work that wants more than there are runs alone
   * @param exclusive whether it must not run beside other exclusive work
   */
  record Work(int seconds, int cores, boolean exclusive, Callable<?> action) {}

  private WorkQueue() {}

  static void run(List<Work> all, int cores) throws InterruptedException, ExecutionException {
    List<Work> waiting = new ArrayList<>(all);
    // Exclusive work forms one chain, which is longer than any of its parts.
    waiting.sort(Comparator.comparing(Work::exclusive).thenComparingInt(Work::seconds).reversed());
    List<Work> running = new ArrayList<>();
    ExecutorService threads = Executors.newCachedThreadPool();
    var finished = new ExecutorCompletionService<Work>(threads);
    try {
      while (!waiting.isEmpty() || !running.isEmpty()) {
        boolean taken = running.stream().anyMatch(Work::exclusive);
        int free = cores - running.stream().mapToInt(Work::cores).sum();
        Work next =
            waiting.stream().filter(work -> !(taken && work.exclusive())).findFirst().orElse(null);
        if (next != null && (running.isEmpty() || next.cores() <= free)) {
          waiting.remove(next);
          running.add(next);
          finished.submit(
              () -> {
                next.action().call();
                return next;
              });
        } else {
          running.remove(finished.take().get());
        }
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
