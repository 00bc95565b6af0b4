package dev.deltaforge.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class LibraryThroughAServerIT extends LibraryContract {
  private Process server;

  @Override
  String reach(Path location) throws IOException {
    server =
        Cli.startAfter(
            "exec 2>/dev/null", "serve", location, "--port", 0, "--every", "off", "--json");
    return Cli.parse(server.inputReader().readLine()).get("url").asText();
  }

  @Override
  void awaitBuild(Predicate<JsonNode> status) throws InterruptedException {
    while (!status.test(Cli.json("status", target))) {
      Thread.sleep(100);
    }
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    server.destroyForcibly().waitFor();
  }
}
