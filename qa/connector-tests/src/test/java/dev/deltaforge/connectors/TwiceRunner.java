package dev.deltaforge.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.Workflow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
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
                  arguments[0] = asSent((Stage<?>) arguments[0]);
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

  /** Returns tasks as a worker gets them, and checks that the network sees no password. */
  private static <R extends Serializable> Stage<R> asSent(Stage<R> stage)
      throws IOException, ClassNotFoundException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(new ArrayList<>(stage.tasks()));
    }
    assertThat(bytes.toString(ISO_8859_1).contains(PostgresServer.PASSWORD))
        .as("a task shows the password")
        .isFalse();
    @SuppressWarnings("unchecked")
    var tasks =
        (List<Task<R>>)
            new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    return new Stage<>(stage.number(), stage.name(), stage.sendsTo(), tasks);
  }

  @Override
  public void close() {}
}
