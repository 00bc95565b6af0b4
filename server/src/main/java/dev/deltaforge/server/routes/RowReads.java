package dev.deltaforge.server.routes;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Shortcut;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.store.read.TableReader.Page;
import dev.deltaforge.store.read.TableReader.PageRoom;
import dev.deltaforge.store.read.TableReader.RowQuery;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.util.Attributes;

/** Reads a page of rows: of the version that is named, of a recent one, or of the latest. */
final class RowReads implements Handler, Shortcut, AutoCloseable {
  private static final int USUAL_ROWS = 1000;

  /** How long reads may stay with a version while the next one's files are fetched. */
  private static final Duration LONGEST_FETCH = Duration.ofSeconds(2);

  /** Notes the version that the shortcut chose, so that a request passes one barrier at most. */
  private static final String CHOSEN = "deltaforge.version";

  private final TableReader tables;
  private final TableOwners owners;
  private final HeadReader head;
  private final RecentVersion recent;
  private final PageMemory memory;
  private final RequestLimiter deepReads;

  private record Asked(RowQuery query, OptionalLong atLeast) {
    static Asked of(String table, RequestParameters given) {
      int limit = given.count("limit", USUAL_ROWS, Integer.MAX_VALUE);
      var query =
          new RowQuery(
              table, given.all("key"), given.number("version"), given.text("after"), limit);
      var asked = new Asked(query, given.number("at_least"));
      Usage.require(
          asked.atLeast.isEmpty() || query.version().isEmpty(),
          "Give either 'version' or 'at_least', not both.");
      return asked;
    }

    boolean namesVersion() {
      return query.version().isPresent() || query.after().isPresent();
    }
  }

  RowReads(TableReader tables, TableOwners owners, HeadReader head, RequestLimiters limiters) {
    memory = limiters.pages();
    deepReads = limiters.deepReads();
    this.owners = owners;
    this.tables = tables;
    this.head = head;
    recent =
        new RecentVersion(
            head, next -> tables.prepare(next, owners.ownShare(), LONGEST_FETCH), System::nanoTime);
    owners.serve(
        query -> {
          recent.keepFollowing();
          // The server that asks reads a long page itself, where its memory is counted.
          return tables.rows(query, (bytes, mostBytes) -> memory.requireShort(bytes)).json();
        });
  }

  @Override
  public CompletableFuture<Optional<byte[]>> answer(
      Map<String, String> path, RequestParameters given, Attributes notes, Executor thread) {
    Asked asked = Asked.of(path.get("table"), given);
    if (asked.namesVersion()) {
      return CompletableFuture.completedFuture(fromMemory(asked.query));
    } else if (asked.atLeast.isPresent()) {
      return CompletableFuture.completedFuture(
          recent
              .known(asked.atLeast.getAsLong())
              .flatMap(version -> fromMemory(asked.query.at(version.number()))));
    }
    if (tables.fetchesAhead()) {
      recent.keepFollowing();
    }
    CompletableFuture<Version> latest = head.versionSoon();
    notes.setAttribute(CHOSEN, latest);
    return latest.thenApplyAsync(version -> fromMemory(asked.query.at(version.number())), thread);
  }

  @Override
  public void handle(Context request) throws InterruptedException, IOException {
    Asked asked = Asked.of(request.pathParam("table"), new RequestParameters(request));
    try (PageMemory.Hold room = memory.hold()) {
      byte[] page =
          asked.namesVersion()
              ? readNamed(asked.query, room)
              : newRows(asked, request.attribute(CHOSEN), room);
      room.keep(page.length);
      Responses.bytes(request, ContentType.JSON, page);
    }
  }

  @Override
  public void close() {
    recent.close();
  }

  private Optional<byte[]> fromMemory(RowQuery query) {
    return owners
        .remembered(query)
        .filter(page -> tables.isOfNewest(query))
        .or(() -> tables.rowsInMemory(query).map(Page::json));
  }

  private byte[] readNamed(RowQuery query, PageRoom room) throws InterruptedException {
    if (!tables.isDeep(query)) {
      return read(query, room);
    }
    try (RequestLimiter.Permit permit = deepReads.enter()) {
      return read(query, room);
    }
  }

  private byte[] read(RowQuery query, PageRoom room) throws InterruptedException {
    return owners
        .ask(query, shares -> tables.shareOf(query, shares))
        .orElseGet(() -> tables.rows(query, room).json());
  }

  private byte[] newRows(Asked asked, CompletableFuture<Version> chosen, PageRoom room)
      throws InterruptedException {
    long least = asked.atLeast.orElse(0);
    Version version =
        asked.atLeast.isPresent()
            ? recent.atLeast(least)
            : CoalescingReader.await(chosen == null ? head.versionSoon() : chosen);
    while (true) {
      try {
        // If there is no such version yet, the read says so.
        return read(asked.query.at(Math.max(least, version.number())), room);
      } catch (DeltaForgeException e) {
        // A version expires only once there is a later one.
        if (e.code() != ErrorCode.EXPIRED) {
          throw e;
        }
        version = head.version();
      }
    }
  }
}
