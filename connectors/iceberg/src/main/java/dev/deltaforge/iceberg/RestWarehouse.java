package dev.deltaforge.iceberg;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;

/** A namespace of a REST catalog, which says where each table's files go. */
final class RestWarehouse implements Warehouse {
  private static final long COMMITS_A_VERSION = 2;
  private static final int SPARE_FILES = 16;

  // Files go through TableFolder. Iceberg's usual choice would need Hadoop.
  private final RESTSessionCatalog catalog =
      new RESTSessionCatalog(
          config ->
              CatalogAnswers.checkedIn(
                  HTTPClient.builder(config)
                      .uri(config.get(CatalogProperties.URI))
                      .withHeaders(RESTUtil.configHeaders(config))
                      .build()),
          (context, config) -> new InMemoryFileIO());
  private final SessionCatalog.SessionContext session = SessionCatalog.SessionContext.createEmpty();
  private final Map<String, TableOperations> loaded = new ConcurrentHashMap<>();
  private final Namespace namespace;
  private final long keptFiles;

  RestWarehouse(Settings settings, ConnectorConfig config) throws IOException {
    namespace = Namespace.of(settings.namespace().split("\\.", -1));
    keptFiles = COMMITS_A_VERSION * settings.versions() + SPARE_FILES;
    try {
      catalog.initialize("deltaforge", properties(settings.location(), config));
    } catch (RuntimeException e) {
      catalog.close();
      if (e instanceof NotAuthorizedException) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The catalog refused the %s. Set %s to its token or client secret, where the servers start. %s"
                .formatted(config.spec().kind(), config.spec().passwordVariable(), e.getMessage()));
      }
      throw e;
    }
  }

  @Override
  public Optional<TableMetadata> load(String table) {
    try {
      return Optional.of(
          remember(table, catalog.loadTable(session, TableIdentifier.of(namespace, table))));
    } catch (NoSuchTableException | NoSuchNamespaceException missing) {
      return Optional.empty();
    } catch (NotFoundException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The catalog names a metadata file of %s that is gone, as after a restore from an old copy. Register the table with its newest metadata file, or drop it, and the sink loads it again. %s"
              .formatted(TableIdentifier.of(namespace, table), e.getMessage()),
          e);
    }
  }

  @Override
  public TableMetadata create(String table, Schema schema, Map<String, String> properties) {
    if (!catalog.namespaceExists(session, namespace)) {
      catalog.createNamespace(session, namespace, new HashMap<>());
    }
    return remember(
        table,
        catalog
            .buildTable(session, TableIdentifier.of(namespace, table), schema)
            .withProperties(properties)
            .create());
  }

  @Override
  public TableMetadata commit(String table, TableMetadata base, TableMetadata next) {
    TableOperations operations = loaded.get(table);
    operations.commit(base, keepingMetadata(next));
    return operations.current();
  }

  @Override
  public boolean noticesNewTags() {
    return false;
  }

  @Override
  public void close() throws IOException {
    catalog.close();
  }

  /** A catalog that is restored to any kept version must find the metadata file that it names. */
  private TableMetadata keepingMetadata(TableMetadata table) {
    String property = TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;
    return table.propertyAsLong(property, 0) >= keptFiles
        ? table
        : TableMetadata.buildFrom(table)
            .setProperties(Map.of(property, Long.toString(keptFiles)))
            .build();
  }

  private TableMetadata remember(String name, Table table) {
    TableOperations operations = ((HasTableOperations) table).operations();
    loaded.put(name, operations);
    return operations.current();
  }

  private static Map<String, String> properties(String url, ConnectorConfig config) {
    Map<String, String> properties = new HashMap<>(config.spec().options());
    properties.keySet().retainAll(Settings.REST_OPTIONS);
    properties.put(CatalogProperties.URI, url.replaceFirst("//[^/]*@", "//"));
    properties.put("rest.client.connection-timeout-ms", "10000");
    properties.put("rest.client.socket-timeout-ms", "120000");
    // The whole step is tried again, and its failure shows in the status meanwhile.
    properties.put("rest.client.max-retries", "1");
    String client = URI.create(url).getUserInfo();
    if (config.password() != null) {
      properties.put("rest.auth.type", "oauth2");
      if (client == null) {
        properties.put("token", config.password());
      } else {
        properties.put("credential", client + ":" + config.password());
      }
      // Naming the default spares the log a warning for each connection.
      properties.putIfAbsent(
          "oauth2-server-uri",
          properties.get(CatalogProperties.URI) + "/" + ResourcePaths.tokens());
    }
    return properties;
  }
}
