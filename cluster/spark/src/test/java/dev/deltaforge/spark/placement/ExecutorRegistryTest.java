package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.cost.SlowHosts;
import dev.deltaforge.store.model.State;
import dev.deltaforge.worker.task.FileToCache;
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

class ExecutorRegistryTest {
  private static final int PARTITIONS = 2000;
  private static final long FEW_CHANGES = 1 << 20;
  private static final long SMALL_RUN = 32 << 20;
  private static final long BUILD = 1L << 40;

  private Instant now = Instant.EPOCH;
  private ExecutorRegistry registry = new ExecutorRegistry(() -> now, PARTITIONS);

  @Test
  void eachCoreGetsAtMostOneShardAndShardsAreNoMoreThanHelp() {
    join(995);

    assertThat(registry.capacity().shards(FEW_CHANGES, PARTITIONS)).isEqualTo(667);
    assertThat(preferredWorkers(667)).doesNotHaveDuplicates();
  }

  @Test
  void aSmallRunStaysOnThePreferredWorkersAndALargeOneUsesTheOtherWorkersToo() {
    join(994);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    Capacity capacity = registry.capacity();

    assertThat(capacity.shards(300 << 20, PARTITIONS)).isEqualTo(125);
    assertThat(capacity.preferredShards(BUILD, PARTITIONS)).isEqualTo(125);
    assertThat(capacity.shards(16L << 30, PARTITIONS)).isEqualTo(667);
    assertThat(preferredWorkers(125)).doesNotHaveDuplicates();
    assertThat(preferredWorkers(667)).doesNotHaveDuplicates();
    assertThat(registry.isLarge(125)).isFalse();
    assertThat(registry.isLarge(667)).isTrue();
  }

  @Test
  void slowHostsAreNotPreferredWhereOthersSufficeAndTheNextLeaderAgrees() {
    join(250);
    List<String> all = preferredWorkers(250);
    Map<String, Double> paces = new HashMap<>();
    IntStream.range(0, 250).forEach(i -> paces.put("host" + i, i % 3 == 0 ? 2.0 : 1.0));

    Set<String> slow = Set.copyOf(SlowHosts.of(SlowHosts.rate(State.EMPTY, paces)).names());
    registry.avoid(slow);

    assertThat(preferredWorkers(250)).isEqualTo(all);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    List<String> chosen = preferredWorkers(125);
    assertThat(chosen).doesNotHaveDuplicates().allMatch(host -> paces.get(host) < 2);

    registry = new ExecutorRegistry(() -> now, PARTITIONS);
    join(250);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    assertThat(preferredWorkers(125)).isNotEqualTo(chosen);
    registry.avoid(slow);
    assertThat(preferredWorkers(125)).isEqualTo(chosen);
  }

  @Test
  void aBuildHasATaskForEveryCoreThoughThePartitionsDoNotDivide() {
    join(994);
    registry.limitPreferredWorkers(128, SMALL_RUN);

    assertThat(registry.capacity().roamingShards(BUILD, PARTITIONS)).isEqualTo(PARTITIONS);
    assertThat(registry.capacity().shards(BUILD, PARTITIONS)).isEqualTo(PARTITIONS);
    assertThat(registry.isLarge(PARTITIONS)).isTrue();
  }

  @Test
  void aFewMoreWorkersThanPreferredWorkersAreNotWorthColdCaches() {
    join(80);
    registry.limitPreferredWorkers(64, SMALL_RUN);

    assertThat(registry.capacity().shards(4L << 30, PARTITIONS)).isEqualTo(63);
  }

  @Test
  void preferredWorkersStayWhereTheyAreAsOtherWorkersComeAndGo() {
    join(400);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    List<String> before = preferredWorkers(125);

    IntStream.range(0, 400)
        .filter(i -> i % 3 == 0 && !before.contains("host" + i))
        .forEach(i -> leave("" + i));
    now = now.plus(WorkerMembership.GRACE).plusSeconds(1);

    assertThat(registry.capacity().shards(FEW_CHANGES, PARTITIONS)).isEqualTo(125);
    assertThat(preferredWorkers(125)).isEqualTo(before);
  }

  @Test
  void anIdleWorkerKeepsAStandbyReplicaAndSubstitutesForIt() {
    join(400);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    List<String> before = preferredWorkers(125);
    FileToCache file = new FileToCache("state/a", 1 << 20, 0, 15);
    registry.cacheAssignment().want(List.of(file));
    Set<String> standbys = standbyFiles(400).keySet();

    leave(before.get(0).substring("host".length()));

    assertThat(standbys).hasSize(1).doesNotContainAnyElementsOf(before);
    assertThat(preferredWorkers(125).get(0)).isIn(standbys);
    assertThat(moved(before, preferredWorkers(125))).isOne();
  }

