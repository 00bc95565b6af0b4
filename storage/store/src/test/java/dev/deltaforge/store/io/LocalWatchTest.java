package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A listener polls only if its watch is not live. The time limit turns a hang into a failure. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class LocalWatchTest {
  @Test
  void fileSystemThatIsNotKnownToTellIsNotTrusted() {
    try (Watch watch = LocalWatch.start(Path.of("/proc/sys"), () -> {})) {
      assertThat(watch.isLive()).isFalse();
    }
  }

  @Test
  void listenerHearsThatItsWatchHasEnded(@TempDir Path root) throws Exception {
    Path folder = Files.createDirectory(root.resolve("log"));
    Semaphore calls = new Semaphore(0);
    try (Watch watch = LocalWatch.start(folder, calls::release)) {
      calls.acquire();
      assertThat(watch.isLive()).isTrue();

      Files.delete(folder);

      do {
        calls.acquire();
      } while (watch.isLive());
    }
  }
}
