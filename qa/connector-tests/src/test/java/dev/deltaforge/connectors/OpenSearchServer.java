package dev.deltaforge.connectors;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.opensearch.common.settings.Settings;
import org.opensearch.env.Environment;
import org.opensearch.ingest.AbstractProcessor;
import org.opensearch.ingest.IngestDocument;
import org.opensearch.ingest.Processor;
import org.opensearch.node.Node;
import org.opensearch.plugins.IngestPlugin;
import org.opensearch.plugins.Plugin;
import org.opensearch.transport.Netty4Plugin;

/** OpenSearch from its Maven artifacts, with the network's plug-in and one for ingest. */
final class OpenSearchServer extends TargetServer {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The index whose first shard is lost, until the shard is allocated again. */
  private String emptied;

  OpenSearchServer(Path folder) throws Exception {
    super(folder);
    start();
  }

  /** Has some processors, since Maven Central lacks OpenSearch's own. */
  public static final class Ingest extends Plugin implements IngestPlugin {
    @Override
    public Map<String, Processor.Factory> getProcessors(Processor.Parameters parameters) {
      return Map.ofEntries(
          processor("needs_text", it -> it.getFieldValue("text", String.class)),
          processor(
              "parses_text",
              it -> it.setFieldValue("text", Long.valueOf(it.getFieldValue("text", String.class)))),
          processor(
              "copies_text",
              it -> it.setFieldValue("price", it.getFieldValue("text", Object.class))),
          processor("drops_flag", it -> it.getSourceAndMetadata().remove("deltaforge_deleted")));
    }

    private static Map.Entry<String, Processor.Factory> processor(
        String type, Consumer<IngestDocument> work) {
      return Map.entry(
          type,
          (all, tag, description, config) ->
              new AbstractProcessor(tag, description) {
                @Override
                public String getType() {
                  return type;
                }

                @Override
                public IngestDocument execute(IngestDocument document) {
                  work.accept(document);
                  return document;
                }
              });
    }
  }

  /** Serves a folder on a port, until the test's process ends. */
  public static void main(String[] arguments) throws Exception {
    Settings settings =
        Settings.builder()
            .put("path.home", arguments[0])
            .put("path.repo", arguments[0] + "/snapshots")
            .put("http.port", arguments[1])
            .put("transport.port", 0)
            .put("network.host", "127.0.0.1")
            .put("discovery.type", "single-node")
            .put("node.name", "test")
            .put("cluster.routing.allocation.disk.threshold_enabled", false)
            .build();
    new Node(
        new Environment(settings, null),
        List.of(Netty4Plugin.class, Ingest.class),
        true) {}.start();
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  @Override
  String url(int through) {
    return "opensearch:http://127.0.0.1:" + through;
  }

  @Override
  List<JsonNode> rows(String table) throws Exception {
    ask("POST", "/" + table + "/_refresh", "");
    List<JsonNode> rows = new ArrayList<>();
    JsonNode page = ask("POST", "/" + table + "/_search?scroll=1m&size=10000&sort=_doc", "");
    String scroll = "/_search/scroll/" + page.get("_scroll_id").asText();
    for (; !page.at("/hits/hits").isEmpty(); page = ask("POST", scroll + "?scroll=1m", "")) {
      page.at("/hits/hits").forEach(hit -> rows.add(hit.get("_source")));
    }
    ask("DELETE", scroll, "");
    return rows;
  }

  @Override
  List<String> tables(String prefix) throws Exception {
    return ask("GET", "/" + prefix + "*,-*deltaforge.*/_alias", "")
        .propertyStream()
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  void createForeign(String table) throws Exception {
    ask("PUT", "/" + table + "/_doc/1", "{\"mine\":1}");
  }

  @Override
  void drop(String table) throws Exception {
    ask("DELETE", "/" + tables(table).get(0), "");
  }

  @Override
  List<String> command() {
    return java(getClass().getName(), folder.toString(), "" + port);
  }

  @Override
  void probe() throws Exception {
    if (emptied != null) {
      ask(
          "POST",
          "/_cluster/reroute",
          """
          {"commands": [{"allocate_empty_primary":
            {"index": "%s", "shard": 0, "node": "test", "accept_data_loss": true}}]}"""
              .formatted(emptied));
      emptied = null;
    }
    ask("GET", "/_cluster/health?wait_for_status=yellow&wait_for_no_initializing_shards=true", "");
  }

  /** Loses the files of an index's first shard, and ends the red state as an operator would. */
  void restartWithEmptyShard(String index) throws Exception {
    String uuid = ask("GET", "/" + index + "/_settings", "").findValue("uuid").asText();
    kill();
    Files.move(folder.resolve("data/nodes/0/indices/" + uuid + "/0"), folder.resolve(uuid));
    emptied = index;
    start();
  }

  JsonNode ask(String method, String path, String body) throws Exception {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() >= 300) {
      throw new IOException(response.body());
    }
    return parse(response.body());
  }
}
