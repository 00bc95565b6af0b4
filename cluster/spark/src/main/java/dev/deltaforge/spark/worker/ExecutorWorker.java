package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.spark.host.Scratch;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.CacheWarmer;
import dev.deltaforge.worker.task.Worker;
import java.io.IOException;
import java.net.BindException;
import org.apache.spark.SparkConf;

/** The worker inside an executor. It runs beside Spark's tasks, and shares their caches. */
record ExecutorWorker(Worker worker, LinkListener listener) implements AutoCloseable {
  /** The first port to try, for a network that lets only some through. */
  private static final String PORT = "spark.deltaforge.workers.port";

  static ExecutorWorker start(
      ExecutorResources resources, CacheWarmer warmer, byte[] secret, String host, int cores)
      throws IOException {
    // Spark's tasks may be using all of their share meanwhile.
    TaskHost tasks =
        TaskHost.within(
            ExecutorResources.TASKS_BYTES / 2,
            resources.files(),
            resources.storage(),
            cores,
            resources.lookupCache());
    tasks.useScratch(Scratch.current());
    var worker =
        new Worker(tasks, warmer, resources.storage(), secret, (link, any) -> link.close());

    SparkConf conf = resources.driver().conf();
    int first = conf.getInt(PORT, 0);
    for (int port = first; ; port++) {
      try {
        return new ExecutorWorker(worker, new LinkListener(host, port, secret, worker::newSession));
      } catch (BindException taken) {
        if (first == 0 || port - first >= conf.getInt("spark.port.maxRetries", 16)) {
          tasks.close();
          throw taken;
        }
      }
    }
  }

  @Override
  public void close() {
    listener.close();
    worker.close();
  }
}
