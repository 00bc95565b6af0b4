package dev.deltaforge.dist;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** A server that runs only when it is asked to, and ends with a {@link TeamCluster}. */
record TeamServer(Product product, Process process, String url) {
  static TeamServer start(Product product, TeamCluster team, String store, String... options)
      throws Exception {
    int port = FreePorts.claim();
    ProcessBuilder serve = product.command("serve", store, "--every=off", "--port=" + port);
    serve.command().addAll(List.of(options));
    Process process = team.start("server-" + port, serve);
    TeamCluster.awaitPort(process, port);
    return new TeamServer(product, process, "http://" + TeamCluster.HOST + ":" + port);
  }

  /** Returns the report of the run. */
  JsonNode publish(Path batch) throws Exception {
    product.run("submit", url, batch).json();
    return product.run("run", url).json();
  }

  void runInFull() throws Exception {
    product.run("run", url, "--mode=full").json();
  }

  JsonNode verifiedTables() throws Exception {
    return product.run("verify", url).json().get("tables");
  }

  boolean leads() throws IOException {
    return get(url + "/healthz").get("leader").asBoolean();
  }

  JsonNode preferredWorkers() throws IOException {
    return get(url + "/v1/workers").get("preferred_workers");
  }

  static JsonNode get(String url) throws IOException {
    var connection = URI.create(url).toURL().openConnection();
    connection.setRequestProperty("Accept", "application/json");
    try (var body = connection.getInputStream()) {
      return Product.JSON.readTree(body);
    }
  }
}
