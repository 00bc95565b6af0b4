package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.s3server.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of a page of the docs on free ports, and expects the output that it shows. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrawlToSearchIT {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final String END_JOBS =
      "trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait' EXIT\n";

  @Test
  void everyStepWorksAsWritten(@TempDir Path folder, @TempDir Path searchHome) throws Exception {
    assumeTrue(
        Shell.attempt(Map.of(), "which", "wget", "curl", "python3").exitCode() == 0,
        "wget, curl or python3 is not installed");
    try (var search = new OpenSearchServer(searchHome)) {
      Map<String, Integer> ports =
          Map.of("9200", search.port, "8000", FreePorts.claim(), "8080", FreePorts.claim());
      String page =
          Pattern.compile(String.join("|", ports.keySet()))
              .matcher(Files.readString(ROOT.resolve("docs/start/crawl-to-search.md")))
              .replaceAll(port -> "" + ports.get(port.group()));
      Path log = folder.resolve("log");
      var shell = new ProcessBuilder("bash", "-euc", END_JOBS + blocks(page, "sh"));
      shell.directory(folder.toFile()).redirectErrorStream(true).redirectOutput(log.toFile());
      shell
          .environment()
          .put("PATH", ROOT.resolve("dist/target/deltaforge") + ":" + System.getenv("PATH"));
      Process process = shell.start();
      try {
        assertThat(process.waitFor()).as(Files.readString(log)).isZero();
      } finally {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
      }
      assertThat(Files.readAllLines(log))
          .containsSubsequence(blocks(page, "text").lines().toList());
    }
  }

  private static String blocks(String page, String kind) {
    return Pattern.compile("(?s)```" + kind + "\n(.*?)```")
        .matcher(page)
        .results()
        .map(block -> block.group(1))
        .collect(Collectors.joining());
  }
}
