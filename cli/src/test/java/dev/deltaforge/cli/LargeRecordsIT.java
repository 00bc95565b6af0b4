package dev.deltaforge.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lines that are short enough for a small heap, but grow as they are encoded. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeRecordsIT {
  @TempDir Path folder;
  private Process process;

  @AfterEach
  void stopProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Test
  void aLongSetIsAccepted() throws Exception {
    submit("seen").succeeded();
  }

  @Test
  void aListThatOutgrowsTheHeapIsRefused() throws Exception {
    submit("vector").failed(2, "holds a record of over", "larger heap");
  }

  private Cli.Result submit(String field) throws Exception {
    Path store = folder.resolve("store");
    Path jar = folder.resolve("job.jar");
    Jars.sizes(
        jar,
        "int size, Optional<java.util.Set<Long>> seen, Optional<java.util.List<Double>> vector");
    Cli.run("init", store, "--pipeline", "com.example.Sizes", "--jar", jar).succeeded();
    String line =
        "{\"id\":\"a\",\"size\":1,\"%s\":[%s0]}".formatted(field, "1,0,".repeat(3_500_000));
    Path batch = Files.writeString(folder.resolve("batch.jsonl"), line);

    process = Cli.startAfter("export _JAVA_OPTIONS=-Xmx160m", "submit", store, batch);
    return Cli.finish(process);
  }
}
