package dev.deltaforge.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;

class ThroughAServerIT extends TargetContract {
  /** Nothing listens there, so every command must fail over. */
  private static final String DEAD = "http://127.0.0.1:1";

  private Process server;

  @Override
  String reach(Path store) throws IOException {
    server =
        Cli.startAfter("exec 2>/dev/null", "serve", store, "--port", 0, "--every", "off", "--json");
    return DEAD + "," + Cli.parse(server.inputReader().readLine()).get("url").asText();
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    server.destroyForcibly().waitFor();
  }
}
