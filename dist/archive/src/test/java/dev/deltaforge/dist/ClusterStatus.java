package dev.deltaforge.dist;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What {@code cluster up} or {@code cluster status} printed. */
record ClusterStatus(JsonNode json) {
  boolean healthy() {
    return json.get("healthy").asBoolean();
  }

  /** Returns the running daemons' process ids by their names. Executors come and go. */
  Map<String, Long> pids() {
    Map<String, Long> pids = new LinkedHashMap<>();
    json.get("processes")
        .forEach(one -> pids.put(one.get("name").asText(), one.get("pid").asLong()));
    pids.keySet().removeIf(name -> name.startsWith("executor"));
    return pids;
  }

  JsonNode process(String name) {
    for (JsonNode process : json.get("processes")) {
      if (process.get("name").asText().equals(name)) {
        return process;
      }
    }
    throw new AssertionError(name + " is not running: " + json);
  }

  Path folder(String name) {
    return Path.of(process(name).get("folder").asText());
  }

  String server() {
    return json.get("servers").get(0).asText();
  }

  void kill(String... names) throws InterruptedException {
    for (String name : names) {
      Product.kill(process(name).get("pid").asLong());
    }
  }

  String servers() {
    return json.get("servers").valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
  }

  List<JsonNode> all(String role) {
    return with("role", role);
  }

  List<JsonNode> inZone(String zone) {
    return with("zone", zone);
  }

  JsonNode active(String role) {
    return with("state", "active").stream().filter(all(role)::contains).findAny().orElseThrow();
  }

  private List<JsonNode> with(String field, String value) {
    return json.get("processes")
        .valueStream()
        .filter(it -> it.path(field).asText().equals(value))
        .toList();
  }

  /** Kills the processes at once, and deletes their folders. */
  static void lose(List<JsonNode> processes) throws Exception {
    for (JsonNode process : processes) {
      ProcessHandle.of(process.get("pid").asLong()).ifPresent(ProcessHandle::destroyForcibly);
    }
    for (JsonNode process : processes) {
      Product.kill(process.get("pid").asLong());
    }
    for (JsonNode process : processes) {
      Product.system("rm", "-rf", process.get("folder").asText());
    }
  }

  static String get(JsonNode process, String path) throws Exception {
    String url = "http://" + process.get("host").asText() + ":" + process.at("/ports/http") + path;
    try (InputStream in = URI.create(url).toURL().openStream()) {
      return new String(in.readAllBytes());
    }
  }
}
