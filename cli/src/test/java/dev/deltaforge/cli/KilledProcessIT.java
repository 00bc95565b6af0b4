package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A record that ends its process, with no Spark to see that. */
@Tag("long")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KilledProcessIT {
  @TempDir Path folder;

  @Test
  void itIsNamedAfterThreeDeathsAndTriedAgainBeforeItIsQuarantined() throws Exception {
    Path store = folder.resolve("store");
    Path jar = folder.resolve("job.jar");
    Jars.hoard(jar);
    Cli.run("init", store, "--pipeline", "com.example.Hoard", "--jar", jar).succeeded();
    var lines =
        Stream.of("a", "b", "culprit", "y", "z")
            .map(
                id ->
                    "{\"id\": \"%s\", \"text\": \"%s\"}"
                        .formatted(id, id.length() > 1 ? "halts" : "fine"));
    Cli.run("submit", store, Files.write(folder.resolve("a.jsonl"), lines.toList())).succeeded();

    // The second run tries it anew, since the machine may have been repaired.
    for (int runs = 0; runs < 2; runs++) {
      Cli.Result failure = run(store, "fail");
      failure.failed(1, "at key culprit: the process died");
      assertThat(deathsIn(failure)).isEqualTo(3);
    }

    // It must fail once more after the others have been mapped.
    assertThat(deathsIn(run(store, "quarantine").succeeded())).isEqualTo(2 * 3);
    assertThat(Cli.json("quarantined", store).findValuesAsText("id")).containsExactly("culprit");
  }

  private static long deathsIn(Cli.Result run) {
    return run.err().lines().filter(line -> line.endsWith("halting")).count();
  }

  private Cli.Result run(Path store, String onPoison) throws IOException, InterruptedException {
    // As in a container, each process gets a new one.
    String ownFolder =
        "export JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=" + Files.createTempDirectory(folder, "tmp");
    return Cli.finish(Cli.startAfter(ownFolder, "run", store, "--on-poison", onPoison));
  }
}
