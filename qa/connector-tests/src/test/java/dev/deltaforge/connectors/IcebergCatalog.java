package dev.deltaforge.connectors;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.formats.export.ParquetSink;
import dev.deltaforge.zset.Partitions;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.MessageType;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** Iceberg's own REST catalog, over SQLite and a folder. Its tables are read with pyiceberg. */
final class IcebergCatalog extends TargetServer {
  private static final Namespace NAMESPACE = Namespace.of("deltaforge");
  private static final String STALE = "stale.";

  private final PyIceberg reader = new PyIceberg(Map.of());
  private final RESTCatalog client = new RESTCatalog();

  /** Iceberg has none for local files that does without Hadoop. */
  public static final class LocalFiles implements FileIO {
    private static final long serialVersionUID = 1;

    @Override
    public InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      var unused = new File(path).delete();
    }
  }

  IcebergCatalog(Path folder) throws Exception {
    super(folder);
    start();
    client.initialize(
        "test", Map.of("uri", "http://127.0.0.1:" + port, "io-impl", LocalFiles.class.getName()));
  }

  /** Serves a folder on a port, until the test's process ends. */
  public static void main(String[] arguments) throws Exception {
    serve(
        tablesIn(Path.of(arguments[0]), arguments[0], LocalFiles.class),
        Integer.parseInt(arguments[1]));
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  static JdbcCatalog tablesIn(Path home, String warehouse, Class<? extends FileIO> files) {
    var tables =
        new JdbcCatalog() {
          @Override
          public Table loadTable(TableIdentifier id) {
            Path stale = home.resolve(STALE + id.name());
            try {
              String file = Files.readString(stale);
              Files.delete(stale);
              return new BaseTable(new StaticTableOperations(file, new LocalFiles()), id.name());
            } catch (IOException none) {
              return super.loadTable(id);
            }
          }
        };
    tables.initialize(
        "test",
        Map.of(
            "uri",
            "jdbc:sqlite:" + home + "/catalog.db",
            "clients",
            "1",
            "warehouse",
            warehouse,
            "io-impl",
            files.getName()));
    return tables;
  }

  static Server serve(JdbcCatalog tables, int port) throws Exception {
    var context = new ServletContextHandler();
    context.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(tables)), "/*");
    var server = new Server(new InetSocketAddress("127.0.0.1", port));
    server.setHandler(context);
    server.start();
    return server;
  }

  Table table(String name) {
    return client.loadTable(TableIdentifier.of(NAMESPACE, name));
  }

  /** Has the next request for a table get an earlier metadata file, as from a lagging replica. */
  void answerOnceWith(String table, String metadataFile) throws IOException {
    Files.writeString(folder.resolve(STALE + table), metadataFile);
  }

  void rename(String from, String to) {
    client.renameTable(TableIdentifier.of(NAMESPACE, from), TableIdentifier.of(NAMESPACE, to));
  }

  String metadataFile(String table) {
    return ((HasTableOperations) table(table)).operations().current().metadataFileLocation();
  }

  List<JsonNode> rows(String table, String ref) throws IOException {
    return reader.rows(metadataFile(table), ref);
  }

  @Override
  List<JsonNode> rows(String table) throws IOException {
    return rows(table, "main");
  }

  @Override
  String url(int through) {
    return "iceberg:http://127.0.0.1:" + through;
  }

  /** Leaves out the tables that the sink has emptied because the job lacks them. */
  @Override
  List<String> tables(String prefix) {
    return client.listTables(NAMESPACE).stream()
        .map(TableIdentifier::name)
        .filter(name -> name.startsWith(prefix) && !name.contains("_deltaforge_"))
        .filter(name -> !isEmptied(table(name)))
        .toList();
  }

  @Override
  void createForeign(String name) throws IOException {
    if (!client.namespaceExists(NAMESPACE)) {
      client.createNamespace(NAMESPACE);
    }
    Table table =
        client.createTable(
            TableIdentifier.of(NAMESPACE, name),
            new Schema(Types.NestedField.required(1, "mine", Types.LongType.get())));
    Path file = Path.of(table.location(), "mine.parquet");
    try (OutputStream out = Files.newOutputStream(file);
        var parquet =
            new ParquetSink(
                new Shape.Struct(List.of(new Shape.Field("mine", Shape.Scalar.LONG))),
                it -> new MessageType(name, it.getType(0).withId(1)),
                "",
                out)) {
      var row = new RowWriter();
      row.writeBytes(new byte[Partitions.PREFIX], 0, Partitions.PREFIX);
      row.writeLong(1);
      parquet.add(row.bytes());
      parquet.finish();
    }
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withRecordCount(1)
                .withFileSizeInBytes(Files.size(file))
                .build())
        .commit();
  }

  @Override
  void drop(String table) {
    client.dropTable(TableIdentifier.of(NAMESPACE, table), /* purge= */ false);
  }

  @Override
  List<String> command() {
    return java(
        "-Dorg.sqlite.tmpdir=" + folder, getClass().getName(), folder.toString(), "" + port);
  }

  @Override
  void probe() throws IOException {
    URI.create("http://127.0.0.1:" + port + "/v1/config").toURL().openStream().close();
  }

  @Override
  public void close() throws Exception {
    try (reader;
        client) {
      super.close();
    }
  }

  private static boolean isEmptied(Table table) {
    var snapshot = table.currentSnapshot();
    return snapshot != null
        && snapshot.summary().get("total-records").equals("0")
        && table.refs().values().stream()
            .noneMatch(ref -> ref.isTag() && ref.snapshotId() == snapshot.snapshotId());
  }
}
