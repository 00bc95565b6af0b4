package dev.deltaforge.server.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.http.Route;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;

/**
 * Sends uploads elsewhere while this process is cut off from the rest of its cluster. A call to the
 * storage may then take many minutes, and a client waits for as long as its server lives.
 *
 * <p>An upload that loses its connection may still be committed later, as after any lost
 * connection, so it gets no verdict. Thread-safe.
 */
final class CutOffUploads {
  private final BooleanSupplier isCutOff;
  private final Set<EndPoint> waiting = ConcurrentHashMap.newKeySet();

  CutOffUploads(BooleanSupplier isCutOff) {
    this.isCutOff = isCutOff;
  }

  Route watch(Route upload) {
    return new Route(
        upload.method(),
        upload.path(),
        upload.role(),
        upload.limiter(),
        request -> handle(request, upload.handler()));
  }

  /** Ends the connections of the uploads under way, if this process is cut off. Never blocks. */
  void check() {
    if (isCutOff.getAsBoolean()) {
      waiting.forEach(EndPoint::close);
    }
  }

  private void handle(Context request, Handler upload) throws Exception {
    if (isCutOff.getAsBoolean()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "This process is cut off from its cluster. Send the request to another, under the same id.");
    }
    EndPoint client =
        ServletContextRequest.getServletContextRequest(request.req())
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint();
    waiting.add(client);
    try {
      upload.handle(request);
    } finally {
      waiting.remove(client);
    }
  }
}
