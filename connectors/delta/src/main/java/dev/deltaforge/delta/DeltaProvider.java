package dev.deltaforge.delta;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.lake.LakeBatch;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;

/** Serves {@code delta:PATH}, where PATH is the folder that has the table's {@code _delta_log}. */
public final class DeltaProvider implements SourceProvider {
  private static final String PREFIX = "delta:";

  @Override
  public String prefix() {
    return PREFIX;
  }

  @Override
  public void check(ConnectorSpec spec) {
    require(
        spec.url().matches(PREFIX + "(/|hdfs://|s3://)[^\\x00?#]+"),
        "Write delta: and then the table's absolute path, hdfs://… or s3://….");
  }

  @Override
  public boolean canSkip() {
    return false;
  }

  @Override
  public Source open(ConnectorConfig config) {
    var files =
        new LogFiles(config.spec().url().substring(PREFIX.length()).replaceFirst("/+$", ""));
    return new Source() {
      private DeltaTable.Named last;

      @Override
      public void read(Intake intake) throws IOException {
        var table = new DeltaTable(files, last);
        last = table.named();
        LakeBatch.take(table, intake);
      }

      @Override
      public void close() {
        files.close();
      }
    };
  }
}
