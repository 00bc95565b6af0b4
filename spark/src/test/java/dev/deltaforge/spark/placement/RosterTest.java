package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.junit.jupiter.api.Test;
import scala.collection.immutable.Map$;

class RosterTest {
  private static final int PARTITIONS = 2000;
  private static final long TICK = 1 << 20;
  private static final long SMALL_RUN = 32 << 20;
  private static final long BUILD = 1L << 40;

  private Instant now = Instant.EPOCH;
  private Roster roster = new Roster(() -> now, PARTITIONS);

  @Test
  void eachCoreGetsAtMostOneLaneAndLanesAreNoMoreThanHelp() {
    join(995);

    assertThat(roster.capacity().lanes(TICK, PARTITIONS)).isEqualTo(667);
    assertThat(homes(667)).doesNotHaveDuplicates();
  }

  @Test
  void aSmallRunStaysOnTheHomesAndALargeOneUsesTheOtherWorkersToo() {
    join(994);
    roster.limitHomes(128, SMALL_RUN);
    Capacity capacity = roster.capacity();

    assertThat(capacity.lanes(300 << 20, PARTITIONS)).isEqualTo(125);
    assertThat(capacity.homeLanes(BUILD, PARTITIONS)).isEqualTo(125);
    assertThat(capacity.lanes(16L << 30, PARTITIONS)).isEqualTo(667);
    assertThat(homes(125)).doesNotHaveDuplicates();
    assertThat(homes(667)).doesNotHaveDuplicates();
    assertThat(roster.roams(125)).isFalse();
    assertThat(roster.roams(667)).isTrue();
  }

  @Test
  void aBuildHasATaskForEveryCoreThoughThePartitionsDoNotDivide() {
    join(994);
    roster.limitHomes(128, SMALL_RUN);

    assertThat(roster.capacity().roamingLanes(BUILD, PARTITIONS)).isEqualTo(PARTITIONS);
    assertThat(roster.capacity().lanes(BUILD, PARTITIONS)).isEqualTo(PARTITIONS);
    assertThat(roster.roams(PARTITIONS)).isTrue();
  }

  @Test
  void aFewMoreWorkersThanHomesAreNotWorthColdCaches() {
    join(80);
    roster.limitHomes(64, SMALL_RUN);

    assertThat(roster.capacity().lanes(4L << 30, PARTITIONS)).isEqualTo(63);
  }

  @Test
  void homesStayWhereTheyAreAsOtherWorkersComeAndGo() {
    join(400);
    roster.limitHomes(128, SMALL_RUN);
    List<String> before = homes(125);

    IntStream.range(0, 400)
        .filter(i -> i % 3 == 0 && !before.contains("host" + i))
        .forEach(i -> leave("" + i));
    now = now.plus(Attendance.GRACE).plusSeconds(1);

    assertThat(roster.capacity().lanes(TICK, PARTITIONS)).isEqualTo(125);
    assertThat(homes(125)).isEqualTo(before);
  }

  @Test
  void anIdleWorkerKeepsAHomesStateInReserveAndStandsInForIt() {
    join(400);
    roster.limitHomes(128, SMALL_RUN);
    List<String> before = homes(125);
    HomeFile file = new HomeFile("state/a", 1 << 20, 0, 15);
    roster.stock().want(List.of(file));
    Set<String> understudies = reserves(400).keySet();

    leave(before.get(0).substring("host".length()));

    assertThat(understudies).hasSize(1).doesNotContainAnyElementsOf(before);
    assertThat(homes(125).get(0)).isIn(understudies);
    assertThat(moved(before, homes(125))).isOne();
  }

  @Test
  void aLargeRunGivesALostWorkersLaneToAnIdleWorker() {
    join(994);
    roster.limitHomes(128, SMALL_RUN);
    List<String> before = homes(667);

    leave(before.get(5).substring("host".length()));

    assertThat(homes(667)).doesNotHaveDuplicates();
    assertThat(moved(before, homes(667))).isOne();
  }

  @Test
  void aWorkerGetsLanesForEachOfItsCores() {
    join("0", "small", 1);
    join("1", "big", 3);

    assertThat(homes(roster.capacity().lanes(TICK, PARTITIONS)))
        .containsExactlyInAnyOrder("small", "big", "big", "big");
  }

