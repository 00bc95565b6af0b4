package dev.deltaforge.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.runner.WorkQueue.Work;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunnerTest {
  @TempDir Path folder;

  @Test
  void everyMethodIsInExactlyOneShard() {
    List<TestMethod> methods = new ArrayList<>(methods("SlowTest", 7));
    IntStream.range(0, 20).forEach(i -> methods.addAll(methods("Quick" + i + "Test", 3)));

    List<Shard> shards = Shard.divide(suite(), methods, Map.of("SlowTest", 300));

    assertThat(shards).flatMap(Shard::methods).containsExactlyInAnyOrderElementsOf(methods);
    assertThat(shards).filteredOn(shard -> shard.name().contains("Slow")).hasSize(3);
    assertThat(shards).filteredOn(shard -> shard.name().contains("Quick")).hasSize(3);
  }

  @Test
  void aListedMethodHasItsOwnShardAndSeconds() {
    List<TestMethod> methods = methods("SlowTest", 3);

    assertThat(Shard.divide(suite(), methods, Map.of("SlowTest", 50, "SlowTest#m0", 900)))
        .containsExactly(
            new Shard(suite(), methods.subList(0, 1), 900),
            new Shard(suite(), methods.subList(1, 3), 50));
  }

  @Test
  void anOrderedClassStaysWhole() {
    List<TestMethod> methods = methods("SlowTest", 7, "ordered");

    assertThat(Shard.divide(suite(), methods, Map.of("SlowTest", 900))).hasSize(1);
  }

  @Test
  void allSeedsAreDividedOverShards() {
    List<TestMethod> methods = methods("RandomTest", 1, "seeded");

    List<Shard> shards = Shard.divide(suite().withOptions("-DallSeeds=true"), methods, Map.of());

    assertThat(shards).hasSize(16);
    for (int i = 0; i < shards.size(); i++) {
      assertThat(shards.get(i).suite().jvmOptions())
          .contains("-DseedShares=16", "-DseedShare=" + i);
    }
    assertThat(Shard.divide(suite(), methods, Map.of())).hasSize(1);
  }

  @Test
  void aMethodWithoutAResultFailsTheRun() throws Exception {
    List<TestMethod> methods = methods("ATest", 2);
    Result first = new Result(Result.Kind.PASSED, 0, methods.get(0).id());

    List<Result> results = Result.completed(List.of(Result.parse(first.line())), methods);
    Report report = new Report();
    report.add("a shard that fails on purpose", Duration.ZERO, results, folder);

    assertThat(results).map(Result::name).containsExactly("ATest/m0()", "ATest/m1() did not run");
    assertThat(report.printTotals()).isFalse();
  }

  @Test
  void aSourceFileThatGaveNoTestIsNamed() throws Exception {
    Path sources = Files.createDirectories(folder.resolve("src/test/java"));
    Files.writeString(sources.resolve("ATest.java"), "class ATest {}");
    Files.writeString(sources.resolve("BaseTest.java"), "abstract class BaseTest {}");
    suite().requireAllClasses(methods("ATest", 1));

    Files.writeString(sources.resolve("LostIT.java"), "class LostIT {}");

    assertThatThrownBy(() -> suite().requireAllClasses(methods("ATest", 1)))
        .hasMessageContaining("LostIT.java");
  }

  @Test
  void theQueueRunsAllWorkWithinItsCoresAndExclusiveWorkInTurn() throws Exception {
    AtomicInteger busyCores = new AtomicInteger();
    AtomicInteger busyExclusive = new AtomicInteger();
    AtomicInteger done = new AtomicInteger();
    List<Work> all = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      int cores = 1 + i % 3;
      int exclusive = i % 2;
      all.add(
          new Work(
              i,
              cores,
              exclusive == 1,
              () -> {
                assertThat(busyCores.addAndGet(cores)).isLessThanOrEqualTo(7);
                assertThat(busyExclusive.addAndGet(exclusive)).isLessThanOrEqualTo(1);
                Thread.sleep(1);
                busyExclusive.addAndGet(-exclusive);
                busyCores.addAndGet(-cores);
                return done.incrementAndGet();
              }));
    }
    all.add(new Work(100, 9, false, done::incrementAndGet));

    WorkQueue.run(all, 7);

    assertThat(done).hasValue(201);
  }

  @Test
  void exclusiveWorkStartsFirstAndThenTheLongest() throws Exception {
    List<Integer> order = new ArrayList<>();

    WorkQueue.run(
        IntStream.of(2, 1, 3)
            .mapToObj(seconds -> new Work(seconds, 1, seconds == 1, () -> order.add(seconds)))
            .toList(),
        1);

    assertThat(order).containsExactly(1, 3, 2);
  }

  private Suite suite() {
    return new Suite(folder, false, false, List.of(), "", List.of());
  }

  private static List<TestMethod> methods(String className, int count, String... tags) {
    String id = "[engine:junit-jupiter]/[class:%s]/[method:m%d()]";
    return IntStream.range(0, count)
        .mapToObj(i -> new TestMethod(id.formatted(className, i), Set.of(tags)))
        .toList();
  }
}
