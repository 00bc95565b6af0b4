package dev.deltaforge.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DaemonLogTest {
  @Test
  void aLogIsCutWhileItsDaemonHasItOpen(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("worker-1.log");
    try (var daemon = new FileOutputStream(log.toFile(), true)) {
      daemon.write(new byte[DaemonLog.MOST_BYTES]);
      DaemonLog.cutIfLong(log);
      daemon.write('a');
      DaemonLog.cutIfLong(log);
      daemon.write('b');
    }

    assertThat(log).hasContent("b");
    assertThat(folder.resolve("worker-1.log.old")).hasSize(DaemonLog.MOST_BYTES + 1);
  }
}
