package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The job that is called live is the one that made the newest version, whatever races. */
class LiveJobTest {
  @TempDir static Path folder;
  private static Path first;
  private static Path second;

  private final Disk disk = new Disk(0);

  @BeforeAll
  static void buildJars() throws IOException {
    first = WordStore.jar(folder, "first");
    second = WordStore.jar(folder, "second");
  }

  @Test
  void aFirstRunStartsAgainWithAJobThatIsDeployedDuringIt() {
    try (WordStore one = create();
        WordStore other = open(disk)) {
      one.submit("notes", "fox");

      one.publishAfter(() -> other.deploy(second));

      assertThat(one.store.head().number()).isOne();
      assertThat(one.words()).contains("second-fox");
      assertThat(one.states()).containsExactly("live", "retired");
    }
  }

  @Test
  void aJobThatIsDeployedAsTheFirstVersionIsCommittedIsBuilt() {
    try (WordStore one = create()) {
      one.submit("notes", "fox");
      JobCode replaced = Jobs.current(one.store);
      one.deploy(second);
      one.publishWithoutPhases(replaced);

      assertThat(one.states()).containsExactly("building", "live");
      assertThat(one.deployments.peekUnderWay(one.store.head())).isPresent();
      assertThat(one.deployments.seemsToBuild()).isTrue();
      assertThat(one.build()).isPresent();

      assertThat(one.words()).contains("second-fox");
      assertThat(one.states()).containsExactly("live", "retired");
    }
  }

  @Test
  void aServerBuildsANewJobAlsoIfTheOldOneCannotGoOn() {
    try (WordStore one = create()) {
      one.submit("notes", "fox");
      one.publishOnOlderJava();
      one.deploy(second);

      assertThat(one.build()).isPresent();

      assertThat(one.words()).contains("second-fox");
      assertThat(one.states()).containsExactly("live", "retired");
    }
  }

  @Test
  void afterAnUpgradeTheLiveJobMakesTheRunsUntilTheCutover() {
    try (WordStore one = create()) {
      one.submit("notes", "fox");
      one.publishOnOlderJava();
      one.deploy(second);
      one.submit("notes", "owl");

      one.publish(Mode.AUTO);

      assertThat(one.words()).contains("first-owl");
      assertThat(one.states()).containsExactly("building", "live");
    }
  }

  @Test
  void aProducerNeedNotNameTheLiveJobsOnlyInput(@TempDir Path jars) throws IOException {
    try (WordStore one = create();
        Ingest ingest = Jobs.ingest(one.store, 1)) {
      one.tick();
      one.deploy(WordStore.jar(jars, "both", "others"));

      assertThat(ingest.jobsOf(Optional.empty()).name()).isEqualTo("notes");
    }
  }

  @Test
  void aNewJobThatFailsAfterAnUpgradeLeavesTheOldOneLive() {
    try (WordStore one = create()) {
      one.submit("notes", "second");
      one.publishOnOlderJava();
      one.deploy(second);
      one.submit("notes", "fox");

      assertThatThrownBy(one::run).hasMessageContaining("not that word");

      assertThat(one.states()).containsExactly("failed", "live");
      assertThat(one.words()).contains("first-fox");
    }
  }

  @Test
  void afterAnUpgradeTheLiveJobStillHasItsInput(@TempDir Path jars) throws IOException {
    try (WordStore one = create()) {
      one.submit("notes", "fox");
      one.deploy(WordStore.jar(jars, "both", "others"));
      JobCode old = Jobs.current(one.store);
      one.publishOnOlderJava();
      one.deploy(second);

      assertThatCode(() -> one.submit("others", "fox")).doesNotThrowAnyException();
      assertThat(Jobs.live(one.store)).map(JobCode::identity).contains(old.identity());
    }
  }