  @Test
  void aLargeRunGivesALostWorkersShardToAnIdleWorker() {
    join(994);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    List<String> before = preferredWorkers(667);

    leave(before.get(5).substring("host".length()));

    assertThat(preferredWorkers(667)).doesNotHaveDuplicates();
    assertThat(moved(before, preferredWorkers(667))).isOne();
  }

  @Test
  void aWorkerGetsShardsForEachOfItsCores() {
    join("0", "small", 1);
    join("1", "big", 3);

    assertThat(preferredWorkers(registry.capacity().shards(FEW_CHANGES, PARTITIONS)))
        .containsExactlyInAnyOrder("small", "big", "big", "big");
  }

  @Test
  void aNewLeaderFindsTheSamePreferredWorkers() {
    join(250);
    List<String> before = preferredWorkers(250);

    registry = new ExecutorRegistry(() -> now, PARTITIONS);
    IntStream.range(0, 250).forEach(i -> join("" + i, "host" + (249 - i), 1));

    assertThat(preferredWorkers(250)).isEqualTo(before);
  }

  @Test
  void aRestartMovesOnlyThatWorkersShardAndOnlyMeanwhile() {
    join(250);
    List<String> before = preferredWorkers(250);

    leave("17");
    assertThat(registry.capacity().shards(FEW_CHANGES, PARTITIONS)).isEqualTo(250);
    assertThat(moved(before, preferredWorkers(250))).isOne();
    assertThat(preferredWorkers(250)).doesNotContain("host17");

    join("250", "host17", 1);
    assertThat(preferredWorkers(250)).isEqualTo(before);
  }

  @Test
  void nobodyDoesTwoSharesInABigRunOrForLong() {
    join(250);
    leave("17");

    assertThat(preferredWorkers(registry.capacity().shards(BUILD, PARTITIONS)))
        .hasSize(223)
        .doesNotHaveDuplicates();
    now = now.plus(WorkerMembership.GRACE).plusSeconds(1);
    assertThat(preferredWorkers(registry.capacity().shards(FEW_CHANGES, PARTITIONS)))
        .hasSize(223)
        .doesNotHaveDuplicates();
  }

  @Test
  void whoeverLeavesABigRunMovesOneShardAtMostAndToAnIdleWorker() {
    join(250);
    List<String> before = preferredWorkers(223);

    for (int worker = 0; worker < 250; worker += 7) {
      leave("" + worker);
      assertThat(preferredWorkers(223)).doesNotHaveDuplicates().doesNotContain("host" + worker);
      assertThat(moved(before, preferredWorkers(223))).isLessThanOrEqualTo(1);
      join("" + worker, "host" + worker, 1);
    }
  }

  @Test
  void aNewWorkerMovesFewShards() {
    join(250);
    List<String> before = preferredWorkers(250);

    join("250", "host250", 1);

    assertThat(registry.capacity().shards(FEW_CHANGES, PARTITIONS)).isEqualTo(250);
    assertThat(moved(before, preferredWorkers(250))).isLessThan(15);
  }

  @Test
  void aFullRunsShardsAreFinerAndHaveThePreferredWorkersOfTheirPartitions() {
    join(255);
    List<String> coarse = preferredWorkers(250);

    assertThat(registry.capacity().roamingShards(FEW_CHANGES, PARTITIONS)).isEqualTo(250);
    assertThat(registry.capacity().roamingShards(BUILD, PARTITIONS)).isEqualTo(1000);
    assertThat(preferredWorkers(1000))
        .isEqualTo(IntStream.range(0, 1000).mapToObj(shard -> coarse.get(shard / 4)).toList());
  }

  @Test
  void aPreferredWorkerIsToldOfItsFilesOnceAndSoIsItsSubstitute() {
    join(4);
    FileToCache file = new FileToCache("state/a", 1 << 30, 500, 749);
    registry.cacheAssignment().want(List.of(file));
    String preferred = preferredWorkers(4).get(1).replace("host", "");

    assertThat(registry.updateFor(preferred).own()).containsExactly(file);
    assertThat(Stream.of("0", "1", "2", "3").map(id -> registry.updateFor(id).own()))
        .allMatch(List::isEmpty);

    leave(preferred);
    assertThat(registry.updateFor(preferredWorkers(4).get(1).replace("host", "")).own())
        .containsExactly(file);
  }

  @Test
  void whoeverStandsInHasHeldTheStateInReserveThoughOthersAreIdle() {
    join(253);
    FileToCache state = new FileToCache("state/a", 1 << 30, 80, 87);
    registry.cacheAssignment().want(List.of(state, new FileToCache("input/a", 1 << 30, 80, 87)));
    Map<String, List<FileToCache>> standbyFiles = standbyFiles(253);

    leave(preferredWorkers(250).get(10).replace("host", ""));

    assertThat(standbyFiles).isEqualTo(Map.of(preferredWorkers(250).get(10), List.of(state)));
  }

