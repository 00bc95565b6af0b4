package dev.deltaforge.standalone;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaunchesTest {
  @TempDir Path folder;
  private Duration now = Duration.ZERO;

  @Test
  void allCoresAreFilledAtOnceButExecutorsThatKeepFailingWait() {
    Launches launches = new Launches(folder, 4, () -> now.toNanos());
    for (int i = 0; i < 8; i++) {
      assertThat(launches.admit()).isZero();
    }

    for (int i = 0; i < 100; i++) {
      now = now.plus(launches.admit());
    }

    assertThat(now).isGreaterThan(Duration.ofMinutes(3));
    now = now.plusMinutes(1);
    assertThat(launches.admit()).isZero();
  }

  @Test
  void aDiskThatFailsWhileNoExecutorStartsIsNoticed() throws IOException {
    Path executors = folder.resolve("executors");
    Launches launches = new Launches(executors, 4, () -> 0);
    var unused = launches.admit();

    Files.delete(executors);
    Files.createFile(executors);
    assertThat(launches.arePossible()).isFalse();

    Files.delete(executors);
    assertThat(launches.arePossible()).isTrue();
  }

  @Test
  void aWorkerIsUnfitFromALaunchWithoutAFolderUntilItsDiskWorks() throws IOException {
    Path blocked = folder.resolve("executors");
    Launches launches = new Launches(blocked, 4, () -> 0);
    assertThat(launches.arePossible()).isTrue();

    Files.deleteIfExists(blocked);
    Files.createFile(blocked);
    var unused = launches.admit();
    assertThat(launches.arePossible()).isFalse();

    Files.delete(blocked);
    assertThat(launches.arePossible()).isTrue();
  }
}
