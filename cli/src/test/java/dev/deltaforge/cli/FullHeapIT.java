package dev.deltaforge.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

  /** The command has these options too, so it would end if its own heap ran out. */
  @ParameterizedTest
  @ValueSource(strings = {"arrays", "buffers"})
  void aRecordIsNamedThoughItsLackOfMemoryEndsTheJvm(String behaviour) throws Exception {
    assertBlamed(
        behaviour,
        "-XX:+UseSerialGC -Xms128m -Xmx128m -XX:+ExitOnOutOfMemoryError",
        "the process died each time");
  }

  @Test
  void aRecordIsNamedThoughNativeCodeHoldsUpTheCollector() throws Exception {
    assertBlamed("beside native code", "-XX:+UseG1GC", "it exhausted the heap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"late array", "late arrays"})
  void aRecordIsNamedThoughRequestsMakeMuchGarbage(String behaviour) throws Exception {
    Path store = folder.resolve("store");
    Path jar = folder.resolve("job.jar");
    Jars.hoard(jar);
    Cli.run("init", store, "--pipeline", "com.example.Hoard", "--jar", jar).succeeded();
    String line = "{\"id\": \"%s\", \"text\": \"%s\"}";
    var sound = IntStream.range(0, 1000).mapToObj(n -> line.formatted("k".repeat(200) + n, "fine"));
    Cli.run("submit", store, Files.write(folder.resolve("a.jsonl"), sound.toList())).succeeded();
    Cli.run("run", store).succeeded();
    Path bad = Files.writeString(folder.resolve("b.jsonl"), line.formatted("culprit", behaviour));
    Cli.run("submit", store, bad).succeeded();
    String heap = "export _JAVA_OPTIONS='-XX:+UseParallelGC -Xms256m -Xmx256m'";
    process = Cli.startAfter(heap, "serve", store, "--port=0", "--every=off", "--json");
    String url = Cli.parse(process.inputReader(UTF_8).readLine()).get("url").asText();

    var run = CompletableFuture.supplyAsync(() -> Cli.run("run", url));
    HttpClient http = HttpClient.newHttpClient();
    var page = HttpRequest.newBuilder(URI.create(url + "/v1/tables/seen/rows?limit=1000")).build();
    while (!run.isDone()) {
      var read = http.send(page, HttpResponse.BodyHandlers.discarding());
      assertThat(read.statusCode()).isEqualTo(200);
    }

    run.join().failed(1, "at key culprit: it exhausted the heap");
  }

  private void assertBlamed(String behaviour, String options, String detail)
      throws IOException, InterruptedException {
    Path store = folder.resolve("store");
    Path jar = folder.resolve("job.jar");
    Jars.hoard(jar);
    Cli.run("init", store, "--pipeline", "com.example.Hoard", "--jar", jar).succeeded();
    String line = "{\"id\": \"culprit\", \"text\": \"%s\"}".formatted(behaviour);
    Cli.run("submit", store, Files.writeString(folder.resolve("batch.jsonl"), line)).succeeded();

    process = Cli.startAfter("export _JAVA_OPTIONS='%s'".formatted(options), "run", store);

    Cli.finish(process).failed(1, "at key culprit: " + detail);
  }
}
