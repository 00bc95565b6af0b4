package dev.deltaforge.server.http;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * The query parameters that {@code openapi.json} gives each route of the API. Any other is refused:
 * a misspelt {@code version} that was ignored would show another version's rows.
 */
final class OpenApi {
  private static final String RESOURCE = "/dev/deltaforge/server/openapi.json";

  private final JsonNode document;

  OpenApi() {
    try (InputStream in = OpenApi.class.getResourceAsStream(RESOURCE)) {
      document = WIRE.read(in.readAllBytes(), JsonNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the check of the queries of a route under {@code /v1}. */
  Consumer<RequestParameters> checkOf(Route route) {
    List<String> known = queryParametersOf(route);
    return query -> query.refuseAllBut(known);
  }

  private List<String> queryParametersOf(Route route) {
    String method = route.method().name().toLowerCase(Locale.ROOT);
    return document
        .path("paths")
        .path(route.path())
        .path(method)
        .path("parameters")
        .valueStream()
        .map(it -> it.has("$ref") ? document.at(it.get("$ref").asText().substring(1)) : it)
        .filter(parameter -> parameter.path("in").asText().equals("query"))
        .map(parameter -> parameter.path("name").asText())
        .toList();
  }
}
