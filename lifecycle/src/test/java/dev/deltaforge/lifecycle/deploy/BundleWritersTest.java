package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Declarations;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BundleWritersTest {
  @TempDir Path folder;

  @Test
  @EnabledOnOs(OS.LINUX)
  void aJarOrAFoldersFileThatHasAWriterIsNotDeployed() throws IOException {
    Path file = folder.resolve("half");
    try (Writer out = Files.newBufferedWriter(file)) {
      out.append("a\n").flush();
      for (JobSpec spec : List.of(withFolder(), JobSpec.of(List.of(file), Map.of()))) {
        assertThatThrownBy(() -> new Deployer("Job", spec))
            .hasMessageContainingAll("half is still being written", "Nothing was deployed");
      }
    }
  }

  @Test
  void norIsAFileThatChangesWhileItIsRead() throws IOException {
    Path file = Files.createFile(folder.resolve("list"));
    assertThatThrownBy(
            () -> BundleWriters.readClosed(withFolder(), () -> file.toFile().setLastModified(0)))
        .hasMessageContaining("list is still being written");
  }

  private JobSpec withFolder() {
    return new JobSpec(
        List.of(),
        Map.of(),
        Map.of("lists", folder),
        Declarations.NONE,
        Optional.empty(),
        Optional.empty());
  }
}
