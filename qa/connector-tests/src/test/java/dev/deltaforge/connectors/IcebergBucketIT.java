package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.iceberg.BucketFiles;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.metadata.Registry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables whose files are in a bucket, behind a REST catalog. */
class IcebergBucketIT {
  @Test
  void pyicebergReadsEachVersion(@TempDir Path folder) throws Exception {
    S3Server s3 = S3Server.shared();
    String warehouse = s3.newLocation();
    try (JdbcCatalog tables = IcebergCatalog.tablesIn(folder, warehouse, BucketFiles.class);
        var library = new Library(folder);
        var reader = new PyIceberg(s3.environment())) {
      Server catalog = IcebergCatalog.serve(tables, 0);
      try {
        String url = "iceberg:http://127.0.0.1:" + catalog.getURI().getPort();
        library.service.addConnector(ConnectorSpec.sink("lake", url), null);
        var random = new Random(4);
        List<List<JsonNode>> versions = new ArrayList<>();
        for (int keys : List.of(600, 20, 20)) {
          library.publishRandom(random, keys);
          versions.add(library.export().get("books"));
          library.service.syncConnector(ConnectorSpec.Kind.SINK, "lake", Resume.NONE);

          var books =
              (HasTableOperations) tables.loadTable(TableIdentifier.of("deltaforge", "books"));
          String metadata = books.operations().current().metadataFileLocation();
          assertThat(metadata).startsWith(warehouse);
          assertThat(reader.rows(metadata, "main"))
              .hasSizeGreaterThan(400)
              .containsExactlyInAnyOrderElementsOf(library.export().get("books"));
          for (int version = 1; version <= versions.size(); version++) {
            assertThat(reader.rows(metadata, "v" + version))
                .containsExactlyInAnyOrderElementsOf(versions.get(version - 1));
          }
        }
      } finally {
        catalog.stop();
      }
    }
  }

  @Test
  void anEarlierReleasesSinkWithoutACatalogStopsAndCanBeRemoved(@TempDir Path folder)
      throws Exception {
    try (var library = new Library(folder)) {
      library.service.addConnector(
          ConnectorSpec.sink("lake", "iceberg:" + folder.resolve("lake")), null);
      var spec = ConnectorSpec.sink("lake", "iceberg:" + S3Server.shared().newLocation());
      String key = Registry.keyOf(spec.kind(), spec.name());
      library
          .store
          .consumers()
          .update(
              all ->
                  all.withConnector(
                      key,
                      new Registry.Entry(
                          spec, all.connectors().get(key).homes(), null, null, null)));
      library.publish("a", "red");

      assertThatThrownBy(
              () -> library.service.syncConnector(ConnectorSpec.Kind.SINK, "lake", Resume.NONE))
          .hasMessageContaining("need a catalog");

      library.service.removeConnector(ConnectorSpec.Kind.SINK, "lake");
      assertThat(library.service.consumers()).isEmpty();
    }
  }
}
