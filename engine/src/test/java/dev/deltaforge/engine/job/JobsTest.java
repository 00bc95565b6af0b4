package dev.deltaforge.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.ingest.Ingest;
import dev.deltaforge.engine.ingest.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobsTest {
  private static final String SOURCE =
      """
      import dev.deltaforge.api.*;
      import dev.deltaforge.api.input.Input;
      import dev.deltaforge.api.reduce.*;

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
  void storeKeepsTheJobWhenItsJarIsGone() throws IOException {
    JobCode deployed = Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    Files.delete(jar);

    assertThat(Jobs.current(store)).isEqualTo(deployed);
    assertThat(Jobs.load(store.storage(), "Mine", deployed.jars())).isEqualTo(deployed);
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
  void overwrittenJarIsDeployed() throws IOException {
    JobCode before = Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    build(jar, "String id", "second");

    JobCode after = Jobs.current(store);

    assertThat(table(after)).isEqualTo("second");
    assertThat(Identity.difference(before.identity(), after.identity()))
        .isEqualTo("mine.jar changed");
  }

  @Test
  void machinesWithDifferentBuiltInJobsSettleOnTheNewer() throws IOException {
    Path old = build(folder.resolve("old/lib/jobs/mine.jar"), "String id", "old");
    Files.setLastModifiedTime(old, FileTime.fromMillis(0));
    build(folder.resolve("new/lib/jobs/mine.jar"), "String id", "new");
    beOn("old");
    Jobs.deploy(store, "mine", List.of());

    for (String machine : List.of("new", "old", "new", "old")) {
      beOn(machine);
      assertThat(table(Jobs.current(store))).isEqualTo("new");
    }
    assertThat(table(Jobs.deploy(store, "mine", List.of()))).isEqualTo("old");
  }

  @Test
  void oldJarThatIsPutBackIsDeployedAgain() throws IOException {
    Path saved = Files.copy(build(jar, "String id", "first"), folder.resolve("saved"));
    Jobs.deploy(store, "Mine", List.of(jar));
    build(jar, "String id", "second");
    Jobs.current(store);
    long deployedAt = Deployment.of(store).orElseThrow().deployedAtMillis();
    Files.copy(saved, jar, StandardCopyOption.REPLACE_EXISTING);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(deployedAt + 1));
    while (System.currentTimeMillis() <= deployedAt) {
      Thread.onSpinWait();
    }

    assertThat(table(Jobs.current(store))).isEqualTo("first");
  }

  @Test
  void jobThatCannotReadTheKeptInputIsRefused() throws IOException {
    Jobs.deploy(store, "Mine", List.of(build(jar, "long id", "before_any_batch")));
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    try (Ingest ingest = new Ingest(store, 1)) {
      ingest.submit(
          Submission.fresh(), List.of(Files.writeString(folder.resolve("a"), "{\"id\":\"a\"}")));
    }
    build(jar, "String id, long size", "second");

    assertThatThrownBy(() -> Jobs.deploy(store, "Mine", List.of(jar)))
        .hasMessageContainingAll("{id: string, size: long}", "keeps {id: string} keyed by [id]");
    assertThat(table(Jobs.current(store))).isEqualTo("first");
  }

  @Test
  void halfWrittenJarLeavesTheOldJobInUse() throws IOException {
    Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    Files.writeString(jar, "PK");

    assertThat(table(Jobs.current(store))).isEqualTo("first");
  }

  @Test
  void damagedCopyIsCaughtAndMendedByDeployingAgain() throws IOException {
    JobCode job = Jobs.deploy(store, "Mine", List.of(build(jar, "String id", "first")));
    StoredJar copy = StoredJar.at(job.jars().get(0));
    Files.write(folder.resolve("store").resolve(copy.path()), new byte[copy.size()]);
    assertThatThrownBy(() -> copy.read(store.storage())).isInstanceOf(DamagedFileException.class);

    JobCode mended = Jobs.deploy(store, "Mine", List.of(jar));

    assertThat(StoredJar.at(mended.jars().get(0)).read(store.storage()))
        .isEqualTo(Files.readAllBytes(jar));
    assertThat(mended.identity()).isEqualTo(job.identity());
  }

  @Test
  void mistakesAreNamed() throws IOException {
    List<Path> jars = List.of(build(jar, "String id", "no spaces"));

    assertThatThrownBy(() -> Jobs.current(store)).hasMessageContaining("has no job");
    assertThatThrownBy(() -> Jobs.check("mnie", jars)).hasMessageContaining("Did you mean 'mine'?");
    assertThatThrownBy(() -> Jobs.check("mine", jars)).hasMessageContaining("'no spaces'");
    assertThatThrownBy(() -> Jobs.check("mine", List.of(folder.resolve("absent.jar"))))
        .hasMessageContaining("There is no jar at");
  }

  @Test
  void differenceSaysWhatChanged() {
    assertThat(
            Identity.difference(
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
    Path classes = Files.createTempDirectory(folder, "classes");
    Path source = Files.writeString(classes.resolve("Mine.java"), SOURCE.formatted(fields, table));
    Path names = Files.createDirectories(classes.resolve("META-INF/deltaforge"));
    Files.writeString(names.resolve("jobs.properties"), "mine=Mine");
    Files.createDirectories(target.getParent());
    String api = Job.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    run("javac", "-proc:none", "-cp", api, source.toString());
    run("jar", "-cf", target.toString(), "-C", classes.toString(), ".");
    return target;
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
