package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;

import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.read.RowHistory;
import dev.deltaforge.store.read.TableChanges;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.zset.io.FileIO;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads tables: a page of rows, the changes between two versions, or a split of an export. */
public final class TableRoutes implements AutoCloseable {
  private static final String LINES = "application/x-ndjson";
  private static final String PARQUET = "application/vnd.apache.parquet";
  private static final int USUAL_CHANGES = 20;
  private static final int MOST_CHANGES = 100;
  static final int MOST_SPLITS = 1 << 16;

  private final Store store;
  private final FileIO files;
  private final TableReader tables;
  private final RowReads rows;
  private final Consumer<DamagedFileException> onDamage;
  private final StreamedResponses streams;

  /** Reads the store's segments through {@code files}, such as a cache. */
  public TableRoutes(
      Store store,
      FileIO files,
      TableOwners owners,
      HeadReader head,
      RequestLimiters limiters,
      Consumer<DamagedFileException> onDamage) {
    this.store = store;
    this.files = files;
    this.onDamage = onDamage;
    streams = new StreamedResponses(limiters);
    tables = new TableReader(store, files);
    rows = new RowReads(tables, owners, head, limiters);
  }

  public List<Route> routes(RequestLimiters limiters) {
    String table = "/v1/tables/{table}";
    return List.of(
        new Route(GET, table + "/rows", READ, limiters.reads(), watched(rows), Optional.of(rows)),
        new Route(GET, table + "/changes", READ, limiters.openStreams(), watched(this::changes)),
        new Route(GET, table + "/log", READ, limiters.streams(), watched(this::log)),
        new Route(GET, table + "/candidate", ADMIN, limiters.openStreams(), this::candidate),
        new Route(
            GET, table + "/splits/{split}", READ, limiters.openStreams(), watched(this::split)));
  }

  @Override
  public void close() {
    rows.close();
    tables.close();
  }

  private Handler watched(Handler read) {
    return request -> {
      try {
        read.handle(request);
      } catch (DamagedFileException damage) {
        onDamage.accept(damage);
        throw damage.mayReturn()
            ? new DeltaForgeException(ErrorCode.UNAVAILABLE, damage.getMessage(), damage)
            : damage;
      }
    };
  }

  private void changes(Context request) throws IOException, InterruptedException {
    var given = new RequestParameters(request);
    TableChanges changes =
        tables.changes(
            request.pathParam("table"),
            given.requiredNumber("from"),
            given.text("from_id").orElse(null),
            given.requiredNumber("to"));
    request.header(Headers.VERSION_ID, changes.target().id());
    streams.send(request, LINES, FeedBody.of(request, changes));
  }

  private void log(Context request) throws IOException {
    var given = new RequestParameters(request);
    store.succession().requireCurrent();
    Responses.json(
        request,
        new RowHistory(store, tables)
            .of(
                request.pathParam("table"),
                given.all("key"),
                given.number("before").orElse(Long.MAX_VALUE),
                given.count("limit", USUAL_CHANGES, MOST_CHANGES),
                new ClientProbe(request)));
  }

  /** Nobody has approved these rows, so readers may not see them. */
  private void candidate(Context request) throws IOException, InterruptedException {
    TableChanges changes =
        tables.changesTo(new Deployments(store).candidate(), request.pathParam("table"));
    List<String> key = new RequestParameters(request).all("key");
    request.header(Headers.VERSION_ID, changes.target().id());
    streams.send(request, LINES, out -> changes.writeTo(out, key));
  }

  private void split(Context request) throws IOException, InterruptedException {
    var given = new RequestParameters(request);
    long version = given.requiredNumber("version");
    Format format = given.choice("format", Format.values());
    int number = (int) given.pathNumber("split", MOST_SPLITS);
    Split split =
        Split.of(
            store, version, request.pathParam("table"), number, given.count("of", 1, MOST_SPLITS));
    send(request, split, version, format);
  }

  /** Streams a split, and blames a failure on the version's expiry if it has expired. */
  void send(Context request, Split split, long version, Format format)
      throws IOException, InterruptedException {
    request.header(Headers.VERSION_ID, store.version(version).id());
    try {
      streams.sendLong(
          request,
          format == Format.JSONL ? LINES : PARQUET,
          body ->
              Exporter.write(
                  split, body, format, files, table -> store.kept().table(version, table)));
    } catch (DeltaForgeException failure) {
      store.damagedBodies().note(failure);
      store.kept().require(version);
      throw failure;
    }
  }
}
