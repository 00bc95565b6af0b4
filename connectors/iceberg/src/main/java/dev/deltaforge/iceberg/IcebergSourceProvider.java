package dev.deltaforge.iceberg;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.util.Set;

/** Serves {@code iceberg:LOCATION#NAMESPACE.TABLE}, in a folder, a bucket or a REST catalog. */
public final class IcebergSourceProvider implements SourceProvider {
  @Override
  public String prefix() {
    return Settings.SCHEME;
  }

  @Override
  public Set<String> options() {
    return Settings.REST_OPTIONS;
  }

  @Override
  public void check(ConnectorSpec spec) {
    Settings.ofSource(spec);
  }

  @Override
  public boolean canSkip() {
    return false;
  }

  @Override
  public Source open(ConnectorConfig config) throws IOException {
    Settings settings = Settings.ofSource(config.spec());
    String url = config.spec().url();
    return new IcebergSource(
        settings,
        url.substring(url.lastIndexOf('.') + 1),
        settings.isRest() ? new RestWarehouse(settings, config) : null);
  }
}
