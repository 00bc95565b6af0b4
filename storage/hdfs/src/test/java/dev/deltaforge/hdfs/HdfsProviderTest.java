package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HdfsProviderTest {
  @Test
  void twoDotsAfterALinkNameNoOtherCluster(@TempDir Path folder) throws IOException {
    describe(folder.resolve("conf"), "hdfs://test");
    describe(folder.resolve("prod/conf"), "hdfs://prod");
    Path link =
        Files.createSymbolicLink(
            folder.resolve("bin"), Files.createDirectory(folder.resolve("prod/bin")));

    assertThat(HdfsProvider.settingsIn(link + "/../conf").get("fs.defaultFS"))
        .isEqualTo("hdfs://prod");
  }

  private static void describe(Path folder, String cluster) throws IOException {
    Files.writeString(
        Files.createDirectories(folder).resolve("core-site.xml"),
        "<configuration><property name='fs.defaultFS' value='%s'/></configuration>"
            .formatted(cluster));
  }
}
