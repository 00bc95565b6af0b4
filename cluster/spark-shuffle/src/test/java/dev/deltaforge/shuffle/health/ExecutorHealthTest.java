package dev.deltaforge.shuffle.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Machines.Excluded;
import dev.deltaforge.shuffle.fetch.ExecutorIsolatedException;
import dev.deltaforge.shuffle.fetch.Peer;
import dev.deltaforge.shuffle.fetch.ReplicaLocations;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.Success$;
import org.apache.spark.TaskEndReason;
import org.apache.spark.TaskState;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskLocality;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.apache.spark.storage.BlockManagerId;
import org.junit.jupiter.api.Test;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map$;

class ExecutorHealthTest {

  private Instant now = Instant.EPOCH;
  private final ExecutorRegistry registry = new ExecutorRegistry(() -> now);
  private final ExecutorHealth health = new ExecutorHealth(() -> now, registry);

  @Test
  void anExecutorThatIsCutOffIsExcludedAndSoIsOneThatNobodyReaches() {
    join(40);

    end("1", failure(new ExecutorIsolatedException("no relay answered")));
    assertThat(registry.excluded()).containsExactly("1");

    end("3", lostOn("2"));
    assertThat(registry.excluded()).containsExactlyInAnyOrder("1", "2");

    now = now.plus(ExcludedExecutors.FIRST_TERM).plusSeconds(1);
    assertThat(registry.excluded()).isEmpty();
  }

  @Test
  void anExecutorThatReachesNoReplicaOfABlockIsExcludedAtOnce() {
    join(40);

    end("1", failure(new UncheckedIOException(new BlockMissingException("file", "no node", 0))));

    assertThat(registry.excluded()).containsExactly("1");
  }

  @Test
  void exclusionsNameTheMachineAndTheReasonForAsLongAsTheyTouchARun() {
    join(40);
    Instant start = now;
    end("1", failure(new ExecutorIsolatedException("no relay answered")));
    leave("2");
    leave("3");
    now = now.plusSeconds(1);
    join("40", "host3", 1);

    assertThat(registry.exclusions().since(start))
        .containsExactlyInAnyOrder(
            new Excluded("host1", "could not reach the machines that hold its input", true),
            new Excluded("host2", "lost its executor: killed", true),
            new Excluded("host3", "lost its executor: killed", false));

    now = now.plus(ExcludedExecutors.FIRST_TERM);
    assertThat(registry.exclusions().since(now))
        .extracting(Excluded::host)
        .containsExactly("host2");
  }

  @Test
  void nobodyIsBlamedForNotReachingAnExecutorThatHasLeft() {
    join(40);

    end("0", lostOn("2"));
    leave("2");
    end("1", lostOn("2"));

    assertThat(registry.excluded()).isEmpty();
  }

  @Test
  void everyExecutorHelpsAsManyAsHelpItAndNoneThatIsExcludedOrGoneHelps() {
    join(1000);
    IntStream.range(0, 1000).forEach(i -> health.ring().add(new Peer("" + i, "host" + i, 7)));
    leave("0");

    Map<String, Integer> helped = new HashMap<>();
    for (int i = 1; i < 1000; i++) {
      List<Peer> relays = health.ring().relaysOf("" + i, Set.of("1"));
      assertThat(relays).hasSize(8).extracting(Peer::executor).doesNotContain("" + i, "0", "1");
      relays.forEach(relay -> helped.merge(relay.executor(), 1, Integer::sum));
    }
    assertThat(helped.values()).allMatch(count -> count == 8 || count == 9);
    assertThat(health.ring().departed(List.of("0", "1"))).containsExactly("0");
  }

  @Test
  void failuresInARowExcludeAnExecutorButNeverMany() {
    join(20);
    TaskEndReason failure = failure(new IOException("disk full"));

    Stream.of(failure, failure, Success$.MODULE$, failure, failure).forEach(end -> end("0", end));
    assertThat(registry.excluded()).isEmpty();

    IntStream.range(0, 60).forEach(i -> end("" + i % 20, failure));
    assertThat(registry.excluded()).contains("0").hasSize(3);
  }

  private static TaskEndReason lostOn(String executor) {
    BlockManagerId holders =
        ReplicaLocations.encode(List.of(new Peer(executor, "host" + executor, 7)));
    return new FetchFailed(holders, 0, 0, 0, 0, "no route");
  }

  private static TaskEndReason failure(Exception cause) {
    return new ExceptionFailure(cause, List$.MODULE$.empty());
  }

  private void end(String executor, TaskEndReason reason) {
    TaskInfo attempt = new TaskInfo(0, 0, 0, 0, 0, executor, "", TaskLocality.ANY(), false);
    attempt.markFinished(reason instanceof Success$ ? TaskState.FINISHED() : TaskState.FAILED(), 1);
    health.onTaskEnd(new SparkListenerTaskEnd(0, 0, "", reason, attempt, null, null));
  }

  private void join(int workers) {
    IntStream.range(0, workers).forEach(i -> join("" + i, "host" + i, 1));
  }

  private void join(String executor, String host, int cores) {
    var added =
        new SparkListenerExecutorAdded(
            0, executor, new ExecutorInfo(host, cores, Map$.MODULE$.empty()));
    registry.onExecutorAdded(added);
    health.onExecutorAdded(added);
    registry.introduce(executor);
    health.heard(executor);
  }

  private void leave(String executor) {
    var removed = new SparkListenerExecutorRemoved(0, executor, "killed");
    registry.onExecutorRemoved(removed);
    health.onExecutorRemoved(removed);
  }
}
