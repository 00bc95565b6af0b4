package dev.deltaforge.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatePinTest {
  private static final int EXITED_WHILE_PINNED = 42;

  @Test
  void aProcessThatIsEndedDuringItsReadLeavesNoPin(@TempDir Path folder) throws Exception {
    Store.create(new LocalStorage(folder), 1).close();

    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();

    assertThat(reader.waitFor()).isEqualTo(EXITED_WHILE_PINNED);
    assertThat(StoreLogs.open(new LocalStorage(folder)).retentionState().get().pins()).isEmpty();
  }

  /** Exits in the middle of a read, as a signal makes a process do. */
  static final class Reader {
    private Reader() {}

    public static void main(String[] folder) {
      Store store = Store.open(new LocalStorage(Path.of(folder[0])));
      var retention = StoreLogs.open(store.storage()).retentionState();
      LatePin.during(
          store,
          0,
          () -> {
            try (Upload upload = store.upload()) {
              upload.accept(new Batch("id", "in", "", false, Instant.EPOCH, List.of()));
            }
            for (int look = 0; look < 3000 && retention.get().pins().isEmpty(); look++) {
              LockSupport.parkNanos(20_000_000);
            }
            System.exit(retention.get().pins().isEmpty() ? 1 : EXITED_WHILE_PINNED);
            return null;
          });
    }
  }
}
