package dev.deltaforge.kafka;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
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
    return Stream.concat(ClientSettings.OPTIONS.stream(), MessageFormat.OPTIONS.stream())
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

  static void require(boolean holds, String message) {
    if (!holds) {
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, message);
    }
  }
}
