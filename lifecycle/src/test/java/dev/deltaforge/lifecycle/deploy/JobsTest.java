package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.Region;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

class JobsTest {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        public record Row(%s) {}

        public void define(Pipeline job) {
          job.output("%s", job.input(Input.of("rows", Row.class, "id")), "id");
        }
      }""";

  @TempDir Path folder;
  private Path jar;
  private Store store;

  @BeforeEach
  void open() {
    jar = folder.resolve("mine.jar");
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
  }

  @AfterEach
  void close() {
    store.close();
    System.clearProperty("deltaforge.home");
  }

  @Test
  void aDeploymentWhoseAnswerIsLostCountsOnceThoughTheLogHasDroppedIt() throws IOException {
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    Path slowJar = build(folder.resolve("slow.jar"), "String id", "second");
    Path laterJar = build(folder.resolve("later.jar"), "String id", "third");
    var files = new LocalStorage(folder.resolve("store"));
    InvocationHandler losesAnswer =
        (proxy, method, arguments) -> {
          if (method.getName().equals("folders")) {
            return Optional.of(proxy);
          }
          Object result = ReflectionSupport.invokeMethod(method, files, arguments);
          if (method.getName().equals("putIfAbsent")
              && Jobs.deployed(store).rollout().number() == 2) {
            Jobs.deploy(store, "Mine", List.of(laterJar));
            for (int entry = 0; entry < 100; entry++) {
              byte[] note = {(byte) entry};
              store.updateHolds(before -> note);
            }
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The answer is lost.");
          }
          return result;
        };
    Class<?>[] kind = {FolderStorage.class};
    var storage =
        (FolderStorage) Proxy.newProxyInstance(getClass().getClassLoader(), kind, losesAnswer);

    try (Store slow = Store.open(storage)) {
      Deployer.following(slow, "Mine", JobSpec.of(List.of(slowJar), Map.of())).deployTo(slow);
    }

    assertThat(Jobs.deployed(store).rollout().number()).isEqualTo(3);
  }

  @Test
  void storeKeepsTheJobWhenItsJarIsGone() throws IOException {
    JobCode deployed = Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    Files.delete(jar);

    assertThat(Jobs.current(store)).isEqualTo(deployed);
    assertThat(
            JobLoader.define(
                    store.storage(),
                    "Mine",
                    new Bundle(
                        deployed.jars(),
                        Map.of(),
                        Map.of(),
                        Declarations.NONE,
                        Region.ofThisProcess()),
                    JobBinding.NONE)
                .identity())
        .isEqualTo(deployed.identity());
  }

  @Test
  void jobSeesItsOwnResourcesAndNothingOfOursButTheApi() throws Exception {
    JobCode job = Jobs.deploy(store, "mine", List.of(build(jar, "String id", "first")));
    ClassLoader loader = job.graph().inputs().get(0).type().getClassLoader();

    assertThat(loader.getResourceAsStream("META-INF/deltaforge/jobs.properties"))
        .hasContent("mine=Mine");
    assertThat(loader.loadClass(Job.class.getName())).isSameAs(Job.class);
    assertThat(loader.loadClass("java.sql.Date")).isNotNull();
    for (String ours : List.of(Store.class.getName(), "org.slf4j.Logger")) {
      assertThatThrownBy(() -> loader.loadClass(ours)).isInstanceOf(ClassNotFoundException.class);
    }
  }

  @Test
  void aRebuiltJarCountsOnlyOnceItIsDeployedEvenWithTheSameSizeAndTime() throws IOException {
    JobCode before = Jobs.deploy(store, "Mine", List.of(buildReproducibly(jar, "old")));
    long size = Files.size(jar);
    assertThat(buildReproducibly(jar, "new")).hasSize(size);

    Jobs.followUpgrade(store);
    assertThat(table(Jobs.current(store))).isEqualTo("old");

    JobCode after = Jobs.deploy(store, "Mine", List.of(jar));
    assertThat(table(Jobs.current(store))).isEqualTo("new");
    assertThat(JobIdentity.difference(before.identity(), after.identity()))
        .isEqualTo("mine.jar changed");
  }

  @Test
  void machinesWithDifferentBuiltInJobsSettleOnTheNewer() throws IOException {
    buildReproducibly(folder.resolve("old/lib/jobs/mine.jar"), "old");
    buildReproducibly(folder.resolve("new/lib/jobs/mine.jar"), "new");
    beOn("old");
    Jobs.deploy(store, "mine", List.of());
    beOn("new");
    assertThat(table(Jobs.current(store))).as("before any run").isEqualTo("old");

    for (String machine : List.of("new", "old", "new", "old")) {
      beOn(machine);
      Jobs.followUpgrade(store);
      assertThat(table(Jobs.current(store))).isEqualTo("new");
    }
    assertThat(table(Jobs.deploy(store, "mine", List.of()))).isEqualTo("old");
  }

  @Test
  void anOlderReleaseThatTheStoreNeverSawIsNoUpgrade() throws IOException {
    build(folder.resolve("old/lib/jobs/deltaforge-examples-0.9.0.jar"), "String id", "old");
    build(folder.resolve("new/lib/jobs/deltaforge-examples-0.10.0.jar"), "String id", "new");
    beOn("new");
    Jobs.deploy(store, "mine", List.of());

    beOn("old");
    Jobs.followUpgrade(store);

    assertThat(table(Jobs.current(store))).isEqualTo("new");
  }

  @Test
  void anUpgradeFollowsTheLiveJobAndNotOneThatWasCancelled() throws IOException {
    build(folder.resolve("old/lib/jobs/mine.jar"), "String id", "old");
    build(folder.resolve("new/lib/jobs/mine.jar"), "String id", "new");
    build(folder.resolve("newer/lib/jobs/mine.jar"), "String id", "newer");
    List<Path> own = List.of(build(jar, "String id", "own"));
    try (WordStore process = new WordStore(Store.open(new LocalStorage(folder.resolve("store"))))) {
      beOn("old");
      Jobs.deploy(store, "Mine", own);
      process.put(Jobs.current(store).input(Optional.empty()).name(), "a", "");
      process.run();
      Jobs.deploy(store, "mine", List.of());
      process.deployments.cancel(Long.MAX_VALUE);

      beOn("new");
      Jobs.followUpgrade(store);
      assertThat(table(Jobs.current(store))).isEqualTo("own");

      Jobs.deploy(store, "mine", List.of());
      process.run();
      Jobs.deploy(store, "Mine", own);
      process.deployments.cancel(Long.MAX_VALUE);

      beOn("newer");
      Jobs.followUpgrade(store);
      assertThat(table(Jobs.current(store))).isEqualTo("newer");
    }
  }

  @Test
  void anUpgradeThatCameOnlyWithACancelledJobIsMadeAgain() throws IOException {
    build(folder.resolve("old/lib/jobs/deltaforge-examples-0.9.0.jar"), "String id", "old");
    build(folder.resolve("new/lib/jobs/deltaforge-examples-0.9.1.jar"), "String id", "new");
    try (WordStore process = new WordStore(Store.open(new LocalStorage(folder.resolve("store"))))) {
      beOn("old");
      Jobs.deploy(store, "mine", List.of());
      process.put(Jobs.current(store).input(Optional.empty()).name(), "a", "");
      process.run();
      beOn("new");
      Jobs.deploy(store, "Mine", List.of());
      process.deployments.cancel(Long.MAX_VALUE);

      Jobs.followUpgrade(store);
      assertThat(table(Jobs.current(store))).isEqualTo("new");

      process.deployments.cancel(Long.MAX_VALUE);
      Jobs.followUpgrade(store);
      assertThat(table(Jobs.current(store))).as("a cancelled upgrade stays so").isEqualTo("old");
    }
  }

  @Test
  void anUpgradeYieldsToADeploymentThatOvertookIt() throws IOException {
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    Deployment seen = Deployment.of(store).orElseThrow();
    CandidateJob upgrade = new CandidateJob(seen.origin());
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "second")));

    assertThat(new DeploymentWriter(store, upgrade).replace(seen)).isFalse();
    assertThat(table(Jobs.current(store))).isEqualTo("second");
  }

  @Test
  void aDeploymentOfTheFirstReleaseIsRead() throws IOException {
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    String json = new String(store.deployment().orElseThrow(), UTF_8);
    store.deploy(("{\"stamps\":[\"mine.jar 1 2\"]," + json.substring(1)).getBytes(UTF_8));

    assertThat(table(Jobs.current(store))).isEqualTo("first");
  }

  @Test
  void jobThatCannotReadTheKeptInputIsRefused() throws IOException {
    Jobs.deploy(store, "Mine", List.of(build(jar, "long id", "before_any_batch")));
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.submit(
          Submission.fresh(), List.of(Files.writeString(folder.resolve("a"), "{\"id\":\"a\"}")));
    }
    build(jar, "String id, long size", "second");

    assertThatThrownBy(() -> Jobs.deploy(store, "Mine", List.of(jar)))
        .hasMessageContainingAll("the field 'size' is required", "export --input rows");
    assertThat(table(Jobs.current(store))).isEqualTo("first");
  }

  @Test
  void halfWrittenUpgradeLeavesTheOldJobInUse() throws IOException {
    Path builtIn = build(folder.resolve("home/lib/jobs/mine.jar"), "String id", "first");
    beOn("home");
    Jobs.deploy(store, "mine", List.of());
    Files.writeString(builtIn, "PK");

    Jobs.followUpgrade(store);

    assertThat(table(Jobs.current(store))).isEqualTo("first");
  }

  @Test
  void damagedCopyIsCaughtAndMendedByDeployingAgain() throws IOException {
    JobCode job = Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    BundleFile copy = BundleFile.at(job.jars().get(0));
    Files.write(folder.resolve("store").resolve(copy.path()), new byte[(int) copy.size()]);
    assertThatThrownBy(() -> copy.check(store.storage())).isInstanceOf(DamagedFileException.class);

    JobCode fixed = Jobs.deploy(store, "Mine", List.of(jar));

    assertThat(BundleFile.at(fixed.jars().get(0)).read(store.storage(), InputStream::readAllBytes))
        .isEqualTo(Files.readAllBytes(jar));
    assertThat(fixed.identity()).isEqualTo(job.identity());
  }

  @Test
  void verifyReportsADamagedJarOfAJobThatWaitsToBeBuilt() throws IOException {
    Path root = folder.resolve("words");
    try (WordStore words = new WordStore(Store.create(new LocalStorage(root), 1))) {
      words.deploy(WordStore.jar(folder, "live"));
      words.tick();
      JobCode next = Jobs.deploy(words.store, "Mine", List.of(WordStore.jar(folder, "next")));
      assertThat(words.damage()).isEmpty();
      BundleFile copy = BundleFile.at(next.jars().get(0));

      Files.write(root.resolve(copy.path()), new byte[(int) copy.size()]);

      assertThat(words.damage()).singleElement().asString().contains(copy.path());
    }
  }

  @Test
  void mistakesAreNamed() throws IOException {
    List<Path> jars = List.of(build(jar, "String id", "no spaces"));

    assertThatThrownBy(() -> Jobs.current(store)).hasMessageContaining("has no job");
    assertThatThrownBy(() -> new Deployer("mnie", JobSpec.of(jars, Map.of())))
        .hasMessageContaining("Did you mean 'mine'?");
    assertThatThrownBy(() -> new Deployer("mine", JobSpec.of(jars, Map.of())))
        .hasMessageContaining("'no spaces'");
    assertThatThrownBy(
            () -> new Deployer("mine", JobSpec.of(List.of(folder.resolve("absent.jar")), Map.of())))
        .hasMessageContaining("There is no jar at");
  }

  @Test
  void differenceSaysWhatChanged() {
    assertThat(
            JobIdentity.difference(
                "A java17 state1 a.jar=1 b.jar=2", "B java21 state1 a.jar=1 c.jar=2"))
        .isEqualTo(
            "A became B, and java17 became java21, and c.jar was added, and b.jar was removed");
  }

  private void beOn(String machine) {
    System.setProperty("deltaforge.home", folder.resolve(machine).toString());
  }

  private static String table(JobCode job) {
    return job.graph().tables().get(0).name();
  }

  private Path build(Path target, String fields, String table) throws IOException {
    return JobJars.build(folder, target, SOURCE.formatted(fields, table));
  }

  /** Gives the jar a fixed time, as reproducible images do. */
  private Path buildReproducibly(Path target, String table) throws IOException {
    return Files.setLastModifiedTime(build(target, "String id", table), FileTime.fromMillis(1));
  }
}
