package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.util.ZstdVersion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes that are killed, run out of disk, or race each other. */
class CrashIT {
  private static final int NOTES = 10_000;
  private static final int KILLED = 137;

  /** No file may grow beyond 32 KiB, so a write fails half-way as on a full disk. */
  private static final String NO_SPACE = "ulimit -f 64";

  private final Random random = new Random(1);
  private Notebook book;

  @BeforeEach
  void build(@TempDir Path folder) throws IOException {
    book = new Notebook(folder);
    book.publish(book.randomBatch(NOTES, NOTES));
  }

  @Test
  void aRunKilledAtAnyMomentLeavesTheOldVersionOrTheNew() throws Exception {
    int struck = 0;
    for (int round = 0; round < 24; round++) {
      Map<String, Long> before = book.expected();
      long version = version();
      json("submit", book.store, book.randomBatch(500, NOTES));
      String mode = round % 4 == 3 ? "full" : "incremental";
      Process run = Cli.start("run", book.store, "--mode", mode, "--keep", 1);

      // Progress names each stage as it begins, and the result comes between commit and clean-up.
      int moment = round % 7;
      if (moment == 6) {
        run.inputReader().readLine();
      } else {
        run.errorReader().lines().limit(moment + 1).forEach(line -> {});
      }
      struck += killWithin(run, 40) ? 1 : 0;

      assertThat(version()).isBetween(version, version + 1);
      assertThat(book.published()).isEqualTo(version() == version ? before : book.expected());
      assertThat(json("run", book.store, "--mode", "incremental").get("mode").asText())
          .isIn("incremental", "none");
      book.assertExact();
    }
    assertThat(struck).isGreaterThanOrEqualTo(12);
    json("verify", book.store);
  }

  @Test
  void aKilledSubmissionCanBeRepeatedAndCountsOnce() throws Exception {
    int struck = 0;
    for (int round = 1; round <= 10; round++) {
      Path batch = book.randomBatch(2_000, NOTES);
      Process submit = Cli.start("submit", book.store, batch, "--id", "batch" + round);
      submit.errorReader().readLine();
      struck += killWithin(submit, 50 * round) ? 1 : 0;

      JsonNode again = json("submit", book.store, batch, "--id", "batch" + round);

      assertThat(again.get("input_version").asInt()).isEqualTo(round + 1);
    }
    assertThat(struck).isPositive();
    json("run", book.store);
    book.assertExact();
  }

  @Test
  void runsAtOncePublishOneVersionAndAllSucceed() throws Exception {
    for (int version = 2; version <= 5; version++) {
      json("submit", book.store, book.randomBatch(2_000, NOTES));
      List<Process> runs = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        runs.add(Cli.start("run", book.store, "--mode", "incremental", "--keep", 1, "--json"));
      }

      List<String> modes = new ArrayList<>();
      for (Process run : runs) {
        JsonNode report = Cli.finish(run).succeeded().json();
        assertThat(report.get("version").asInt()).isEqualTo(version);
        modes.add(report.get("mode").asText());
      }

      assertThat(modes).containsExactlyInAnyOrder("incremental", "none", "none");
      book.assertExact();
    }
  }

  @Test
  void writesThatFailLeaveTheStoreIntact() throws Exception {
    Map<String, Long> before = book.expected();
    Path batch = book.randomBatch(NOTES, NOTES);
    Cli.finish(Cli.startAfter(NO_SPACE, "submit", book.store, batch)).failed(1, "too large");
    assertThat(json("submit", book.store, batch).get("input_version").asInt()).isEqualTo(2);

    Cli.finish(Cli.startAfter(NO_SPACE, "run", book.store)).failed(1, "too large");

    assertThat(book.published()).isEqualTo(before);
    json("run", book.store, "--mode", "incremental");
    book.assertExact();
  }

  @Test
  void writesThatFailOnlyInTheStoreLeaveNothingBehind(@TempDir Path libraries) throws Exception {
    // With zstd unpacked beforehand, the first write to fail is to the store.
    String zstd =
        "linux/%s/libzstd-jni-%s.so".formatted(System.getProperty("os.arch"), ZstdVersion.VERSION);
    try (InputStream library = ClassLoader.getSystemResourceAsStream(zstd)) {
      assumeThat(library).isNotNull();
      Files.copy(library, libraries.resolve("zstd.so"));
    }
    String limit =
        NO_SPACE + "; export JAVA_TOOL_OPTIONS=-DZstdNativePath=" + libraries + "/zstd.so";
    Path batch = book.randomBatch(NOTES, NOTES);
    List<Path> files = Folders.files(book.store);

    Cli.finish(Cli.startAfter(limit, "submit", book.store, batch))
        .failed(1, book.store + "/uploads");
    assertThat(Folders.files(book.store)).hasSameElementsAs(files);

    json("submit", book.store, batch);
    Cli.finish(Cli.startAfter(limit, "run", book.store)).failed(1, book.store + "/", "too large");
    assertThat(book.store.resolve("state").toFile().list()).hasSize(1);
    assertThat(json("run", book.store).get("version").asInt()).isEqualTo(2);
    book.assertExact();
  }

  private long version() {
    return json("status", book.store).get("version").asLong();
  }

  /** Returns whether the process was still alive. */
  private boolean killWithin(Process process, int millis) throws InterruptedException {
    process.waitFor(random.nextInt(millis), TimeUnit.MILLISECONDS);
    return process.destroyForcibly().waitFor() == KILLED;
  }
}
