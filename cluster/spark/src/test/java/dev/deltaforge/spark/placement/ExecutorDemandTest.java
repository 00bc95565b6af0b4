package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Machines.Excluded;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import scala.collection.immutable.Map$;

/**
 * An application with 4 preferred workers, on a shared cluster of 8 machines that may give it 32
 * executors.
 */
class ExecutorDemandTest implements ExecutorDemand.Cluster {
  private static final int PARTITIONS = 64;
  private static final long SMALL_RUN = 16 << 20;
  private static final long BUILD = 1L << 30;
  private static final Duration IDLE = Duration.ofMinutes(1);

  private Instant now = Instant.EPOCH;
  private final ExecutorRegistry registry = new ExecutorRegistry(() -> now);
  private final ExecutorDemand demand = new ExecutorDemand(registry, this, () -> now, IDLE);
  private final List<String> running = new ArrayList<>();
  private final List<String> released = new ArrayList<>();
  private boolean endsAtOnce = true;
  private int room = 32;
  private int target;
  private int started;
  private boolean isReachable = true;

  @BeforeEach
  void start() {
    registry.keep(4);
    registry.share(32);
    pass(Duration.ZERO);
  }

  @Test
  void largeRunIsCutForExecutorsThatItHasYetToAskForAndSmallOneForThePreferredWorkers() {
    assertThat(running).hasSize(4);
    assertThat(registry.capacity(SMALL_RUN).shards(1 << 20, PARTITIONS)).isEqualTo(4);
    assertThat(registry.capacity(SMALL_RUN).shards(BUILD, PARTITIONS)).isEqualTo(32);
  }

  @Test
  void borrowedExecutorsStayWhileALargeRunLastsAndGoWithoutMovingAShard() {
    List<String> preferredWorkers = preferredWorkers();

    beginLargeRun();
    pass(Duration.ofHours(1));
    assertThat(running).hasSize(32);
    registry.workInProgress().ended(this);
    assertThat(preferredWorkers()).isEqualTo(preferredWorkers);

    pass(IDLE.minusSeconds(1));
    assertThat(running).hasSize(32);
    pass(Duration.ofSeconds(1));
    assertThat(running).hasSize(4);
    assertThat(target).isEqualTo(4);
    assertThat(preferredWorkers()).isEqualTo(preferredWorkers);
    assertThat(registry.exclusions().since(Instant.EPOCH)).isEmpty();
  }

  @Test
  void requestThatAFullClusterNeverGrantedIsWithdrawn() {
    room = 4;
    beginLargeRun();
    assertThat(target).isEqualTo(32);
    assertThat(Capacity.backgroundShards(registry.cores(), PARTITIONS)).isEqualTo(3);
    registry.workInProgress().ended(this);

    pass(IDLE);

    assertThat(target).isEqualTo(4);
  }

  @Test
  void executorThatIsSlowToEndIsGivenBackOnlyOnce() {
    endsAtOnce = false;
    beginLargeRun();
    registry.workInProgress().ended(this);

    pass(IDLE);
    pass(IDLE);

    assertThat(released).hasSize(28).doesNotHaveDuplicates();
  }

  /** YARN reports the end of a container some seconds later, when other work may have begun. */
  @Test
  void executorThatWasGivenBackIsNeitherCountedOnNorReportedAsLost() {
    endsAtOnce = false;
    beginLargeRun();
    registry.workInProgress().ended(this);
    pass(IDLE);

    beginLargeRun();
    assertThat(registry.cores()).isEqualTo(4);
    end(running.get(0));
    assertThat(preferredWorkers()).doesNotContain("host4:5");
    released.forEach(this::end);

    assertThat(registry.exclusions().since(Instant.EPOCH))
        .extracting(Excluded::host)
        .containsExactly("host0");
  }

  @Test
  void executorThatOutlivesItsReturnIsToldToEndButNoHeirOfItsId() {
    endsAtOnce = false;
    beginLargeRun();
    registry.workInProgress().ended(this);
    pass(IDLE);

    assertThat(running).filteredOn(registry::isDismissed).hasSize(28).hasSameElementsAs(released);
    released.forEach(this::end);
    assertThat(released).noneMatch(registry::isDismissed);
  }

  @Test
  void returnThatFailedIsRepeated() {
    beginLargeRun();
    registry.workInProgress().ended(this);
    isReachable = false;
    assertThatThrownBy(() -> pass(IDLE)).hasMessage("unreachable");
    isReachable = true;

    pass(Duration.ZERO);

    assertThat(running).hasSize(4);
  }

  @Test
  void requestThatDidNotArriveIsRepeated() {
    isReachable = false;
    beginLargeRun();
    isReachable = true;

    pass(Duration.ZERO);

    assertThat(running).hasSize(32);
  }

  @Test
  void storeThatHasGrownKeepsSomeOfTheBorrowedAndOneThatHasShrunkGivesPreferredWorkersBack() {
    beginLargeRun();
    registry.workInProgress().ended(this);

    registry.keep(8);
    pass(IDLE);
    assertThat(running).hasSize(8);
    assertThat(started).isEqualTo(32);

    registry.keep(2);
    pass(Duration.ZERO);
    assertThat(running).hasSize(2);
    assertThat(preferredWorkers()).hasSize(2);
  }

  /** A new container has another name, so nothing is gained by waiting for the old one. */
  @Test
  void replacementOfALostPreferredWorkerGetsAShardAtOnce() {
    end(running.get(0));

    pass(Duration.ZERO);

    assertThat(running).hasSize(4);
    assertThat(preferredWorkers()).hasSize(4).doesNotHaveDuplicates();
  }

  @Override
  public boolean request(int executors) {
    target = isReachable ? executors : target;
    return isReachable;
  }

  @Override
  public void release(List<String> executors) {
    if (!isReachable) {
      throw new IllegalStateException("unreachable");
    }
    released.addAll(executors);
    if (endsAtOnce) {
      executors.forEach(this::end);
    }
    target = Math.max(0, target - executors.size());
  }

  private void beginLargeRun() {
    registry.workInProgress().began(this);
    demand.want(registry.executorsFor(PARTITIONS));
    pass(Duration.ZERO);
  }

  private void pass(Duration time) {
    now = now.plus(time);
    demand.adjust();
    while (running.size() < Math.min(room, target)) {
      String executor = "" + started;
      ExecutorInfo info = new ExecutorInfo("host" + started++ % 8, 1, Map$.MODULE$.empty());
      registry.onExecutorAdded(new SparkListenerExecutorAdded(0, executor, info));
      registry.introduce(executor);
      registry.listensOn(executor, started);
      running.add(executor);
    }
  }

  private void end(String executor) {
    running.remove(executor);
    registry.onExecutorRemoved(new SparkListenerExecutorRemoved(0, executor, "killed"));
  }

  private List<String> preferredWorkers() {
    return registry.workers().stream().map(it -> it.address().toString()).toList();
  }
}
