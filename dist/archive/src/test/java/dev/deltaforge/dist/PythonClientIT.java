package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Builds the Python client's wheel from the archive, installs it, and runs its tests on that. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class PythonClientIT {
  private static final Path PYTHON =
      Path.of(
          System.getenv().getOrDefault("TEST_PYTHON", "/opt/deltaforge-tools/python/bin/python"));

  @Test
  void theInstalledWheelPassesItsTests(@TempDir Path folder) throws Exception {
    assumeTrue(
        Files.exists(PYTHON),
        "Run .ci/install-tools, or set TEST_PYTHON to a Python with pip, flit-core and pyarrow.");
    new Product(folder);
    Path wheels = folder.resolve("wheels");
    Path site = folder.resolve("site");
    Path source = folder.resolve("deltaforge/python");
    Product.system(
        PYTHON, "-m", "pip", "wheel", "--no-index", "--no-build-isolation", "-w", wheels, source);
    Product.system(
        PYTHON, "-m", "pip", "install", "--no-index", "-f", wheels, "-t", site, "deltaforge");

    var tests = new ProcessBuilder(PYTHON.toString(), "-B", "-m", "unittest");
    tests.directory(Path.of("../../python/tests").toFile()).redirectErrorStream(true);
    tests.environment().put("PYTHONPATH", site.toString());
    tests.environment().put("DELTAFORGE", folder.resolve("link").toString());
    Process process = tests.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).containsPattern("Ran [1-9]\\d* tests");
  }
}
