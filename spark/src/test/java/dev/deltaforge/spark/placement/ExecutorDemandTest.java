package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.task.Machines.Excluded;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import scala.collection.immutable.Map$;

/** An application with 4 homes, on a shared cluster of 8 machines that may give it 32 executors. */
class ExecutorDemandTest implements ExecutorDemand.Cluster {
  private static final int PARTITIONS = 64;
  private static final long SMALL_RUN = 16 << 20;
  private static final long BUILD = 1L << 30;
  private static final Duration IDLE = Duration.ofMinutes(1);

  private Instant now = Instant.EPOCH;
  private final Roster roster = new Roster(() -> now, PARTITIONS);
  private final ExecutorDemand demand = new ExecutorDemand(roster, this, () -> now, IDLE);
  private final List<String> running = new ArrayList<>();
  private final List<String> released = new ArrayList<>();
  private boolean endsAtOnce = true;
  private int room = 32;
  private int target;
  private int started;
  private boolean isReachable = true;

  @BeforeEach
  void start() {
    roster.limitHomes(4, SMALL_RUN);
    roster.share(32);
    pass(Duration.ZERO);
  }

  @Test
  void largeRunIsCutForExecutorsThatItHasYetToAskForAndSmallOneForTheHomes() {
    assertThat(running).hasSize(4);
    assertThat(roster.capacity().lanes(1 << 20, PARTITIONS)).isEqualTo(4);
    assertThat(roster.roams(4)).isFalse();
    assertThat(roster.capacity().lanes(BUILD, PARTITIONS)).isEqualTo(32);
    assertThat(roster.roams(32)).isTrue();
  }

  @Test
  void borrowedExecutorsStayWhileALargeRunLastsAndGoWithoutMovingALane() {
    List<String> homes = homes();

    beginLargeRun();
    pass(Duration.ofHours(1));
    assertThat(running).hasSize(32);
    roster.workInProgress().ended(this);
    assertThat(homes()).isEqualTo(homes);

    pass(IDLE.minusSeconds(1));
    assertThat(running).hasSize(32);
    pass(Duration.ofSeconds(1));
    assertThat(running).hasSize(4);
    assertThat(target).isEqualTo(4);
    assertThat(homes()).isEqualTo(homes);
    assertThat(roster.exclusions().since(Instant.EPOCH)).isEmpty();
  }

  @Test
  void smallRunsPutOffTheReturnButNotForEver() {
    beginLargeRun();
    roster.workInProgress().began(this, false, false);

    pass(IDLE);
    assertThat(running).hasSize(32);
    pass(IDLE);
    assertThat(running).hasSize(4);
  }

  @Test
  void requestThatAFullClusterNeverGrantedIsWithdrawn() {
    room = 4;
    beginLargeRun();
    assertThat(target).isEqualTo(32);
    assertThat(roster.capacityHere().backgroundLanes(PARTITIONS)).isEqualTo(3);
    roster.workInProgress().ended(this);

    pass(IDLE);

    assertThat(target).isEqualTo(4);
  }

  @Test
  void executorThatIsSlowToEndIsGivenBackOnlyOnce() {
    endsAtOnce = false;
    beginLargeRun();
    roster.workInProgress().ended(this);

    pass(IDLE);
    pass(IDLE);

    assertThat(released).hasSize(28).doesNotHaveDuplicates();
  }

  /** YARN reports the end of a container some seconds later, when other work may have begun. */
  @Test
  void executorThatWasGivenBackIsNeitherCountedOnNorReportedAsLost() {
    endsAtOnce = false;
    beginLargeRun();
    roster.workInProgress().ended(this);
    pass(IDLE);

    beginLargeRun();
    assertThat(roster.capacityHere().coresHere()).isEqualTo(4);
    end(running.get(0));
    assertThat(roster.homeNames()).noneMatch(name -> name.endsWith("/container4"));
    released.forEach(this::end);

    assertThat(roster.exclusions().since(Instant.EPOCH))
        .extracting(Excluded::host)
        .containsExactly("host0");
  }

  @Test
  void returnThatFailedIsRepeated() {
    beginLargeRun();
    roster.workInProgress().ended(this);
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
  void storeThatHasGrownKeepsSomeOfTheBorrowedAndOneThatHasShrunkGivesHomesBack() {
    beginLargeRun();
    roster.workInProgress().ended(this);

    roster.limitHomes(8, SMALL_RUN);
    pass(IDLE);
    assertThat(running).hasSize(8);
    assertThat(started).isEqualTo(32);

    roster.limitHomes(2, SMALL_RUN);
    pass(Duration.ZERO);
    assertThat(running).hasSize(2);
    assertThat(roster.homeNames()).hasSize(2);
  }

  /** A new container has another name, so nothing is gained by waiting for the old one. */
  @Test
  void replacementOfALostHomeGetsALaneAtOnce() {
    end(running.get(0));

    pass(Duration.ZERO);

    assertThat(running).hasSize(4);
    assertThat(homes()).hasSize(4).doesNotHaveDuplicates();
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
    roster.workInProgress().began(this, true, true);
    demand.want(roster.executorsFor(PARTITIONS));
    pass(Duration.ZERO);
  }

  private void pass(Duration time) {
    now = now.plus(time);
    demand.adjust();
    while (running.size() < Math.min(room, target)) {
      String executor = "" + started;
      ExecutorInfo info = new ExecutorInfo("host" + started++ % 8, 1, Map$.MODULE$.empty());
      roster.onExecutorAdded(new SparkListenerExecutorAdded(0, executor, info));
      roster.introduce(executor, "/container" + executor);
      running.add(executor);
    }
  }

  private void end(String executor) {
    running.remove(executor);
    roster.onExecutorRemoved(new SparkListenerExecutorRemoved(0, executor, "killed"));
  }

  private List<String> homes() {
    return IntStream.range(0, 4).mapToObj(lane -> roster.home(lane, 4).get(0)).toList();
  }
}
