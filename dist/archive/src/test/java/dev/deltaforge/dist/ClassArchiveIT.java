package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.launcher.process.ClassArchive;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM silently ignores a class archive that does not fit, and only starts more slowly. */
class ClassArchiveIT {
  /** Makes the distribution look like a source tree that has just been built. */
  private static final String SCRIPT =
      """
      set -e
      cd "$1"
      mkdir -p tree/dist/target
      cp deltaforge/deltaforge tree
      mv deltaforge tree/dist/target
      touch -t 200001010000 tree/pom.xml
      touch -t 200101010000 tree/dist/target/core.built tree/dist/target/jobs.built
      export JAVA_TOOL_OPTIONS=-XX:MaxRAM=100g
      DELTAFORGE_JAVA_OPTS=-Xlog:class+load:file=loaded tree/deltaforge --version
      """;

  @TempDir Path folder;

  @Test
  void commandsUseItOnAMachineWhoseHeapIsTooLargeForCompressedPointers() throws Exception {
    new Product(folder);

    Product.system("sh", Files.writeString(folder.resolve("script"), SCRIPT), folder);

    assertThat(Files.readAllLines(folder.resolve("loaded")))
        .filteredOn(line -> line.contains(" dev.deltaforge.cli.Main "))
        .singleElement()
        .asString()
        .contains("shared objects file");
  }

  /** Only clusters of many machines make the executors' archive, so no other test runs on it. */
  @Test
  void aGuardedJobRunsOnTheExecutorsArchive() throws Exception {
    Product product = new Product(folder);
    var archive = new ClassArchive(folder.resolve("executor.jsa"), product.lib("core") + "/*");
    archive.ensure();

    Product.system(
        Path.of(System.getProperty("java.home"), "bin", "java"),
        "-Xmx1g",
        "-Xshare:on",
        "-XX:SharedArchiveFile=" + archive.file(),
        "-XX:ErrorFile=" + folder.resolve("crash.log"),
        "-Ddeltaforge.home=" + folder.resolve("deltaforge"),
        "-cp",
        archive.classPath(),
        "dev.deltaforge.cli.Main",
        "demo",
        "--pages=100",
        "--out=" + folder.resolve("demo"));
  }
}
