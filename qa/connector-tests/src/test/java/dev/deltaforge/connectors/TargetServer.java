package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A real server of a sink's target. */
abstract class TargetServer extends ServerProcess {
  TargetServer(Path folder) throws IOException {
    super(folder);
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