  @Test
  void aCancelEitherStopsTheCutoverOrSaysThatItCameTooLate() {
    AtomicBoolean cancelled = new AtomicBoolean();
    Set<Boolean> outcomes = new HashSet<>();
    atEachStepOfABuild(
        other -> cancelled.set(other.deployments.cancel(Long.MAX_VALUE)),
        after -> {
          outcomes.add(cancelled.get());
          assertThat(after.words()).contains(cancelled.get() ? "first-fox" : "second-fox");
          assertThat(after.states()).startsWith(cancelled.get() ? "failed" : "live");
        });
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void aJobThatHasBeenSupersededMakesNoVersion() {
    AtomicReference<String> madeHead = new AtomicReference<>();
    atEachStepOfABuild(
        other -> {
          other.deploy(first);
          madeHead.set(other.store.head().job());
        },
        after -> assertThat(after.store.head().job()).isEqualTo(madeHead.get()));
  }

  @Test
  void aRunWaitsOnceAnotherProcessHasTriedToCommitTheCutover() {
    startWithADeployment();
    try (WordStore server = open(disk)) {
      var build = server.deployments.toBuild().orElseThrow();
      AtomicInteger looks = new AtomicInteger();
      // It stands for a build that lives, and that ends while the run waits.
      BooleanSupplier isAlive = () -> looks.incrementAndGet() < 4 || server.build().isPresent();
      assertThat(server.deployments.claimCutover(build)).isTrue();
      server.submit("notes", "fox");

      try (WordStore cron = open(disk)) {
        assertThat(cron.runBeside(isAlive).version()).isEqualTo(3);
      }

      assertThat(server.store.version(2).job()).contains("second.jar");
      assertThat(server.store.head().inputVersion()).isEqualTo(2);
    }
  }

  @Test
  void itGoesOnWaitingThoughRunsThatBeganEarlierPublish() {
    startWithADeployment();
    try (WordStore server = open(disk);
        WordStore cron = open(disk)) {
      assertThat(server.deployments.claimCutover(server.deployments.toBuild().orElseThrow()))
          .isTrue();
      AtomicInteger looks = new AtomicInteger();

      cron.runBeside(
          () -> {
            if (looks.incrementAndGet() == 2) {
              server.tick();
              server.tick();
            }
            return looks.get() < 4 || server.build().isPresent();
          });

      assertThat(cron.states()).startsWith("live");
    }
  }

  @Test
  void aBackupHasTheCutoverOrElseTheJobStillToBuild() {
    startWithADeployment();
    Set<List<String>> seen = new HashSet<>();
    int early = 20;
    for (int step = early + 1; ; step++) {
      Disk fork = disk.fork(step);
      Disk spare = new Disk(step);
      FaultyStorage copier = fork.connect();
      try (WordStore server = open(fork);
          Store source = Store.open(copier)) {
        // The store moves on, so the backup pins it, and no longer starts again at any change.
        copier.faults().pauseAt(early, () -> server.submit("notes", "fox"));
        copier.faults().pauseAt(step, () -> server.build());
        source.copyTo(spare.connect());
        if (copier.faults().struck() < 2) {
          break;
        }
      }
      try (WordStore copy = open(spare)) {
        boolean isNew = copy.words().contains("second-fox");
        assertThat(copy.states()).startsWith(isNew ? "live" : "building");
        seen.add(copy.states());
      }
    }
    assertThat(seen).contains(List.of("live", "retired"));
  }

  @Test
  void aJarThatCannotBeReadForAWhileDoesNotEndItsDeployment(@TempDir Path root) throws IOException {
    try (WordStore one = new WordStore(Store.create(new LocalStorage(root), 1))) {
      one.deploy(first);
      one.tick();
      one.deploy(second);
      one.editDeployment(record -> record.put("deployedAtMillis", 0)); // So it is loaded anew.
      Path stored = root.resolve(Deployment.of(one.store).orElseThrow().jars().get(0));
      Path aside = Files.move(stored, root.resolve("aside"));

      assertThatThrownBy(one::build).isInstanceOf(DeltaForgeException.class);
      Files.move(aside, stored);

      assertThat(one.build()).isPresent();
    }
  }

  @Test
  void aLiveJobThatCannotBeLoadedForAWhileStaysTheOneThatChecksAndPublishes(@TempDir Path root)
      throws IOException {
    try (WordStore one = new WordStore(Store.create(new LocalStorage(root), 1))) {
      Path stored = hideLiveJarBesideABuild(one, root);

      for (ThrowingCallable work :
          List.<ThrowingCallable>of(
              () -> one.submit("notes", "owl"), () -> one.publish(Mode.AUTO))) {
        assertThatThrownBy(work)
            .isInstanceOfSatisfying(
                DeltaForgeException.class,
                e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
      }
      assertThat(one.deployments.toBuild()).as("a build without the run lock").isPresent();
      Files.move(root.resolve("aside"), stored);
      one.submit("notes", "owl");
      one.publish(Mode.AUTO);

      assertThat(one.words()).contains("first-owl");
    }
  }

  @Test
  void oneThatIsLostForGoodIsStillReplaced(@TempDir Path root) throws IOException {
    try (WordStore one = new WordStore(Store.create(new LocalStorage(root), 1))) {
      hideLiveJarBesideABuild(one, root);

      one.run();
      one.submit("notes", "owl");
      one.run();

      assertThat(one.words()).contains("second-owl");
    }
  }

  @Test
  void aPoisonRecordDoesNotEndItsReplacement(@TempDir Path root) throws IOException {
    try (WordStore one = new WordStore(Store.create(new LocalStorage(root), 1))) {
      Path stored = hideLiveJarBesideABuild(one, root);
      Files.move(root.resolve("aside"), stored);
      one.submit("notes", "second");
      one.editDeployment(
          record -> ((ObjectNode) record.at("/rollout/earlier/0")).put("deployedAtMillis", 1));
      Files.move(stored, root.resolve("aside"));

      assertThatThrownBy(one::run).hasMessageContaining("not that word");
      assertThat(one.states()).containsExactly("building", "live");

      Files.move(root.resolve("aside"), stored);
      assertThatThrownBy(one::run).hasMessageContaining("not that word");
      assertThat(one.states()).containsExactly("failed", "live");
    }
  }

  @Test
  void aBatchMayCorrectTheRecordOnWhichAServersBuildOfThatReplacementFailed(@TempDir Path root)
      throws IOException {
    try (WordStore one = new WordStore(Store.create(new LocalStorage(root), 1))) {
      one.deploy(first);
      one.put("notes", "a", "second");
      hideLiveJarBesideABuild(one, root);
      DeploymentRunner server = one.deploymentRunner();

      assertThatThrownBy(() -> server.buildInBackground(Progress.IGNORED))
          .hasMessageContaining("not that word");
      assertThat(one.states()).startsWith("building", "live");
      assertThat(server.buildInBackground(Progress.IGNORED))
          .as("no second build on the same input")
          .isEmpty();
      one.put("notes", "a", "owl");

      assertThat(server.buildInBackground(Progress.IGNORED)).isPresent();
      assertThat(one.words()).contains("second-owl");
    }
  }

  private static Path hideLiveJarBesideABuild(WordStore one, Path root) throws IOException {
    one.deploy(first);
    one.tick();
    Path stored = root.resolve(Deployment.of(one.store).orElseThrow().jars().get(0));
    one.deploy(second);
    one.editDeployment(
        record -> ((ObjectNode) record.at("/rollout/earlier/0")).put("deployedAtMillis", 0));
    Files.move(stored, root.resolve("aside"));
    return stored;
  }

  @Test
  void twoBuildsOfTheJobAreRefusedButLibrariesMayOverlap() throws IOException {
    Path old = build("old.jar", "1", "a");
    Path library = library("1");

    assertRefused(old, build("class.jar", "2", "a"), "Labels.class");
    assertRefused(old, build("resource.jar", "1", "b"), "stop-words.txt");
    assertRefused(old, build("plug-in.jar", "1", "a", "Other"), "META-INF/services/Rule");
    var unused =
        new Deployer(
            "Mine",
            JobSpec.of(List.of(old, build("same.jar", "1", "a"), library, library("2")), Map.of()));
  }

  private static void assertRefused(Path one, Path other, String entry) {
    assertThatThrownBy(() -> new Deployer("Mine", JobSpec.of(List.of(one, other), Map.of())))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_USAGE))
        .hasMessageContaining("old.jar and " + other.getFileName())
        .hasMessageContaining(entry);
  }

