package dev.deltaforge.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.Locale;
import java.util.StringJoiner;

/** Makes the manual's list of routes from the description that the server itself serves. */
final class RoutesPage {
  private static final File DESCRIPTION =
      new File("../server/src/main/resources/dev/deltaforge/server/openapi.json");

  private RoutesPage() {}

  static String text() throws IOException {
    JsonNode api = new ObjectMapper().readTree(DESCRIPTION);
    StringBuilder page =
        new StringBuilder(
            """
            # Routes

            These are all requests of [the HTTP API](http.md), with their query parameters. \
            A server's `/openapi.json` describes each parameter and answer.
            """);
    for (String token : new String[] {"read", "write", "admin", ""}) {
      page.append(
          token.isEmpty() ? "\n## Without a token\n\n" : "\n## With the " + token + " token\n\n");
      for (var path : api.get("paths").properties()) {
        for (var method : path.getValue().properties()) {
          JsonNode route = method.getValue();
          if (route.has("summary") && route.at("/security/0/token/0").asText().equals(token)) {
            page.append(
                "- `%s %s%s`: %s.\n"
                    .formatted(
                        method.getKey().toUpperCase(Locale.ROOT),
                        path.getKey(),
                        query(api, route),
                        route.get("summary").asText()));
          }
        }
      }
    }
    return page.toString();
  }

  private static String query(JsonNode api, JsonNode route) {
    StringJoiner names = new StringJoiner("&", "?", "").setEmptyValue("");
    for (JsonNode given : route.path("parameters")) {
      JsonNode parameter =
          given.has("$ref") ? api.at(given.get("$ref").asText().substring(1)) : given;
      if (parameter.get("in").asText().equals("query")) {
        names.add(parameter.get("name").asText());
      }
    }
    return names.toString();
  }
}
