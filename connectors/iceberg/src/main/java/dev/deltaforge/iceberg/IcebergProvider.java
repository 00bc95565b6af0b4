package dev.deltaforge.iceberg;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.util.Set;

/** Serves {@code iceberg:LOCATION}, which is a folder or a REST catalog. */
public final class IcebergProvider implements SinkProvider {
  @Override
  public String prefix() {
    return Settings.SCHEME;
  }

  @Override
  public Set<String> options() {
    return Settings.OPTIONS;
  }

  @Override
  public void check(ConnectorSpec spec) {
    Settings.of(spec);
  }

  @Override
  public Sink open(ConnectorConfig config, String owner) throws IOException {
    Settings settings = Settings.of(config.spec());
    Warehouse warehouse =
        settings.isRest() ? new RestWarehouse(settings, config) : new FolderWarehouse(settings);
    return new IcebergSink(warehouse, settings, owner);
  }
}
