package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateDeploymentsTest {
  @TempDir static Path folder;
  private static Path first;
  private static Path second;

  private WordStore old;
  private WordStore restored;
  private Instant began;

  @BeforeAll
  static void buildJars() throws IOException {
    first = WordStore.jar(folder, "first");
    second = WordStore.jar(folder, "second");
  }

  @BeforeEach
  void publishAVersion() {
    old = new WordStore(Store.create(new Disk(0).connect(), 1));
    old.deploy(first);
    old.tick();
  }

  @AfterEach
  void close() {
    old.close();
    restored.close();
  }

  @Test
  void aLateDeploymentIsMissedUntilItIsRepeated() {
    restore();
    assertThat(missed()).isEmpty();

    old.deploy(second);
    assertThat(missed()).get().asString().contains("deployment 2");
    old.build();
    assertThat(missed()).isPresent();
    restored.deploy(first);
    assertThat(missed()).isPresent();

    restored.deploy(second);
    assertThat(missed()).isEmpty();
    restored.deployments.cancel();
    assertThat(missed()).isEmpty();
  }

  @Test
  void anotherJobMayFollowTheRepeat() {
    restore();
    old.deploy(second);
    restored.deploy(second);
    restored.build();
    restored.deploy(first);

    assertThat(missed()).isEmpty();
  }

  @Test
  void butRepeatsMustBeInTheirOrder() {
    restore();
    old.deploy(second);
    old.deploy(first);
    restored.deploy(first);
    restored.deploy(second);
    assertThat(missed()).isPresent();

    restored.deploy(first);
    assertThat(missed()).isEmpty();
    restored.deploy(second);
    assertThat(missed()).isEmpty();
  }

  @Test
  void soIsOneOfTheSameJars() {
    restore();
    old.deploy(first);
    assertThat(missed()).isPresent();

    restored.deploy(first);
    assertThat(missed()).isEmpty();
  }

  @Test
  void soIsALateCancellation() {
    old.deploy(second);
    restore();
    old.deployments.cancel();
    assertThat(missed()).get().asString().contains("cancellation of deployment 2");

    restored.deployments.cancel();
    assertThat(missed()).isEmpty();
  }

  @Test
  void anEarlierDeploymentIsNotAndNorIsOneThatCameToNothing() {
    restore();
    old.deploy(second);
    old.build();
    began = between();
    assertThat(missed()).isEmpty();

    old.deploy(first);
    old.deployments.cancel();
    assertThat(missed()).isEmpty();
  }

  private void restore() {
    Disk disk = new Disk(0);
    old.store.copyTo(disk.connect());
    restored = new WordStore(Store.open(disk.connect()));
    began = between();
  }

  /** Returns a time after all earlier deployments, and before all later ones. */
  private static Instant between() {
    Instant now = Instant.now();
    while (System.currentTimeMillis() <= now.toEpochMilli()) {
      Thread.onSpinWait();
    }
    return now;
  }

  private Optional<String> missed() {
    return LateDeployments.missedBy(restored.store, old.store, began);
  }
}
