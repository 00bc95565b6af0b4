package dev.deltaforge.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.protocol.ReadLeases;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VisibleWritersTest {
  @Test
  void processesAreSearchedOnlyForAFileThatMayHaveAWriter(@TempDir Path folder) throws IOException {
    Path file = Files.createFile(folder.resolve("a.jsonl"));
    assumeTrue(new ReadLeases().writerOf(file) == ReadLeases.Writer.NONE, "It needs leases.");
    AtomicInteger searches = new AtomicInteger();
    @SuppressWarnings("serial")
    File proc =
        new File("/proc") {
          @Override
          public File[] listFiles() {
            searches.incrementAndGet();
            return super.listFiles();
          }
        };

    VisibleWriters.refuseAmong(List.of(file), proc);
    assertThat(searches).hasValue(0);

    try (OutputStream out = Files.newOutputStream(file)) {
      out.write('{');
      assertThatThrownBy(() -> VisibleWriters.refuseAmong(List.of(file), proc))
          .hasMessageContaining("still open for writing");
    }
  }

  @Test
  void aWriterInAnotherContainerIsKnownByTheLease(@TempDir Path folder) throws IOException {
    Path file = Files.createFile(folder.resolve("a.jsonl"));
    assumeTrue(new ReadLeases().writerOf(file) == ReadLeases.Writer.NONE, "It needs leases.");
    File noProcesses = Files.createDirectory(folder.resolve("proc")).toFile();

    try (OutputStream out = Files.newOutputStream(file)) {
      out.write('{');
      assertThatThrownBy(() -> VisibleWriters.refuseAmong(List.of(file), noProcesses))
          .hasMessageContaining("still open for writing");
    }
  }
}
