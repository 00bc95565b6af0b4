package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static dev.deltaforge.server.http.AccessRole.WRITE;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.io.Folders;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Requests that the leader executes, whichever server takes them. */
public final class LeaderRoutes {
  /** Folder names that cannot climb out of the root, or mean anything special to Hadoop. */
  private static final Pattern PLAIN_PATH = Pattern.compile("(/\\w[\\w.=-]{0,254}){1,16}/?");

  private final Election election;
  private final String inbox;
  private final Optional<String> exportRoot;

  /** Without an {@code exportRoot}, no request can make the cluster write outside the store. */
  public LeaderRoutes(Election election, String store, Optional<String> exportRoot) {
    this.inbox = store + "/" + Folders.INBOX + "/";
    this.election = election;
    this.exportRoot = exportRoot.map(root -> root.replaceAll("/+$", ""));
  }

  public List<Route> routes(RequestLimiters limiters) {
    RequestLimiter adminTasks = limiters.adminTasks();
    String version = "/v1/versions/{version}";
    return List.of(
        new Route(
            POST,
            "/v1/inputs/{input}/batches/{id}/takeover",
            WRITE,
            adminTasks,
            ask(this::takeOver)),
        new Route(POST, "/v1/batches/{id}/takeover", WRITE, adminTasks, ask(this::takeOverJoint)),
        new Route(POST, "/v1/runs", WRITE, limiters.waits(), this::run),
        // Not behind the limiter of the verifications that it is to stop.
        new Route(POST, "/v1/cancellations", ADMIN, limiters.waits(), ask(LeaderRoutes::cancel)),
        new Route(
            GET,
            "/v1/cancellations",
            ADMIN,
            limiters.waits(),
            ask(any -> new LeaderRequest.LastBegun())),
        new Route(
            GET, "/v1/workers", READ, adminTasks, ask(any -> new LeaderRequest.ListWorkers())),
        new Route(
            GET, "/v1/explanation", READ, adminTasks, ask(any -> new LeaderRequest.Explain())),
        new Route(POST, version + "/verifications", ADMIN, adminTasks, ask(LeaderRoutes::verify)),
        new Route(POST, version + "/exports", ADMIN, adminTasks, ask(this::export)));
  }

  private static LeaderRequest cancel(Context request) {
    OptionalLong last = new RequestParameters(request).upTo();
    return new LeaderRequest.Cancel(last.isPresent() ? last.getAsLong() : null);
  }

  private Handler ask(Function<Context, LeaderRequest> toLeaderRequest) {
    return request -> Responses.report(request, election.ask(toLeaderRequest.apply(request)));
  }

  private void run(Context request) throws IOException {
    Mode mode =
        new RequestParameters(request).choice("mode", Mode.AUTO, Mode.INCREMENTAL, Mode.FULL);
    try {
      Responses.report(request, election.ask(new LeaderRequest.Run(mode)));
    } catch (DeltaForgeException failure) {
      throw Redaction.ofRun(request, failure);
    }
  }

  private LeaderRequest takeOver(Context request) {
    List<String> locations = new RequestParameters(request).all("from");
    return takeOverOf(request, JointBatch.of(BatchRoutes.submission(request), locations));
  }

  private LeaderRequest takeOverJoint(Context request) {
    List<String> from = new RequestParameters(request).all("from");
    return takeOverOf(request, BatchRoutes.jointBatch(request, JointBatch.locationsByInput(from)));
  }

  private LeaderRequest takeOverOf(Context request, JointBatch batch) {
    List<String> locations = batch.locations();
    if (locations.isEmpty() || !locations.stream().allMatch(this::isInInbox)) {
      throw new ForbiddenResponse(
          "A server takes only plainly named files and folders under %s. Move them there, or submit them to the store itself."
              .formatted(inbox));
    }
    return new LeaderRequest.TakeOver(
        batch,
        new RequestParameters(request)
            .text("call")
            .filter(it -> !it.isEmpty())
            .orElseThrow(
                () ->
                    new DeltaForgeException(
                        ErrorCode.BAD_USAGE,
                        "A takeover needs call=, any new text that only its own retries share. Nothing was accepted.")));
  }

  private boolean isInInbox(String location) {
    return location.startsWith(inbox)
        && PLAIN_PATH.matcher(location.substring(inbox.length() - 1)).matches();
  }

  private static LeaderRequest verify(Context request) {
    return new LeaderRequest.Verify(
        new RequestParameters(request).pathNumber("version", Long.MAX_VALUE));
  }

  private LeaderRequest export(Context request) {
    var given = new RequestParameters(request);
    String folder = given.text("out").orElse("");
    String root =
        exportRoot.orElseThrow(
            () ->
                new ForbiddenResponse(
                    "This server has no --export-root. Export to a local folder."));
    if (!folder.startsWith(root)
        || !PLAIN_PATH.matcher(folder.substring(root.length())).matches()) {
      throw new ForbiddenResponse(
          "An export must go to a plainly named folder under " + root + ".");
    }
    long version = given.pathNumber("version", Long.MAX_VALUE);
    Format format = given.choice("format", Format.values());
    if (given.all("input").isEmpty()) {
      return new LeaderRequest.Export(version, given.all("table"), format, folder);
    } else if (format != Format.JSONL || !given.all("table").isEmpty()) {
      throw new BadRequestResponse("Inputs are exported as jsonl, and without any 'table'.");
    }
    return new LeaderRequest.ExportInputs(version, given.all("input"), folder);
  }
}
