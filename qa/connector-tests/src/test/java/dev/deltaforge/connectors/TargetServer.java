package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A real server of a sink's target, as a process on the loopback address. */
abstract class TargetServer implements AutoCloseable {
  /** Whether the server is set up as in production, for a benchmark, and not to start quickly. */
  static final boolean FULL_SIZE = Boolean.getBoolean("fullSize");

  final int port;
  final Path folder;
  private Process process;

  TargetServer(Path folder) throws IOException {
    this.folder = folder;
    try (var free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
  }

  /** Returns a sink's URL for the server, as reached through this port. */
  abstract String url(int through);

  /** Returns what a reader sees of a table. */
  abstract List<JsonNode> rows(String table) throws Exception;

  /** Returns the tables or indexes whose names begin with the prefix, without checkpoints. */
  abstract List<String> tables(String prefix) throws Exception;

  /** Makes a table of somebody else's, whose only row is {@code {"mine": 1}}. */
  abstract void createForeign(String table) throws Exception;

  abstract void drop(String table) throws Exception;

  abstract List<String> command();

  /** Throws unless the server takes requests. */
  abstract void probe() throws Exception;

  final void start() throws Exception {
    Path log = folder.resolve("server.log");
    process =
        new ProcessBuilder(command())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    while (true) {
      try {
        probe();
        return;
      } catch (Exception notYet) {
        assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
        Thread.sleep(100);
      }
    }
  }

  final void kill() {
    List<ProcessHandle> all =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    all.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
    // A zombie that nobody reaps counts as alive, but has no command.
    while (all.stream().anyMatch(it -> it.info().command().isPresent())) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() throws Exception {
    kill();
  }

  static JsonNode parse(String json) {
    return WIRE.read(json.getBytes(UTF_8), JsonNode.class);
  }

  /** Reads the rows that {@code export} has written to a table's folder. */
  static List<JsonNode> exported(Path table) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    try (var files = Files.newDirectoryStream(table, "*.jsonl")) {
      for (Path file : files) {
        Files.readAllLines(file).forEach(line -> rows.add(parse(line)));
      }
    }
    return rows;
  }
}
