package dev.deltaforge.connectors;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs each stage twice, as if the results of all first attempts were lost, and counts the stages.
 */
record TwiceRunner(Runner real, AtomicInteger stages) implements Runner {
  @Override
  public int shards(long inputBytes, int partitions) {
    return 2;
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    Workflow workflow = real.open(job, shards);
    return (Workflow)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Workflow.class},
            (proxy, method, arguments) -> {
              try {
                if (method.getName().equals("run")) {
                  stages.incrementAndGet();
                  try (Workflow lost = real.open(job, shards)) {
                    method.invoke(lost, arguments);
                  }
                }
                return method.invoke(workflow, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Override
  public void close() {}
}
