package dev.deltaforge.opensearch;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Serves {@code opensearch:https://USER@HOST:PORT}. Several nodes are joined by commas. */
public final class OpenSearchProvider implements SinkProvider {
  private static final String PREFIX = "prefix";

  @Override
  public String prefix() {
    return "opensearch:";
  }

  @Override
  public Set<String> options() {
    return Set.of(PREFIX);
  }

  @Override
  public void check(ConnectorSpec spec) {
    nodesOf(spec);
    OpenSearchSink.checkName(spec.options().getOrDefault(PREFIX, "") + "table");
  }

  @Override
  public Sink open(ConnectorConfig config, String owner) {
    return new OpenSearchSink(
        new SearchCluster(nodesOf(config.spec()), config), owner, config.option(PREFIX).orElse(""));
  }

  private List<URI> nodesOf(ConnectorSpec spec) {
    List<URI> nodes = new ArrayList<>();
    for (String text : spec.url().substring(prefix().length()).split(",", -1)) {
      try {
        if (!text.matches("https?://[^/?#]+(/[^?#]*)?")) {
          throw new URISyntaxException(text, "It is not a plain HTTP address");
        }
        nodes.add(new URI(text).parseServerAuthority());
      } catch (URISyntaxException e) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "Write the sink's URL as opensearch:https://USER@HOST:PORT. %s."
                .formatted(e.getReason()));
      }
    }
    return nodes;
  }
}
