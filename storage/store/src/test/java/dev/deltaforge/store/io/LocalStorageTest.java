package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LocalStorageTest extends FolderStorageContract {
  @TempDir Path folder;

  @Override
  protected Storage connect() {
    return Storage.at(folder.resolve("new/store").toString());
  }

  /** A producer could overwrite the file under its second name. */
  @Test
  void aFileThatIsTakenOnItsWayBackKeepsOneName() throws IOException {
    try (LocalStorage local = new LocalStorage(folder)) {
      for (int round = 0; round < 50; round++) {
        String back = "back" + round;
        Files.createFile(folder.resolve("file"));
        var givenBack = CompletableFuture.supplyAsync(() -> local.moveIfFree("file", back));
        while (!givenBack.isDone() && !Files.exists(folder.resolve(back))) {
          Thread.onSpinWait();
        }
        boolean isTaken = local.move("file", "taken" + round);

        assertThat(givenBack.join()).isNotEqualTo(isTaken);
        assertThat(Files.exists(folder.resolve(back))).isNotEqualTo(isTaken);
      }
    }
  }

  /** The folder net of a process that has ended, and not been waited for, opens and then fails. */
  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(60)
  void aFolderThatOpensButCannotBeReadIsUnavailable() throws IOException {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec cat").start();
    try (BufferedReader said = parent.inputReader();
        Storage processes = Storage.at("/proc")) {
      String child = said.readLine();
      // Once cat answers, no shell is left to wait for the child.
      parent.outputWriter().append('\n').flush();
      assertThat(said.readLine()).isEmpty();
      ProcessHandle.of(Long.parseLong(child)).orElseThrow().destroyForcibly();

      assertThatThrownBy(
              () -> {
                while (!Thread.currentThread().isInterrupted()) {
                  processes.list(child + "/net");
                }
              })
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    } finally {
      parent.destroyForcibly();
    }
  }

  /** Like squashfs, the kernel's folder of settings cannot be written and has no fsync. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderOfAReadOnlyImageNeedsNoSync() {
    try (Storage image = Storage.at("/proc/sys")) {
      assertThatCode(() -> image.sync("kernel")).doesNotThrowAnyException();
    }
  }
}
