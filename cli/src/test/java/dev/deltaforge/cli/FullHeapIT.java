package dev.deltaforge.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a record that fills the heap means for the other threads of its process, and they for it.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullHeapIT {
  @TempDir Path folder;
  private Process process;

  @AfterEach
  void stopProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  /** The JVM's own error could strike any thread. Here it would end the process. */
  @ParameterizedTest
  @ValueSource(strings = {"arrays", "buffers"})
  void aRecordIsStoppedBeforeTheJvmRunsOutOfMemory(String behaviour) throws Exception {
    assertBlamed(behaviour, "-XX:+UseSerialGC -Xms128m -Xmx128m -XX:+ExitOnOutOfMemoryError");
  }

  @Test
  void aRecordIsNamedThoughNativeCodeHoldsUpTheCollector() throws Exception {
    assertBlamed("beside native code", "-XX:+UseG1GC");
  }

  private void assertBlamed(String behaviour, String options)
      throws IOException, InterruptedException {
    Path store = folder.resolve("store");
    Path jar = folder.resolve("job.jar");
    Jars.hoard(jar);
    Cli.run("init", store, "--pipeline", "com.example.Hoard", "--jar", jar).succeeded();
    String line = "{\"id\": \"culprit\", \"text\": \"%s\"}".formatted(behaviour);
    Cli.run("submit", store, Files.writeString(folder.resolve("batch.jsonl"), line)).succeeded();

    process = Cli.startAfter("export _JAVA_OPTIONS='%s'".formatted(options), "run", store);

    Cli.finish(process).failed(1, "at key culprit: it exhausted the heap");
  }
}
