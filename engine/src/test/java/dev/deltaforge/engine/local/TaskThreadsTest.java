package dev.deltaforge.engine.local;

import dev.deltaforge.store.io.NoThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TaskThreadsTest {
  @Test
  void tasksBehindAStuckThreadOutliveAMomentWithoutThreads() throws Exception {
    var threads = new TaskThreads(1);
    var stuck = new CompletableFuture<Void>();
    try {
      threads.execute(stuck::join);
      var waiting = CompletableFuture.runAsync(() -> {}, threads);

      NoThreads.forAMoment(threads::replace);

      waiting.get(20, TimeUnit.SECONDS);
    } finally {
      stuck.complete(null);
      threads.close();
    }
  }
}
