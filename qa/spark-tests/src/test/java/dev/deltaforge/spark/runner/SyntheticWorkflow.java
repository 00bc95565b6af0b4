package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.protocol.TaskCounts;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;

/** A workflow of tasks that only send and receive, and checks that each got just what was sent. */
final class SyntheticWorkflow implements AutoCloseable {
  static final JobCode NO_JOB =
      new JobCode(
          "none",
          new Graph(List.of(), List.of(), null),
          "none",
          List.of(),
          PlanFingerprint.NONE,
          Map.of());

  /** How much a task sends to each shard of each stage. */
  record Load(int blocks, int blockBytes) implements Serializable {}

  /**
   * Sums of the hashes of blocks.
   *
   * @param sent by stage, then shard
   * @param fetchedBytes how much it read from Spark's shuffle
   */
  record Receipt(long received, long[][] sent, long fetchedBytes, String executor, long process)
      implements Serializable {}

  private final Workflow workflow;
  private final int shards;
  private final Load load;
  private final Map<Integer, long[]> due = new HashMap<>();

  SyntheticWorkflow(Runner runner, int shards, Load load) {
    this.workflow = runner.open(NO_JOB, shards);
    this.shards = shards;
    this.load = load;
  }

  /** Runs a stage with a task in every shard. */
  List<Receipt> run(int stage, Integer... sendsTo) {
    return run(stage, IntStream.range(0, shards).boxed().toList(), sendsTo);
  }

  List<Receipt> run(int stage, List<Integer> inShards, Integer... sendsTo) {
    List<Integer> stages = List.of(sendsTo);
    List<SendingTask> tasks =
        inShards.stream()
            .map(shard -> new SendingTask(shard, shards, stage, stages, load))
            .toList();
    List<Receipt> receipts = workflow.run(new Stage<>(stage, "stage " + stage, stages, tasks));
    assertThat(receipts.stream().map(Receipt::received))
        .containsExactlyElementsOf(inShards.stream().map(shard -> due(stage)[shard]).toList());
    for (Receipt receipt : receipts) {
      for (int i = 0; i < sendsTo.length; i++) {
        long[] sums = due(sendsTo[i]);
        long[] sent = receipt.sent()[i];
        Arrays.setAll(sums, shard -> sums[shard] + sent[shard]);
      }
    }
    return receipts;
  }

  TaskCounts counts() {
    return workflow.counts();
  }

  @Override
  public void close() {
    workflow.close();
  }

  private long[] due(int stage) {
    return due.computeIfAbsent(stage, number -> new long[shards]);
  }

  /** What it sends follows from what it got, so a wrong rerun shows in the next stage. */
  private record SendingTask(int shard, int shards, int stage, List<Integer> sendsTo, Load load)
      implements Task<Receipt> {
    @Override
    public Receipt run(TaskContext context) {
      long received = 0;
      for (ShuffleBlock block : context.inbox()) {
        byte[] bytes = new byte[block.size()];
        block.read(0, bytes, 0, bytes.length);
        received += Hashing.komihash5_0().hashBytesToLong(bytes);
      }
      SplittableRandom random = new SplittableRandom(received + stage * 100_003L + shard);
      long[][] sent = new long[sendsTo.size()][shards];
      for (int round = 0; round < load.blocks(); round++) {
        for (int i = 0; i < sendsTo.size(); i++) {
          for (int to = 0; to < shards; to++) {
            byte[] bytes = new byte[random.nextInt(2 * load.blockBytes())];
            random.nextBytes(bytes);
            Arrays.fill(bytes, 0, to % 2 * bytes.length / 2, (byte) 0);
            sent[i][to] += Hashing.komihash5_0().hashBytesToLong(bytes);
            context.send(sendsTo.get(i), to, bytes);
          }
        }
      }
      return new Receipt(
          received,
          sent,
          org.apache.spark.TaskContext.get().taskMetrics().shuffleReadMetrics().totalBytesRead(),
          SparkEnv.get().executorId(),
          ProcessHandle.current().pid());
    }
  }
}
