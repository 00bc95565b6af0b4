package dev.deltaforge.connect.deliver;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.Serializable;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;

/** Lets any machine connect to a sink's target. */
record SinkAddress(ConnectorConfig config, String owner) implements Serializable {
  Sink open() throws Exception {
    return providerOf(config.spec().url()).open(config, owner);
  }

  static SinkProvider providerOf(String url) {
    Set<String> prefixes = new TreeSet<>();
    for (SinkProvider provider :
        ServiceLoader.load(SinkProvider.class, SinkProvider.class.getClassLoader())) {
      if (url.startsWith(provider.prefix())) {
        return provider;
      }
      prefixes.add(provider.prefix());
    }
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "No module on the class path serves the sink's URL. "
            + (prefixes.isEmpty()
                ? "There are none for sinks."
                : "It must begin with one of: " + String.join(" ", prefixes)));
  }
}
