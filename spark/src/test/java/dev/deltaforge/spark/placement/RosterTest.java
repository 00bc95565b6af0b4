package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.Machines.Excluded;
import dev.deltaforge.spark.fetch.CutOff;
import dev.deltaforge.spark.fetch.Holders;
import dev.deltaforge.spark.fetch.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskLocality;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.apache.spark.storage.BlockManagerId;
import org.junit.jupiter.api.Test;
import scala.collection.immutable.List$;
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
  void anExecutorThatIsCutOffIsBenchedAndSoIsOneThatNobodyReaches() {
    join(40);

    end("1", failure(new CutOff("no helper answered")));
    assertThat(roster.benched()).containsExactly("1");

    end("3", lostOn("2"));
    assertThat(roster.benched()).containsExactlyInAnyOrder("1", "2");
    assertThat(homes(40)).contains("host3").doesNotContain("host1", "host2");

    now = now.plus(Bench.FIRST_TERM).plusSeconds(1);
    assertThat(homes(40)).contains("host1", "host2");
  }

  @Test
  void anExecutorThatReachesNoReplicaOfABlockIsBenchedAtOnce() {
    join(40);

    end("1", failure(new UncheckedIOException(new BlockMissingException("file", "no node", 0))));

    assertThat(roster.benched()).containsExactly("1");
  }

  @Test
  void exclusionsNameTheMachineAndTheReasonForAsLongAsTheyTouchARun() {
    join(40);
    Instant start = now;
    end("1", failure(new CutOff("no helper answered")));
    leave("2");
    leave("3");
    now = now.plusSeconds(1);
    join("40", "host3", 1);

    assertThat(roster.exclusions().since(start))
        .containsExactlyInAnyOrder(
            new Excluded("host1", "could not reach the machines that hold its input", true),
            new Excluded("host2", "lost its executor: killed", true),
            new Excluded("host3", "lost its executor: killed", false));

    now = now.plus(Bench.FIRST_TERM);
    assertThat(roster.exclusions().since(now)).extracting(Excluded::host).containsExactly("host2");
  }

  @Test
  void nobodyIsBlamedForNotReachingAnExecutorThatHasLeft() {
    join(40);

    end("0", lostOn("2"));
    leave("2");
    end("1", lostOn("2"));

    assertThat(roster.benched()).isEmpty();
  }

  @Test
  void everyExecutorHelpsAsManyAsHelpItAndNoneThatIsBenchedOrGoneHelps() {
    join(1000);
    IntStream.range(0, 1000).forEach(i -> roster.ring().add(new Peer("" + i, "host" + i, 7)));
    leave("0");

    Map<String, Integer> helped = new HashMap<>();
    for (int i = 1; i < 1000; i++) {
      List<Peer> helpers = roster.ring().helpersOf("" + i, Set.of("1"));
      assertThat(helpers).hasSize(8).extracting(Peer::executor).doesNotContain("" + i, "0", "1");
      helpers.forEach(helper -> helped.merge(helper.executor(), 1, Integer::sum));
    }
    assertThat(helped.values()).allMatch(count -> count == 8 || count == 9);
    assertThat(roster.ring().departed(List.of("0", "1"))).containsExactly("0");
  }

  @Test
  void failuresInARowBenchAnExecutorButNeverMany() {
    join(20);
    TaskEndReason failure = failure(new IOException("disk full"));

    Stream.of(failure, failure, Success$.MODULE$, failure, failure).forEach(end -> end("0", end));
    assertThat(roster.benched()).isEmpty();

    IntStream.range(0, 60).forEach(i -> end("" + i % 20, failure));
    assertThat(roster.benched()).contains("0").hasSize(3);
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
  void onlyIdleWorkersRestThatAreNeitherHomesNorUnderstudies() {
    join(994);
    roster.limitHomes(128, SMALL_RUN);
    assertThat(resting(994)).isEmpty();

    now = now.plus(Rests.IDLE_BEFORE).plusSeconds(1);
    List<String> resting = resting(994);
    assertThat(resting).hasSize(994 - 2 * 125);
    assertThat(homes(125)).noneMatch(host -> resting.contains(host.replace("host", "")));
    assertThat(roster.restFor(resting.get(0), true)).isZero();

    roster.rests().largeRunBegan(this);
    assertThat(resting(994)).isEmpty();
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

  /** Spark tells an executor's plug-in nothing of an attempt that is killed before it starts. */
  @Test
  void aRestingExecutorThatIsSentATaskIsGivenUpOnlyOnceItsPulseIsOverdue() {
    join(10);
    roster.limitHomes(2, SMALL_RUN);
    now = now.plus(Rests.IDLE_BEFORE).plusSeconds(1);
    String silent = resting(10).get(0);
    TaskInfo twin = new TaskInfo(0, 0, 0, 0, 0, silent, "", TaskLocality.ANY(), true);
    roster.onTaskStart(new SparkListenerTaskStart(0, 0, twin));

    hearAllBut(silent, 10, Rests.LENGTH.plusSeconds(1));
    assertThat(roster.silences().overdue(Duration.ofSeconds(1))).isEmpty();

    hearAllBut(silent, 10, Duration.ofSeconds(5));
    assertThat(roster.silences().overdue(Duration.ofSeconds(1))).containsExactly(silent);
  }

  private void hearAllBut(String silent, int workers, Duration after) {
    roster.silences().listened(after);
    IntStream.range(0, workers)
        .mapToObj(String::valueOf)
        .filter(executor -> !executor.equals(silent))
        .forEach(executor -> roster.heard(executor, 0));
  }

  /** Has each executor send a pulse while it is idle, and returns those that may then rest. */
  private List<String> resting(int workers) {
    List<String> all = IntStream.range(0, workers).mapToObj(String::valueOf).toList();
    all.forEach(executor -> roster.heard(executor, 0));
    return all.stream().filter(executor -> !roster.restFor(executor, false).isZero()).toList();
  }

  /** Returns the reserves that are not empty, by host. */
  private Map<String, List<HomeFile>> reserves(int workers) {
    Map<String, List<HomeFile>> byHost = new HashMap<>();
    IntStream.range(0, workers)
        .forEach(i -> byHost.put("host" + i, roster.newsFor("" + i).reserve()));
    byHost.values().removeIf(List::isEmpty);
    return byHost;
  }

  private static TaskEndReason lostOn(String executor) {
    BlockManagerId holders = Holders.encode(List.of(new Peer(executor, "host" + executor, 7)));
    return new FetchFailed(holders, 0, 0, 0, 0, "no route");
  }

  private static TaskEndReason failure(Exception cause) {
    return new ExceptionFailure(cause, List$.MODULE$.empty());
  }

  private void end(String executor, TaskEndReason reason) {
    TaskInfo attempt = new TaskInfo(0, 0, 0, 0, 0, executor, "", TaskLocality.ANY(), false);
    attempt.markFinished(reason instanceof Success$ ? TaskState.FINISHED() : TaskState.FAILED(), 1);
    roster.onTaskEnd(new SparkListenerTaskEnd(0, 0, "", reason, attempt, null, null));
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
