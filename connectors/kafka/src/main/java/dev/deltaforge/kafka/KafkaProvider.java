package dev.deltaforge.kafka;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.protocol.ConnectorSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves {@code kafka://HOST:PORT/TOPIC}. */
public final class KafkaProvider implements SourceProvider {
  @Override
  public String prefix() {
    return "kafka:";
  }

  @Override
  public Set<String> options() {
    return Stream.of(ClientSettings.OPTIONS, MessageFormat.OPTIONS, ConnectorSettings.OPTIONS)
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  @Override
  public void check(ConnectorSpec spec) {
    var unusedSettings = ClientSettings.of(new ConnectorConfig(spec, ""));
    var unusedFormat = MessageFormat.of(spec.options());
  }

  @Override
  public Source open(ConnectorConfig config) {
    return new KafkaSource(ClientSettings.of(config), MessageFormat.of(config.spec().options()));
  }

  /** Returns an option that has one of these values, or an empty text if it is not given. */
  static String choice(Map<String, String> options, String name, String... values) {
    require(
        !options.containsKey(name) || List.of(values).contains(options.get(name)),
        "The option '%s' is %s.".formatted(name, String.join(" or ", values)));
    return options.getOrDefault(name, "");
  }
}