  private static Path build(String name, String label, String stopWord) throws IOException {
    return build(name, label, stopWord, "Usual");
  }

  private static Path build(String name, String label, String stopWord, String rule)
      throws IOException {
    String job =
        """
        public class Mine implements Job {
          public record Note(String id) {}
          public void define(Pipeline job) {
            job.output("notes", job.input(Input.of("notes", Note.class, "id")), "id");
          }
        }""";
    String labels = "class Labels { int label = " + label + "; }";
    return JobJars.of(
        folder,
        name,
        Map.of(
            "Mine.java",
            job,
            "Labels.java",
            labels,
            "stop-words.txt",
            stopWord,
            "META-INF/services/Rule",
            rule),
        List.of());
  }

  private static Path library(String version) throws IOException {
    String source = "package org.other; class Lib { int version = " + version + "; }";
    return JobJars.of(folder, "lib" + version + ".jar", Map.of("Lib.java", source), List.of());
  }

  /**
   * Pauses a server's build before each of its calls to the storage, for another process to act.
   */
  private void atEachStepOfABuild(Consumer<WordStore> act, Consumer<WordStore> check) {
    startWithADeployment();
    for (int step = 0; ; step++) {
      Disk fork = disk.fork(step);
      FaultyStorage storage = fork.connect();
      AtomicBoolean acted = new AtomicBoolean();
      try (WordStore server = new WordStore(Store.open(storage));
          WordStore other = open(fork)) {
        // Both share one cache of jobs, so the pause must not fall in the loading of one.
        assertThat(other.deployments.toBuild()).isPresent();
        storage
            .faults()
            .pauseAt(
                step,
                () -> {
                  act.accept(other);
                  acted.set(true);
                });
        server.build();
        if (storage.faults().struck() == 0) {
          return;
        } else if (acted.get()) {
          check.accept(other);
          other.checkKeptVersions();
        }
      }
    }
  }

  private void startWithADeployment() {
    try (WordStore one = create()) {
      one.submit("notes", "fox");
      one.publish(Mode.AUTO);
      one.deploy(second);
    }
  }

  private WordStore create() {
    WordStore one = new WordStore(Store.create(disk.connect(), 1));
    one.deploy(first);
    return one;
  }

  private static WordStore open(Disk disk) {
    return new WordStore(Store.open(disk.connect()));
  }
}
