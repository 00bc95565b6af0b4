package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.iceberg.BucketFiles;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.s3server.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Iceberg source follows what the Iceberg sink writes. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergRoundTripIT {
  @TempDir Path folder;

  @Test
  void inAFolder() throws IOException {
    follow("iceberg:" + folder.resolve("the lake"));
  }

  @Test
  void inABucketThroughARestCatalog() throws Exception {
    String warehouse = S3Server.shared().newLocation();
    try (JdbcCatalog tables = IcebergCatalog.tablesIn(folder, warehouse, BucketFiles.class)) {
      Server catalog = IcebergCatalog.serve(tables, 0);
      try {
        follow("iceberg:http://127.0.0.1:" + catalog.getURI().getPort());
      } finally {
        catalog.stop();
      }
    }
    try (var library = new Library(Files.createDirectory(folder.resolve("direct")))) {
      String url = "iceberg:" + warehouse + "#deltaforge.books";
      library.service.addConnector(ConnectorSpec.source("in", url), null);

      assertThatThrownBy(() -> library.syncSource("in", null))
          .hasMessageContaining("belongs to a catalog");
    }
  }

  private void follow(String url) throws IOException {
    try (var upstream = new Library(Files.createDirectory(folder.resolve("upstream")));
        var library = new Library(folder)) {
      upstream.service.addConnector(ConnectorSpec.sink("lake", url), null);
      library.service.addConnector(ConnectorSpec.source("in", url + "#deltaforge.books"), null);
      for (int round = 0; round < 8; round++) {
        upstream.publish("a", "text " + round, "k" + round, "new", "k" + (round - 3), null);
        upstream.sync("lake", /* reload= */ false, null);

        library.syncSource("in", null);
        library.service.run(Mode.AUTO, status -> {});

        assertThat(library.export().get("books"))
            .containsExactlyInAnyOrderElementsOf(upstream.export().get("books"));
      }
    }
  }
}