  @Test
  void aNewLeaderFindsTheSameHomes() {
    join(250);
    List<String> before = homes(250);

    roster = new Roster(() -> now, PARTITIONS);
    IntStream.range(0, 250).forEach(i -> join("" + i, "host" + (249 - i), 1));

    assertThat(homes(250)).isEqualTo(before);
  }

  @Test
  void aRestartMovesOnlyThatWorkersLaneAndOnlyMeanwhile() {
    join(250);
    List<String> before = homes(250);

    leave("17");
    assertThat(roster.capacity().lanes(TICK, PARTITIONS)).isEqualTo(250);
    assertThat(moved(before, homes(250))).isOne();
    assertThat(homes(250)).doesNotContain("host17");

    join("250", "host17", 1);
    assertThat(homes(250)).isEqualTo(before);
  }

  @Test
  void nobodyDoesTwoSharesInABigRunOrForLong() {
    join(250);
    leave("17");

    assertThat(homes(roster.capacity().lanes(BUILD, PARTITIONS)))
        .hasSize(223)
        .doesNotHaveDuplicates();
    now = now.plus(Attendance.GRACE).plusSeconds(1);
    assertThat(homes(roster.capacity().lanes(TICK, PARTITIONS)))
        .hasSize(223)
        .doesNotHaveDuplicates();
  }

  @Test
  void whoeverLeavesABigRunMovesOneLaneAtMostAndToAnIdleWorker() {
    join(250);
    List<String> before = homes(223);

    for (int worker = 0; worker < 250; worker += 7) {
      leave("" + worker);
      assertThat(homes(223)).doesNotHaveDuplicates().doesNotContain("host" + worker);
      assertThat(moved(before, homes(223))).isLessThanOrEqualTo(1);
      join("" + worker, "host" + worker, 1);
    }
  }

  @Test
  void aNewWorkerMovesFewLanes() {
    join(250);
    List<String> before = homes(250);

    join("250", "host250", 1);

    assertThat(roster.capacity().lanes(TICK, PARTITIONS)).isEqualTo(250);
    assertThat(moved(before, homes(250))).isLessThan(15);
  }

  @Test
  void aBuildsLanesAreFinerAndHaveTheHomesOfTheirPartitions() {
    join(255);
    List<String> coarse = homes(250);

    assertThat(roster.capacity().roamingLanes(TICK, PARTITIONS)).isEqualTo(250);
    assertThat(roster.capacity().roamingLanes(BUILD, PARTITIONS)).isEqualTo(1000);
    assertThat(homes(1000))
        .isEqualTo(IntStream.range(0, 1000).mapToObj(lane -> coarse.get(lane / 4)).toList());
  }

  @Test
  void aHomeIsToldOfItsFilesOnceAndSoIsItsStandIn() {
    join(4);
    HomeFile file = new HomeFile("state/a", 1 << 30, 500, 749);
    roster.stock().want(List.of(file));
    String home = homes(4).get(1).replace("host", "");

    assertThat(roster.newsFor(home).own()).containsExactly(file);
    assertThat(Stream.of("0", "1", "2", "3").map(id -> roster.newsFor(id).own()))
        .allMatch(List::isEmpty);

    leave(home);
    assertThat(roster.newsFor(homes(4).get(1).replace("host", "")).own()).containsExactly(file);
  }

  @Test
  void whoeverStandsInHasHeldTheStateInReserveThoughOthersAreIdle() {
    join(253);
    HomeFile state = new HomeFile("state/a", 1 << 30, 80, 87);
    roster.stock().want(List.of(state, new HomeFile("input/a", 1 << 30, 80, 87)));
    Map<String, List<HomeFile>> reserves = reserves(253);

    leave(homes(250).get(10).replace("host", ""));

    assertThat(reserves).isEqualTo(Map.of(homes(250).get(10), List.of(state)));
  }

