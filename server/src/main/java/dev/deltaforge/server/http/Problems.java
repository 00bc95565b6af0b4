package dev.deltaforge.server.http;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.MethodNotAllowedResponse;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns every failure into an RFC 9457 problem document, or else into a broken connection. */
final class Problems {
  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);
  private static final String TYPE = "application/problem+json";

  /**
   * A refusal may quote an anonymous client's path of 8 MiB, and its response is buffered off the
   * heap.
   */
  private static final int LONGEST_REFUSAL = 1000;

  /** Bounded, or anonymous clients that send slowly could hold every thread. */
  private static final Semaphore DISCARDING = new Semaphore(64);

  /** Jetty's reason for a request whose connection ended, which is no fault of the request. */
  private static final String EARLY_EOF = "Early EOF";

  private static final Problem BROKE_OFF = Problem.of(503, "The request broke off. Send it again.");

  private record Problem(String type, String title, int status, String detail, ErrorCode code) {
    Problem(int status, String detail, ErrorCode code) {
      this("about:blank", HttpStatus.forStatus(status).getMessage(), status, detail, code);
    }

    static Problem of(int status, String detail) {
      ErrorCode code = status == 404 ? ErrorCode.NOT_FOUND : ErrorCode.BAD_USAGE;
      return new Problem(status, detail, status == 503 ? ErrorCode.UNAVAILABLE : code);
    }

    boolean isWorthRetrying() {
      return status == 429 || status == 503;
    }
  }

  private Problems() {}

  static void answer(Throwable failure, Context request) {
    if (request.res().isCommitted()) {
      // Part of the response has left. Without its last chunk, no client can take it for the whole.
      // Jetty's own abort would make Javalin log a stack trace.
      ServletContextRequest.getServletContextRequest(request.req())
          .getConnectionMetaData()
          .getConnection()
          .getEndPoint()
          .close(failure);
      // Only now: on a full heap this may throw, and Javalin would then send the last chunk.
      LOG.warn("Broke off the response to {}: {}", request.path(), failure.toString());
      return;
    }
    Problem problem = describe(failure);
    if (problem.code() == ErrorCode.DAMAGED_FILE) {
      // Every read of the file repeats this, and the message says all that there is to know.
      LOG.error("{} {} failed: {}", request.method(), request.path(), problem.detail());
    } else if (problem.status() == 500) {
      LOG.error("{} {} failed.", request.method(), request.path(), failure);
    }
    if (!"close".equals(request.res().getHeader(Header.CONNECTION)) && DISCARDING.tryAcquire()) {
      discardBody(request);
    }
    request.res().setHeader(Header.CONTENT_ENCODING, null);
    request.res().resetBuffer();
    if (failure instanceof MethodNotAllowedResponse refused) {
      request.header(Header.ALLOW, String.join(", ", refused.getDetails().values()));
    } else if (failure instanceof UnauthorizedResponse) {
      request.header(Header.WWW_AUTHENTICATE, "Bearer");
    }
    if (problem.isWorthRetrying()) {
      request.header(Header.RETRY_AFTER, "1");
    }
    DeferredBody.send(request.status(problem.status()), TYPE, WIRE.write(problem));
  }

  /** Answers a request that Jetty refused before any route saw it. */
  static boolean answer(Request request, Response response, Callback callback) {
    Object reason = request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    Problem problem =
        EARLY_EOF.equals(reason)
            ? BROKE_OFF
            : response.getStatus() == 500
                ? Problem.of(
                    503,
                    "This server could not take the request (%s). Ask again.".formatted(reason))
                : Problem.of(response.getStatus(), "The request was refused: " + reason + ".");
    response.setStatus(problem.status());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, TYPE);
    if (problem.isWorthRetrying()) {
      response.getHeaders().put(HttpHeader.RETRY_AFTER, "1");
    }
    response.write(true, ByteBuffer.wrap(WIRE.write(problem)), callback);
    return true;
  }

  private static Problem describe(Throwable failure) {
    if (failure instanceof DeltaForgeException known) {
      return new Problem(statusOf(known.code()), known.getMessage(), known.code());
    } else if (failure instanceof HttpResponseException refused) {
      return Problem.of(refused.getStatus(), shortened(refused.getMessage()));
    } else if (failure instanceof HttpException malformed) {
      return EARLY_EOF.equals(malformed.getReason())
          ? BROKE_OFF
          : Problem.of(malformed.getCode(), malformed.getReason());
    } else if (failure instanceof InterruptedException) {
      return Problem.of(503, "This server is stopping. Ask again.");
    } else if (failure instanceof IOException) {
      return Problem.of(503, "The connection failed: %s. Ask again.".formatted(failure));
    }
    return new Problem(500, "The server failed unexpectedly. Its log says where.", null);
  }

  private static String shortened(String text) {
    return text.length() <= LONGEST_REFUSAL
        ? text
        : text.substring(0, text.offsetByCodePoints(LONGEST_REFUSAL - 1, 1)) + "…";
  }

  private static int statusOf(ErrorCode code) {
    return switch (code) {
      case BAD_USAGE, BAD_INPUT -> 400;
      case NOT_FOUND -> 404;
      case ID_REUSED, OUTDATED, CHECK_FAILED, CANCELLED -> 409;
      case EXPIRED, SEALED -> 410;
      case OVERLOADED -> 429;
      case LOST_RACE, UNAVAILABLE -> 503;
      default -> 500;
    };
  }

  /** Most clients read no response until they have sent everything, and would see only a reset. */
  private static void discardBody(Context request) {
    try {
      request.bodyInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException | RuntimeException gone) {
      LOG.debug("The client stopped sending.", gone);
    } finally {
      DISCARDING.release();
    }
  }
}
