package dev.deltaforge.server.routes;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.DELETE;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;
import static io.javalin.http.HandlerType.PUT;

import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.service.LocalService;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Adds, lists and removes the connectors of one kind on any server. The leader syncs them. */
public record ConnectorRoutes(ConnectorSpec.Kind kind, LocalService service, Election election) {
  private static final int LONGEST_BODY = 64 << 10;

  /** Comes in the body, so that a password in it by mistake reaches no proxy's log. */
  private record Definition(
      String url,
      String input,
      List<String> tables,
      Map<String, List<String>> fields,
      Map<String, String> options) {}

  public List<Route> routes(RequestLimiters limiters) {
    String all = "/v1/" + kind + "s";
    return List.of(
        new Route(GET, all, READ, limiters.adminTasks(), this::list),
        new Route(PUT, all + "/{name}", ADMIN, limiters.adminTasks(), this::add),
        new Route(DELETE, all + "/{name}", ADMIN, limiters.adminTasks(), this::remove),
        new Route(POST, all + "/{name}/syncs", ADMIN, limiters.waits(), this::sync));
  }

  private void list(Context request) throws IOException {
    long revision = service.revision();
    Responses.report(request, Map.of("revision", revision, kind + "s", service.connectors(kind)));
  }

  private void add(Context request) throws IOException {
    Responses.json(
        request,
        service.addConnector(
            specIn(request), ConsumerRoutes.limitIn(request), ConsumerRoutes.revisionIn(request)));
  }

  private void remove(Context request) throws IOException {
    Responses.json(
        request,
        Map.of(
            "removed",
            service.removeConnector(
                kind, request.pathParam("name"), ConsumerRoutes.revisionIn(request))));
  }

  private void sync(Context request) throws IOException {
    var given = new RequestParameters(request);
    var sync =
        new SyncRequest(
            Resume.of(it -> given.flag(it.flag())),
            given.all("confirm").stream().map(SyncRequest.Consent::of).toList(),
            given.all("corrected"));
    Responses.json(
        request,
        election.ask(
            new LeaderRequest.Sync(
                kind, request.pathParam("name"), sync, ConsumerRoutes.revisionIn(request))));
  }

  /** The parser's message is left out, since it quotes the body. */
  private ConnectorSpec specIn(Context request) throws IOException {
    byte[] body = request.bodyInputStream().readNBytes(LONGEST_BODY);
    try {
      Definition given =
          WIRE.mapper()
              .readerFor(Definition.class)
              .with(
                  DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                  DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readValue(body);
      return new ConnectorSpec(
          kind,
          request.pathParam("name"),
          given.url(),
          kind == ConnectorSpec.Kind.SOURCE && given.input() != null
              ? List.of(given.input())
              : given.tables(),
          given.fields(),
          given.options());
    } catch (IOException | NullPointerException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          The body must be JSON such as {"url": "…", "tables": ["t"], "fields": {"t": ["f"]}, \
          "options": {"k": "v"}}, in which only the URL is required. A source has "input" in \
          place of the tables and fields. Nothing was added.""");
    }
  }
}
