package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a deployment, with a live job that publishes meanwhile. */
class DeploymentsTest {
  @TempDir static Path folder;
  private static Path first;
  private static Path second;
  private static Path third;
  private static Path fourth;

  private final Disk disk = new Disk(0);
  private WordStore one;
  private WordStore other;

  @BeforeAll
  static void buildJars() throws IOException {
    first = WordStore.jar(folder, "first");
    second = WordStore.jar(folder, "second");
    third = WordStore.jar(folder, "third", "extra");
    fourth = WordStore.jar(folder, "fourth", "extra");
  }

  @BeforeEach
  void publishAVersion() {
    one = new WordStore(Store.create(disk.connect(), 1));
    other = new WordStore(Store.open(disk.connect()));
    one.deploy(first);
    one.tick();
  }

  @AfterEach
  void close() {
    one.close();
    other.close();
  }

  @Test
  void theOldJobPublishesUntilOneCommitSwitchesToTheNew() {
    one.deploy(second);
    assertThat(one.states()).containsExactly("building", "live");

    RunReport cutover = one.build(other::tickAndClean, other::tickAndClean).orElseThrow();

    assertThat(cutover.version()).isEqualTo(4);
    assertThat(cutover.inputVersion()).isEqualTo(3);
    assertThat(jobs()).containsExactly("second", "first", "first", "first");
    assertThat(one.states()).containsExactly("live", "retired");
    assertThat(other.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    one.checkKeptVersions();
    assertThat(one.build()).isEmpty();
  }

  @Test
  void aJobThatFailsLeavesTheOldOneRunningAndSaysWhy() {
    one.deploy(second);

    assertThatThrownBy(() -> one.build(() -> other.tick("second")))
        .hasMessageContaining("not that word");

    DeploymentReport failed = other.deployments.underWay().orElseThrow();
    assertThat(failed.failure().message()).contains("not that word");
    assertThat(failed.failure().records()).hasSize(1);
    assertThat(one.states()).containsExactly("failed", "live");
    assertThat(one.build()).isEmpty();
    assertThat(one.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(jobs()).containsOnly("first");
    assertThat(Jobs.current(one.store).identity()).contains("first.jar");
    assertThat(one.store.clean(1).oldestKept()).isEqualTo(one.store.head().number());
  }

  @Test
  void aSecondDeploymentTakesThePlaceOfTheOneBeingBuilt() {
    one.deploy(second);

    assertThat(one.build(() -> other.deploy(third))).isEmpty();
    assertThat(one.states()).containsExactly("building", "superseded", "live");
    one.tick();
    one.build();

    assertThat(jobs()).containsExactly("third", "first", "first");
    assertThat(one.states()).containsExactly("live", "superseded", "retired");
    one.checkKeptVersions();
  }

  @Test
  void theSameJobDeployedAgainKeepsItsBuild() {
    one.deploy(second);

    assertThat(one.build(() -> other.deploy(second))).isPresent();

    assertThat(one.states()).containsExactly("live", "superseded", "retired");
  }

  @Test
  void theLiveJobDeployedAgainEndsTheBuildAndNeedsNone() {
    one.deploy(second);

    assertThat(one.build(() -> other.deploy(first))).isEmpty();

    assertThat(one.states()).containsExactly("live", "superseded", "retired");
    assertThat(one.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(jobs()).containsOnly("first");
  }

  @Test
  void aCancelledDeploymentNeverPublishes() {
    one.deploy(second);

    long newest = other.deployments.list().get(0).number();
    assertThat(other.deployments.cancel(newest - 1)).as("one that was held up").isFalse();
    assertThat(one.build(() -> assertThat(other.deployments.cancel(Long.MAX_VALUE)).isTrue()))
        .isEmpty();

    assertThat(one.states()).containsExactly("failed", "live");
    assertThat(one.deployments.cancel(Long.MAX_VALUE)).isFalse();
    assertThat(one.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(jobs()).containsOnly("first");
  }

  @Test
  void aRunWithoutAServerPublishesThePendingBatchesAndThenSwitches() {
    one.deploy(second);
    one.submit("notes", "fox");

    assertThat(one.run().inputVersion()).isEqualTo(2);

    assertThat(jobs()).containsExactly("second", "first", "first");
    assertThat(one.store.head().batchIds()).isEmpty();
    one.checkKeptVersions();
  }

  @Test
  void aRunLeavesTheBuildToAnotherThatIsAtIt() {
    one.deploy(second);

    one.run(
        () -> {
          other.submit("notes", "fox");
          assertThat(other.run().version()).isEqualTo(2);
          other.store.clean(1);
        });

    assertThat(jobs()).containsExactly("second", "first", "first");
    one.checkKeptVersions();
  }

  @Test
  void aRunWhoseNewJobFailsPublishesWithTheOldOneAndThenFails() {
    one.deploy(second);
    one.submit("notes", "second");

    assertThatThrownBy(one::run).hasMessageContaining("not that word");

    assertThat(jobs()).containsExactly("first", "first");
    assertThat(one.run().mode()).isEqualTo(Mode.NONE);
  }

  @Test
  void theOldJobKeepsTheBatchesOfANewInputAlsoIfTheNewJobFails() {
    one.deploy(third);
    one.submit("extra", "hen");
    one.submit("extra", "hen");
    assertThat(one.tick("third").mode()).isEqualTo(Mode.INCREMENTAL);
    one.submit("extra", "owl");
    assertThatThrownBy(one::run).hasMessageContaining("not that word");

    assertThat(one.tick().inputVersion()).isEqualTo(6);
    assertThat(jobs()).containsOnly("first");
    one.deploy(fourth);
    one.run();

    assertThat(one.words()).contains(count("fourth-hen", 2), count("fourth-owl", 1));
  }

  /** Runs that borrow the input alternate with those that know nothing of it. */
  @Test
  void aNewInputGoesThroughCompactionsFullRunsAndRollbacksOfTheOldJob() {
    one.deploy(fourth);
    one.put("extra", "a", "hen");
    long withHen = one.tick().version();
    one.put("extra", "a", "owl");
    one.tick();
    one.store.rollBack("back", withHen, true);
    one.tick();
    one.put("extra", "a", "owl");
    one.tick();
    one.publish(Mode.FULL);
    for (int i = 0; i < 12; i++) {
      one.put("extra", "b", "ant" + i);
      one.publish(i == 5 ? Mode.FULL : Mode.AUTO);
      one.compact();
      one.tickAndClean();
    }

    RunReport cutover =
        one.build(
                () -> {
                  other.put("extra", "c", "owl");
                  other.tickAndClean();
                })
            .orElseThrow();

    assertThat(cutover.reason()).contains("the job changed");
    assertThat(one.words())
        .contains(count("fourth-owl", 2), count("fourth-ant11", 1))
        .doesNotContain("hen", "ant10");
    one.verifyHead();
  }

  @Test
  void theNewJobKeepsThePendingBatchesOfAnInputThatItDropped() {
    one.deploy(fourth);
    one.build();
    one.submit("extra", "hen");
    one.deploy(second);

    assertThat(one.run().inputVersion()).isEqualTo(2);
    assertThat(jobs()).startsWith("second");

    one.deploy(fourth);
    one.run();
    assertThat(one.words()).contains(count("fourth-hen", 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan extra", "map extra", "quarantine extra"})
  void aStepThatIsNamedLikeOneOfABorrowedInputKeepsItsState(String step) throws IOException {
    one.deploy(WordStore.jarWithStep(folder, "clash", step));
    one.build();
    one.deploy(fourth);
    one.submit("extra", "hen");

    one.tick();
    assertThat(one.words()).contains(count("clash-fox", 2));
    one.tick();
    assertThat(one.words()).contains(count("clash-fox", 3));
    one.verifyHead();

    one.run();
    assertThat(one.words()).contains(count("fourth-fox", 3), count("fourth-hen", 1));
  }

  private static String count(String word, int count) {
    return "{\"word\":\"%s\",\"count\":%d}".formatted(word, count);
  }

  /** Returns the prefix of each kept version's job, newest first. */
  private List<String> jobs() {
    return one.store.kept().history(100).stream().map(WordStore::prefixOf).toList();
  }
}
