package dev.deltaforge.spark.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;

/**
 * Runs a few empty stages on a Spark inside this process, so that a follower has loaded and
 * compiled the driver's code before it is elected. It leaves the cluster alone, and only reads the
 * store.
 */
final class Rehearsal {
  private static final JobCode NO_JOB =
      new JobCode("none", new Graph(List.of(), List.of(), null), "none", List.of());
  private static final String SECRET = "spark.authenticate.secret";
  private static final String LOOPBACK = "127.0.0.1";
  private static final int STAGES = 3;
  private static final int MOST_LANES = 32;

  private Rehearsal() {}

  static void run(Store store, SparkConf settings) {
    SparkConf local =
        settings
            .clone()
            .set("spark.driver.host", LOOPBACK)
            .set("spark.driver.bindAddress", LOOPBACK)
            .set("spark.driver.port", "0")
            .set("spark.driver.blockManager.port", "0")
            .set("spark.ui.enabled", "false")
            .set("spark.eventLog.enabled", "false")
            .remove("spark.deltaforge.faults.fail")
            .remove("spark.deltaforge.faults.twin");
    int lanes = Math.min(MOST_LANES, store.partitions());
    try (SparkRunner runner = new SparkRunner("local[1]", store, local);
        Workflow workflow = runner.open(NO_JOB, lanes)) {
      for (int stage = 0; stage < STAGES; stage++) {
        int next = stage + 1;
        List<Handover> tasks =
            IntStream.range(0, lanes).mapToObj(lane -> new Handover(lane, next)).toList();
        workflow.run(new Stage<>(stage, "rehearsal", List.of(next), tasks));
      }
    } finally {
      restoreSecret(settings);
    }
  }

  /**
   * In local mode Spark makes up a secret and keeps it in the process's Hadoop credentials, where
   * it would win over the cluster's for ever. Hadoop can replace a secret, but not remove one.
   */
  private static void restoreSecret(SparkConf settings) {
    if (!settings.contains(SECRET)) {
      return;
    }
    Credentials credentials = new Credentials();
    credentials.addSecretKey(
        SecurityManager.SECRET_LOOKUP_KEY(), settings.get(SECRET).getBytes(UTF_8));
    try {
      UserGroupInformation.getCurrentUser().addCredentials(credentials);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private record Handover(int lane, int nextStage) implements Task<Integer> {
    @Override
    public Integer run(TaskContext context) {
      context.send(nextStage, lane, new byte[1]);
      return context.inbox().size();
    }
  }
}