  @Test
  void aNewLeaderWhoNeverKnewALostWorkerFindsEveryShardCached() {
    join(253);
    List<FileToCache> files =
        IntStream.range(0, 250)
            .mapToObj(i -> new FileToCache("state/" + i, 1, 8 * i, 8 * i))
            .toList();
    registry.cacheAssignment().want(files);
    List<String> before = preferredWorkers(250);
    leave(before.get(10).replace("host", ""));
    Map<String, List<FileToCache>> standbyFiles = standbyFiles(253);

    registry = new ExecutorRegistry(() -> now, PARTITIONS);
    join(253);
    leave(before.get(10).replace("host", ""));
    now = now.plus(WorkerMembership.GRACE).plusSeconds(1);
    List<String> after = preferredWorkers(250);

    assertThat(IntStream.range(0, 250).filter(shard -> !after.get(shard).equals(before.get(shard))))
        .isNotEmpty()
        .allSatisfy(
            shard -> assertThat(standbyFiles.get(after.get(shard))).contains(files.get(shard)));
  }

  @Test
  void aNewLeaderHasTheOldPreferredWorkersBeforeTheOtherWorkersHaveCome() {
    join(994);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    List<String> before = preferredWorkers(125);

    registry = new ExecutorRegistry(() -> now, PARTITIONS);
    registry.limitPreferredWorkers(128, SMALL_RUN);
    registry.expect(
        IntStream.range(0, 994).boxed().collect(Collectors.toMap(i -> "host" + i, i -> 1)));
    before.stream().skip(1).forEach(host -> join(host.replace("host", ""), host, 1));
    assertThat(registry.coverage()).isEqualTo(new ShardCoverage(125, 124, 0));
    join(before.get(0).replace("host", ""), before.get(0), 1);

    assertThat(registry.coverage()).isEqualTo(new ShardCoverage(125, 125, 0));
    assertThat(preferredWorkers(125)).isEqualTo(before);
    assertThat(registry.capacity().coresKnown()).isEqualTo(994);
  }

  @Test
  void anExpectedWorkerThatNeverComesIsForgotten() {
    registry.expect(Map.of("host0", 1, "host1", 1));
    join(1);
    assertThat(registry.capacity().coresKnown()).isEqualTo(2);

    now = now.plus(WorkerMembership.GRACE).plusSeconds(1);

    assertThat(registry.capacity().coresKnown()).isOne();
  }

  @Test
  void aLargeRunThatStartsWhenOnlyThePreferredWorkersHaveComeIsCutForTheWholeCluster() {
    registry.limitPreferredWorkers(128, SMALL_RUN);
    registry.expect(
        IntStream.range(0, 994).boxed().collect(Collectors.toMap(i -> "host" + i, i -> 1)));
    join(128);

    assertThat(registry.capacity().shards(16L << 30, PARTITIONS)).isEqualTo(667);
    assertThat(registry.capacity().roamingShards(16L << 30, PARTITIONS)).isEqualTo(667);
    assertThat(registry.capacity().shards(FEW_CHANGES, PARTITIONS)).isEqualTo(125);

    now = now.plus(WorkerMembership.START);
    assertThat(registry.capacity().shards(16L << 30, PARTITIONS)).isEqualTo(125);
  }

  @Test
  void whileThePreferredWorkersAreSaturatedATaskNamesOnlyItsHostAndSoWaitsForNone() {
    join(4);
    String host = preferredWorkers(4).get(0);

    registry.workInProgress().began(this, true, true);
    assertThat(registry.preferredLocations(0, 4)).containsExactly(host);

    registry.workInProgress().ended(this);
    assertThat(registry.preferredLocations(0, 4).get(0)).startsWith("executor_" + host);
  }

  /** Returns the lists of standby files that are not empty, by host. */
  private Map<String, List<FileToCache>> standbyFiles(int workers) {
    Map<String, List<FileToCache>> byHost = new HashMap<>();
    IntStream.range(0, workers)
        .forEach(i -> byHost.put("host" + i, registry.updateFor("" + i).standby()));
    byHost.values().removeIf(List::isEmpty);
    return byHost;
  }

  private void join(int workers) {
    IntStream.range(0, workers).forEach(i -> join("" + i, "host" + i, 1));
  }

  private void join(String executor, String host, int cores) {
    ExecutorInfo info = new ExecutorInfo(host, cores, Map$.MODULE$.empty());
    registry.onExecutorAdded(new SparkListenerExecutorAdded(0, executor, info));
    registry.introduce(executor, "/cache");
  }

  private void leave(String executor) {
    registry.onExecutorRemoved(new SparkListenerExecutorRemoved(0, executor, "killed"));
  }

  /** Returns each shard's host. */
  private List<String> preferredWorkers(int shards) {
    return IntStream.range(0, shards)
        .mapToObj(shard -> registry.preferredLocations(shard, shards).get(0).split("_", -1)[1])
        .toList();
  }

  private static long moved(List<String> before, List<String> after) {
    return IntStream.range(0, before.size())
        .filter(shard -> !before.get(shard).equals(after.get(shard)))
        .count();
  }
}
