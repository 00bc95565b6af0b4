package dev.deltaforge.server.http;

import dev.deltaforge.client.SlowStart;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.metrics.Metrics;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.util.JavalinException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.LowResourceMonitor;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for requests, and passes each through the access check and its limiter to its route. */
public final class Listener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final int SPARE_THREADS = 128;
  private static final int BACKLOG = 4096;

  /** An idle one takes a few kilobytes. Beyond so many, each is closed after its response. */
  private static final long MOST_KEPT_CONNECTIONS = Runtime.getRuntime().maxMemory() / (64 << 10);

  private static final Duration IDLE_CONNECTION = Duration.ofSeconds(60);
  private static final Duration GRACE = Duration.ofSeconds(5);

  /** For refusing the requests that arrive just as the last one ends. */
  private static final Duration LAST_RESPONSES = Duration.ofSeconds(1);

  private static final String CONTENT_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private static final List<HttpField> SAFETY_HEADERS =
      List.of(
          new PreEncodedHttpField("Content-Security-Policy", CONTENT_POLICY),
          new PreEncodedHttpField("X-Content-Type-Options", "nosniff"),
          new PreEncodedHttpField(HttpHeader.CACHE_CONTROL, "no-store"));

  private final ListenAddress address;
  private final AccessCheck access;
  private final Metrics metrics;
  private final GracefulHandler requests = new GracefulHandler();
  private final HeldRequests held = new HeldRequests();
  private final AnonymousConnections anonymous = new AnonymousConnections(MOST_KEPT_CONNECTIONS);
  private final Javalin javalin;

  public Listener(ListenAddress address, List<Route> routes, Metrics metrics) {
    this.address = address;
    this.metrics = metrics;
    access = new AccessCheck(address.tokens(), address.host(), anonymous);
    try {
      javalin = Javalin.start(config -> configure(config, routes));
    } catch (JavalinException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on %s, port %d: %s.".formatted(address.host(), address.port(), cause),
          e);
    }
    WarmUp.run(javalin.jettyServer().server());
  }

  public String url() {
    return address.url(javalin.port());
  }

  /** Takes no more requests, and gives those under way a few seconds to finish. */
  @Override
  public void close() {
    Server server = javalin.jettyServer().server();
    // Jetty's stop times out every quiet connection, even one whose response is just being written.
    // So the requests end first.
    boolean finished =
        requests
            .shutdown()
            .thenApply(done -> true)
            .completeOnTimeout(false, GRACE.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!finished) {
      LOG.info("Some requests are cut off. Their clients may ask again elsewhere.");
    }
    server.setStopTimeout(finished ? LAST_RESPONSES.toMillis() : 0);
    try {
      // Javalin's own stop would log a timeout as an error.
      server.stop();
    } catch (TimeoutException stillOpen) {
      LOG.debug("Some connections were cut off.", stillOpen);
    } catch (Exception e) {
      LOG.warn("The listener did not stop cleanly.", e);
    }
  }

  private void configure(JavalinConfig config, List<Route> routes) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.http.prefer405over404 = true;
    int slots =
        routes.stream().map(Route::limiter).distinct().mapToInt(RequestLimiter::capacity).sum();
    // The rest is for the worker's side of the uploads.
    int allowed = ThreadLimit.forRequests() / 6 * 5;
    var threads = new QueuedThreadPool(Math.min(slots + SPARE_THREADS, allowed), 16);
    threads.setName("http");
    threads.setMaxEvictCount(slots);
    config.jetty.threadPool = threads;
    config.jetty.addConnector(this::connector);
    var api = new OpenApi();
    requests.setHandler(new ShortcutHandler(routes, api, access, SAFETY_HEADERS, metrics));
    config.jetty.modifyServer(
        server -> {
          // Javalin adds this, which wakes every second and has nothing to check.
          server.getBeans(LowResourceMonitor.class).forEach(server::removeBean);
          server.setErrorHandler(Problems::answer);
          server.setHandler(requests);
          // Or else Jetty takes every handler for one that may wait.
          server.setDynamic(false);
        });
    config.routes.exception(Exception.class, Problems::answer);
    config.routes.exception(HttpResponseException.class, Problems::answer);
    for (Route route : routes) {
      Consumer<RequestParameters> queryCheck = api.checkOf(route);
      var slowStart = new SlowStart();
      Handler handler = request -> handle(route, slowStart, queryCheck, request);
      config.routes.addHttpHandler(route.method(), route.path(), handler);
      if (route.method().equals(HandlerType.GET)) {
        // Javalin would answer every HEAD with 200, even for what is not there.
        config.routes.addHttpHandler(HandlerType.HEAD, route.path(), handler);
      }
    }
  }

  private void handle(
      Route route, SlowStart slowStart, Consumer<RequestParameters> queryCheck, Context request) {
    long start = System.nanoTime();
    SAFETY_HEADERS.forEach(field -> request.header(field.getName(), field.getValue()));

    Runnable forget = held.begin(route, request);

    try {
      route.limiter().await(slowStart);
      try {
        access
            .check(ServletContextRequest.getServletContextRequest(request.req()), route.role())
            .grantTo(request);
        // Pages and probes may have any query.
        if (route.path().startsWith("/v1/")) {
          queryCheck.accept(new RequestParameters(request));
        }
        try (RequestLimiter.Permit permit = route.limiter().enter()) {
          route.handler().handle(request);
        }
      } finally {
        slowStart.end();
      }
    } catch (Throwable failure) {
      // Javalin would answer an Error by ending the body, and half a stream would look whole.
      Problems.answer(failure, request);
    } finally {
      forget.run();
    }
    metrics.answered(
        route.method().name(), route.path(), request.statusCode(), System.nanoTime() - start);
  }

  private ServerConnector connector(Server server, HttpConfiguration http) {
    // A path is only ever split into names, and never names a file, so an id may hold a slash.
    http.setUriCompliance(UriCompliance.LEGACY);
    var plain = new LongHeaderLimiter(http);
    ServerConnector connector;
    if (address.tls().isPresent()) {
      var tls = new SslContextFactory.Server();
      tls.setKeyStorePath(address.tls().get().keystore().toString());
      tls.setKeyStorePassword(address.tls().get().password());
      http.addCustomizer(new SecureRequestCustomizer(false));
      connector = new HealingConnector(server, AbstractConnectionFactory.getFactories(tls, plain));
    } else {
      connector = new HealingConnector(server, plain);
    }
    connector.addBean(anonymous);
    http.addCustomizer(
        (request, responseHeaders) -> {
          if (connector.getConnectedEndPoints().size() > MOST_KEPT_CONNECTIONS) {
            responseHeaders.put(HttpFields.CONNECTION_CLOSE);
          }
          return request;
        });
    connector.setHost(address.host());
    connector.setPort(address.port());
    connector.setAcceptQueueSize(BACKLOG);
    connector.setIdleTimeout(IDLE_CONNECTION.toMillis());
    connector.setShutdownIdleTimeout(200);
    return connector;
  }
}