  @Test
  void aNewLeaderWhoNeverKnewALostWorkerFindsEveryLaneCached() {
    join(253);
    List<HomeFile> files =
        IntStream.range(0, 250).mapToObj(i -> new HomeFile("state/" + i, 1, 8 * i, 8 * i)).toList();
    roster.stock().want(files);
    List<String> before = homes(250);
    leave(before.get(10).replace("host", ""));
    Map<String, List<HomeFile>> reserves = reserves(253);

    roster = new Roster(() -> now, PARTITIONS);
    join(253);
    leave(before.get(10).replace("host", ""));
    now = now.plus(Attendance.GRACE).plusSeconds(1);
    List<String> after = homes(250);

    assertThat(IntStream.range(0, 250).filter(lane -> !after.get(lane).equals(before.get(lane))))
        .isNotEmpty()
        .allSatisfy(lane -> assertThat(reserves.get(after.get(lane))).contains(files.get(lane)));
  }

  @Test
  void noReserveIsKeptInACacheThatIsShortOfRoom() {
    HomeFile file = new HomeFile("state/a", 100, 0, 0);
    Stock.Share share = new Stock.Share(List.of(file), List.of(file));

    assertThat(share.reserveWithin(400)).containsExactly(file);
    assertThat(share.reserveWithin(300)).isEmpty();
  }

  @Test
  void aNewLeaderHasTheOldHomesBeforeTheOtherWorkersHaveCome() {
    join(994);
    roster.limitHomes(128, SMALL_RUN);
    List<String> before = homes(125);

    roster = new Roster(() -> now, PARTITIONS);
    roster.limitHomes(128, SMALL_RUN);
    roster.expect(
        IntStream.range(0, 994).boxed().collect(Collectors.toMap(i -> "host" + i, i -> 1)));
    before.stream().skip(1).forEach(host -> join(host.replace("host", ""), host, 1));
    assertThat(roster.turnout()).isEqualTo(new Turnout(125, 124, 0));
    join(before.get(0).replace("host", ""), before.get(0), 1);

    assertThat(roster.turnout()).isEqualTo(new Turnout(125, 125, 0));
    assertThat(homes(125)).isEqualTo(before);
    assertThat(roster.capacity().coresKnown()).isEqualTo(994);
  }

  @Test
  void anExpectedWorkerThatNeverComesIsForgotten() {
    roster.expect(Map.of("host0", 1, "host1", 1));
    join(1);
    assertThat(roster.capacity().coresKnown()).isEqualTo(2);

    now = now.plus(Attendance.GRACE).plusSeconds(1);

    assertThat(roster.capacity().coresKnown()).isOne();
  }

  @Test
  void aLargeRunThatStartsWhenOnlyTheHomesHaveComeIsCutForTheWholeCluster() {
    roster.limitHomes(128, SMALL_RUN);
    roster.expect(
        IntStream.range(0, 994).boxed().collect(Collectors.toMap(i -> "host" + i, i -> 1)));
    join(128);

    assertThat(roster.capacity().lanes(16L << 30, PARTITIONS)).isEqualTo(667);
    assertThat(roster.capacity().roamingLanes(16L << 30, PARTITIONS)).isEqualTo(667);
    assertThat(roster.capacity().lanes(TICK, PARTITIONS)).isEqualTo(125);

    now = now.plus(Attendance.START);
    assertThat(roster.capacity().lanes(16L << 30, PARTITIONS)).isEqualTo(125);
  }

  @Test
  void whileTheHomesAreCrowdedATaskNamesOnlyItsHostAndSoWaitsForNone() {
    join(4);
    String host = homes(4).get(0);

    roster.workInProgress().began(this, true, true);
    assertThat(roster.home(0, 4)).containsExactly(host);

    roster.workInProgress().ended(this);
    assertThat(roster.home(0, 4).get(0)).startsWith("executor_" + host);
  }

  /** Returns the reserves that are not empty, by host. */
  private Map<String, List<HomeFile>> reserves(int workers) {
    Map<String, List<HomeFile>> byHost = new HashMap<>();
    IntStream.range(0, workers)
        .forEach(i -> byHost.put("host" + i, roster.newsFor("" + i).reserve()));
    byHost.values().removeIf(List::isEmpty);
    return byHost;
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
        .mapToObj(lane -> roster.home(lane, lanes).get(0).split("_", -1)[1])
        .toList();
  }

  private static long moved(List<String> before, List<String> after) {
    return IntStream.range(0, before.size())
        .filter(lane -> !before.get(lane).equals(after.get(lane)))
        .count();
  }
}
