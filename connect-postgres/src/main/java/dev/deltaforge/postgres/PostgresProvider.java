package dev.deltaforge.postgres;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import java.util.Set;
import org.postgresql.Driver;

/** Serves {@code jdbc:postgresql://HOST:PORT/DATABASE?user=USER}. */
public final class PostgresProvider implements SinkProvider {
  private static final String PREFIX = "prefix";

  @Override
  public String prefix() {
    return "jdbc:postgresql:";
  }

  @Override
  public Set<String> options() {
    return Set.of(PREFIX);
  }

  @Override
  public void check(ConnectorSpec spec) {
    if (!new Driver().acceptsURL(spec.url()) || spec.url().matches("[^?]*@.*")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Write the sink's URL as jdbc:postgresql://HOST:PORT/DATABASE?user=USER.");
    }
  }

  @Override
  public Sink open(ConnectorConfig config, String owner) {
    return new PostgresSink(new Database(config), owner, config.option(PREFIX).orElse(""));
  }
}
