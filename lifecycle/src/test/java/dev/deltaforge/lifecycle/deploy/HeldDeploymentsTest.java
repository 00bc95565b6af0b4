package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Approvals add up and end with a rollback, and a held deployment goes on once it may. */
class HeldDeploymentsTest {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Note(String id, String text) {}
        public void define(Pipeline job) {
          String dropped = job.parameters().string("dropped");
          String flagged = job.parameters().string("flagged");
          Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
          job.output("words", notes.filter(it -> !it.text().equals(dropped)), "id");
          job.output("flagged", notes.filter(it -> it.text().equals(flagged)), "id");
          job.expect("words").shrinksAtMost(0.1);
          job.expect("flagged").isEmpty();
        }
      }""";

  @TempDir static Path jars;
  private static Path jar;
  private WordStore one;

  @BeforeAll
  static void buildJar() throws IOException {
    jar = JobJars.build(jars, jars.resolve("mine.jar"), SOURCE);
  }

  @BeforeEach
  void start(@TempDir Path folder) {
    one = new WordStore(Store.create(new LocalStorage(folder), 2));
    deploy("none", "wasp");
    List.of("fox", "fox", "owl").forEach(word -> one.submit("notes", word));
    one.run();
  }

  @AfterEach
  void close() {
    one.close();
  }

  @Test
  void aHeldDeploymentSaysSoUntilItIsApproved() {
    deploy("fox", "wasp");
    String hold = held();
    assertThat(one.states()).startsWith("held");

    one.deployments.approve(hold);
    assertThat(one.states()).startsWith("building");
  }

  @Test
  void approvalsOfDifferentTablesAddUp() {
    deploy("fox", "bee");
    one.deployments.approve(held());
    one.submit("notes", "bee");
    one.deployments.approve(held());

    one.run();
    assertThat(one.states()).startsWith("live");
  }

  @Test
  void approvedRowsHoldNothingButANewOneDoes() {
    deploy("none", "fox");
    String shown = held();
    one.tick("owl");
    assertThat(held()).isNotEqualTo(shown);
    one.put("notes", "1", "corrected");
    one.put("notes", "new", "fox");
    one.deployments.approve(shown);

    assertThatThrownBy(one::run).hasMessageContaining("\"new\"").hasMessageNotContaining("\"2\"");
    one.put("notes", "new", "corrected");
    one.run();
    assertThat(one.states()).startsWith("live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackEndsAnApprovalAndALateCopyDoesNotRenewIt(boolean isArchived) {
    deploy("fox", "wasp");
    String hold = held();
    one.deployments.approve(hold);
    one.store.rollBack("undo", 1, true);
    if (isArchived) {
      one.publish(Mode.AUTO);
      for (int i = 0; i < 150; i++) {
        one.store.fenceUploads(i + 1);
      }
      one.tickAndClean();
    }

    assertThat(held()).isNotEqualTo(hold);
    assertThatThrownBy(() -> one.deployments.approve(hold)).hasMessageContaining("no open hold");
  }

  @Test
  void aHoldThatAnArchivedRollbackHasClosedCannotBeApproved() {
    deploy("fox", "wasp");
    String hold = held();
    one.store.rollBack("undo", 1, true);
    one.publish(Mode.AUTO);
    for (int i = 0; i < 150; i++) {
      one.store.fenceUploads(i + 1);
    }
    one.tickAndClean();
    // With the next epoch, this process forgets the archived entries.
    for (int i = 150; i < 190; i++) {
      one.store.fenceUploads(i + 1);
    }
    assertThat(one.store.history().knownAfter(3)).isEmpty();

    assertThatThrownBy(() -> one.deployments.approve(hold)).hasMessageContaining("no open hold");
    assertThat(one.deployments.approve(held()).approved()).isTrue();
  }

  @Test
  void aPublishedApprovalMayBeRepeatedAfterALaterHold() {
    one.submit("notes", "wasp");
    String hold = held();
    one.deployments.approve(hold);
    one.run();
    one.submit("notes", "wasp");
    assertThat(held()).isNotEqualTo(hold);

    assertThat(one.deployments.approve(hold).approved()).isTrue();
  }

  @Test
  void aCancelledDeploymentsHoldsLeaveRoomForThoseOfRuns() {
    deploy("fox", "wasp");
    for (int i = 0; i < 64; i++) {
      one.submit("notes", "fox");
      assertThatThrownBy(one::run).hasMessageContaining("holds deployment");
    }
    assertThat(one.deployments.cancel(Long.MAX_VALUE)).isTrue();
    one.submit("notes", "wasp");
    String shown = held();
    one.submit("notes", "owl");
    assertThat(held()).isNotEqualTo(shown);

    assertThat(one.deployments.approve(shown).approved()).isTrue();
  }

  @Test
  void aHeldBuildThatHasEndedStartsAgainOnlyAfterNewInput() {
    deploy("none", "owl");
    assertThatThrownBy(one::run).hasMessageContaining("holds deployment");
    assertThat(one.build()).isEmpty();

    one.put("notes", "3", "corrected");
    one.publish(Mode.AUTO);
    assertThat(one.build()).isPresent();
  }

  @Test
  void aJobThatIsDeployedTwiceStillShowsItsHold() throws InterruptedException {
    deploy("fox", "wasp");
    DeploymentRunner server = one.deploymentRunner();
    var build = CompletableFuture.supplyAsync(() -> server.buildInBackground(Progress.IGNORED));
    try {
      await(() -> !holds().isEmpty());
      deploy("fox", "wasp");
      await(() -> !holds().isEmpty());
      one.deployments.approve(holds().get(0).id());

      assertThat(build.join()).isPresent();
    } finally {
      server.stop();
    }
  }

  @Test
  void aHeldBuildSaysThatItHasPaused() throws InterruptedException {
    deploy("fox", "wasp");
    DeploymentRunner server = one.deploymentRunner();
    var isPaused = new AtomicBoolean();
    Progress progress =
        new Progress() {
          @Override
          public void update(RunStatus status) {
            isPaused.set(false);
          }

          @Override
          public void paused() {
            isPaused.set(true);
          }
        };
    var build = CompletableFuture.supplyAsync(() -> server.buildInBackground(progress));
    try {
      await(() -> isPaused.get() && !holds().isEmpty());
      // Progress is sampled each second.
      Thread.sleep(1500);
      assertThat(isPaused).isTrue();
      one.deployments.approve(holds().get(0).id());

      assertThat(build.join()).isPresent();
    } finally {
      server.stop();
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    for (int look = 0; look < 600 && !condition.getAsBoolean(); look++) {
      Thread.sleep(100);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private void deploy(String dropped, String flagged) {
    Jobs.deploy(one.store, "Mine", List.of(jar), Map.of("dropped", dropped, "flagged", flagged));
  }

  /** Makes a run that must be held, and returns the hold's id. */
  private String held() {
    assertThatThrownBy(one::run).hasMessageContaining("A check holds");
    return holds().get(0).id();
  }

  private List<Hold> holds() {
    return one.deployments.holds(one.store.head());
  }
}
