package dev.deltaforge.server.routes;

import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;

import dev.deltaforge.engine.export.Format;
import dev.deltaforge.engine.ingest.Submission;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.server.election.Council;
import dev.deltaforge.server.election.Order;
import dev.deltaforge.server.http.Gate;
import dev.deltaforge.server.http.Parameters;
import dev.deltaforge.server.http.Role;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.io.Folders;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Requests that the leader carries out, whichever server takes them. */
public final class OrderRoutes {
  /** Folder names that cannot climb out of the root, or mean anything special to Hadoop. */
  private static final Pattern PLAIN_PATH = Pattern.compile("(/\\w[\\w.=-]{0,254}){1,16}/?");

  private final Council council;
  private final String inbox;
  private final Optional<String> exportRoot;

  /** Without an {@code exportRoot}, no request can make the cluster write outside the store. */
  public OrderRoutes(Council council, String store, Optional<String> exportRoot) {
    this.inbox = store + "/" + Folders.INBOX + "/";
    this.council = council;
    this.exportRoot = exportRoot.map(root -> root.replaceAll("/+$", ""));
  }

  public List<Route> routes(Gates gates) {
    Gate errands = gates.errands();
    String version = "/v1/versions/{version}";
    return List.of(
        new Route(
            POST,
            "/v1/inputs/{input}/batches/{id}/takeover",
            Role.WRITE,
            errands,
            ask(this::takeOver)),
        new Route(POST, "/v1/runs", Role.WRITE, gates.waits(), this::run),
        // Not behind the gate of the verifications that it is to stop.
        new Route(
            POST, "/v1/cancellations", Role.ADMIN, gates.waits(), ask(any -> new Order.Cancel())),
        new Route(GET, "/v1/workers", Role.READ, errands, ask(any -> new Order.ListWorkers())),
        new Route(GET, "/v1/explanation", Role.READ, errands, ask(any -> new Order.Explain())),
        new Route(POST, version + "/verifications", Role.ADMIN, errands, ask(OrderRoutes::verify)),
        new Route(POST, version + "/exports", Role.ADMIN, errands, ask(this::export)));
  }

  private Handler ask(Function<Context, Order> order) {
    return request -> Answers.report(request, council.ask(order.apply(request)));
  }

  private void run(Context request) throws IOException {
    Mode mode = new Parameters(request).choice("mode", Mode.AUTO, Mode.INCREMENTAL, Mode.FULL);
    try {
      Answers.report(request, council.ask(new Order.Run(mode)));
    } catch (DeltaForgeException failure) {
      throw Redaction.ofRun(request, failure);
    }
  }

  private Order takeOver(Context request) {
    List<String> locations = new Parameters(request).all("from");
    if (locations.isEmpty() || !locations.stream().allMatch(this::isInInbox)) {
      throw new ForbiddenResponse(
          "A server takes only plainly named files and folders under %s. Move them there, or submit them to the store itself."
              .formatted(inbox));
    }
    Submission batch = BatchRoutes.submission(request);
    return new Order.TakeOver(batch.id(), batch.input().orElseThrow(), batch.kind(), locations);
  }

  private boolean isInInbox(String location) {
    return location.startsWith(inbox)
        && PLAIN_PATH.matcher(location.substring(inbox.length() - 1)).matches();
  }

  private static Order verify(Context request) {
    return new Order.Verify(new Parameters(request).pathNumber("version", Long.MAX_VALUE));
  }

  private Order export(Context request) {
    var given = new Parameters(request);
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
      return new Order.Export(version, given.all("table"), format, folder);
    } else if (format != Format.JSONL || !given.all("table").isEmpty()) {
      throw new BadRequestResponse("Inputs are exported as jsonl, and without any 'table'.");
    }
    return new Order.ExportInputs(version, given.all("input"), folder);
  }
}
