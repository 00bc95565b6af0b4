package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.FetchFailed;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.apache.spark.storage.BlockManagerId;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.collection.immutable.Map$;

class RosterTest {
  private static final int PARTITIONS = 2000;
  private static final long TICK = 1 << 20;
  private static final long BUILD = 1L << 40;

  private Instant now = Instant.EPOCH;
  private Roster roster = new Roster(() -> now);

  @Test
  void eachCoreGetsAtMostOneLaneAndLanesAreNoMoreThanHelp() {
    join(995);

    assertThat(roster.lanes(TICK, PARTITIONS)).isEqualTo(667);
    assertThat(homes(667)).doesNotHaveDuplicates();
  }

  @Test
  void aWorkerGetsLanesForEachOfItsCores() {
    join("0", "small", 1);
    join("1", "big", 3);

    assertThat(homes(roster.lanes(TICK, PARTITIONS)))
        .containsExactlyInAnyOrder("small", "big", "big", "big");
  }

  @Test
  void aNewLeaderFindsTheSameHomes() {
    join(250);
    List<String> before = homes(250);

    roster = new Roster(() -> now);
    IntStream.range(0, 250).forEach(i -> join("" + i, "host" + (249 - i), 1));

    assertThat(homes(250)).isEqualTo(before);
  }

  @Test
  void aRestartMovesOnlyThatWorkersLaneAndOnlyMeanwhile() {
    join(250);
    List<String> before = homes(250);

    leave("17");
    assertThat(roster.lanes(TICK, PARTITIONS)).isEqualTo(250);
    assertThat(moved(before, homes(250))).isOne();
    assertThat(homes(250)).doesNotContain("host17");

    join("250", "host17", 1);
    assertThat(homes(250)).isEqualTo(before);
  }

  @Test
  void nobodyDoesTwoSharesInABigRunOrForLong() {
    join(250);
    leave("17");

    assertThat(homes(roster.lanes(BUILD, PARTITIONS))).hasSize(223).doesNotHaveDuplicates();
    now = now.plus(Roster.GRACE).plusSeconds(1);
    assertThat(homes(roster.lanes(TICK, PARTITIONS))).hasSize(223).doesNotHaveDuplicates();
  }

  @Test
  void aNewWorkerMovesFewLanes() {
    join(250);
    List<String> before = homes(250);

    join("250", "host250", 1);

    assertThat(roster.lanes(TICK, PARTITIONS)).isEqualTo(250);
    assertThat(moved(before, homes(250))).isLessThan(15);
  }

  @Test
  void outputThatCouldNotBeFetchedIsMadeElsewhere() {
    join(4);
    BlockManagerId source = BlockManagerId.apply("2", "host2", 7, Option.empty());
    FetchFailed failure = new FetchFailed(source, 0, 0, 0, 0, "no route");

    roster.onTaskEnd(new SparkListenerTaskEnd(0, 0, "", failure, null, null, null));

    assertThat(homes(4)).doesNotContain("host2");
    now = now.plus(Roster.SHUNNED).plusSeconds(1);
    assertThat(homes(4)).contains("host2");
  }

  private void join(int workers) {
    IntStream.range(0, workers).forEach(i -> join("" + i, "host" + i, 1));
  }

  private void join(String executor, String host, int cores) {
    ExecutorInfo info = new ExecutorInfo(host, cores, Map$.MODULE$.empty());
    roster.onExecutorAdded(new SparkListenerExecutorAdded(0, executor, info));
    roster.introduce(executor, "/cache");
  }

  private void leave(String executor) {
    roster.onExecutorRemoved(new SparkListenerExecutorRemoved(0, executor, "killed"));
  }

  /** Returns each lane's host. */
  private List<String> homes(int lanes) {
    return IntStream.range(0, lanes)
        .mapToObj(lane -> roster.home(lane, lanes, PARTITIONS).get(0).split("_", -1)[1])
        .toList();
  }

  private static long moved(List<String> before, List<String> after) {
    return IntStream.range(0, before.size())
        .filter(lane -> !before.get(lane).equals(after.get(lane)))
        .count();
  }
}
