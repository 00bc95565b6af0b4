package dev.deltaforge.client;

import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.errors.Usage;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One server. A request has no time limit, since a run or an upload may rightly take an hour.
 * Instead, while a response is late, the server must keep showing that it is alive.
 *
 * <p>It shows that by moving bytes, or on another connection. A machine that loses power closes
 * none, so the process that answers may be a later one, which never had the request. Each says who
 * it is, and how old. A connection may also be lost alone, which {@link Delivery} finds out.
 */
final class Endpoint {
  private static final long CHECK_EVERY_MILLIS = 500;
  private static final Duration QUIET = Duration.ofSeconds(5);
  private static final Pattern PROCESS = Pattern.compile("([\\w-]{1,64}); age_ms=(\\d{1,12})");
  private static final SlowStart FIRST_READS = new SlowStart();
  private static final SlowStart FIRST_WRITES = new SlowStart();

  private final HttpClient http;
  private final URI url;
  private final String token;
  private final Duration quiet;

  /**
   * The latest health check. It is shared by all waiting requests, so that a thousand uploads ask
   * once.
   */
  private CompletableFuture<Life> healthCheck = CompletableFuture.completedFuture(Life.UNKNOWN);

  private long healthCheckedNanos = System.nanoTime();

  /** The processes that have answered at this address. Behind a load balancer they take turns. */
  private final Set<String> processes = ConcurrentHashMap.newKeySet();

  /**
   * A sign of life.
   *
   * @param isNew whether that process has never answered here before
   * @param startedAfterNanos a time before which it cannot have had a request, if it said so
   */
  private record Life(boolean isNew, OptionalLong startedAfterNanos) {
    static final Life UNKNOWN = new Life(false, OptionalLong.empty());

    boolean startedAfter(long nanos) {
      return startedAfterNanos.stream().anyMatch(started -> started - nanos > 0);
    }
  }

  Endpoint(HttpClient http, URI url, String token) {
    this(http, url, token, QUIET);
  }

  /** It asks after a request each time that its connection has been silent for {@code quiet}. */
  Endpoint(HttpClient http, URI url, String token, Duration quiet) {
    this.quiet = quiet;
    this.http = http;
    this.url = url;
    this.token = token == null ? null : token.strip();
    // The JDK would refuse it too, but quote it.
    Usage.require(
        this.token == null || this.token.matches("[\\t\\x20-\\x7E\\x80-\\xFF]*"),
        "The token has a character that cannot be sent, such as a line break or a byte order mark.");
  }

  static URI parseUrl(String url) {
    String base = url.strip().replaceAll("/+$", "");
    Usage.require(
        base.matches("https?://[\\w.:\\[\\]-]+(/[\\w.~/-]*)?"),
        "'%s' is not a server's URL. Write it as http://HOST:PORT.".formatted(url));
    URI parsed = URI.create(base);
    Usage.require(
        parsed.getHost() != null,
        "'%s' has no valid HOST:PORT. For a name with an underscore, write its address."
            .formatted(url));
    return parsed;
  }

  /**
   * Returns the whole body of a successful response, or throws an {@link ErrorResponseException}.
   *
   * @throws IOException if the connection broke, the server was silent for {@code silence}, or
   *     {@code giveUp} has completed
   */
  <T> T send(Request request, BodyHandler<T> success, Duration silence, CompletableFuture<?> giveUp)
      throws IOException, InterruptedException {
    SlowStart slowStart = request.isRead() ? FIRST_READS : FIRST_WRITES;
    slowStart.begin();
    try {
      return sendOnce(request, success, silence, giveUp);
    } finally {
      slowStart.end();
    }
  }

  private <T> T sendOnce(
      Request request, BodyHandler<T> success, Duration silence, CompletableFuture<?> giveUp)
      throws IOException, InterruptedException {
    Delivery delivery = new Delivery(quiet);
    HttpRequest.Builder addressed = delivery.named(request.to(url, delivery::watch));
    if (token != null) {
      addressed.header("Authorization", "Bearer " + token);
    }
    var error = new AtomicReference<ErrorResponseException>();
    BodyHandler<T> handler =
        response ->
            response.statusCode() == 200
                ? success.apply(response)
                : BodySubscribers.mapping(
                    BodySubscribers.ofByteArray(),
                    body -> {
                      error.set(ErrorResponseException.of(response, body));
                      return null;
                    });
    BodyHandler<T> watched = response -> delivery.watch(handler.apply(response));
    var exchange = http.sendAsync(addressed.build(), watched);
    CompletableFuture<HttpResponse<T>> outcome = exchange.copy();
    var unused =
        giveUp.thenRun(() -> outcome.completeExceptionally(new HttpTimeoutException("too slow")));
    try {
      T body = await(outcome, delivery, silence).body();
      if (error.get() != null) {
        throw error.get();
      }
      return body;
    } finally {
      exchange.cancel(true);
    }
  }

  private <T> HttpResponse<T> await(
      CompletableFuture<HttpResponse<T>> response, Delivery delivery, Duration silence)
      throws IOException, InterruptedException {
    long sentNanos = System.nanoTime();
    try {
      CompletableFuture<Life> first = null;
      while (!finishes(response, CHECK_EVERY_MILLIS)) {
        CompletableFuture<Life> check = healthCheck();
        first = first == null ? check : first;
        CompletableFuture<?> sign = CompletableFuture.anyOf(response, check);
        while (!finishes(sign, silence.toMillis())) {
          if (!delivery.hasMovedWithin(silence)) {
            throw new HttpTimeoutException(
                "no sign of life for %d ms".formatted(silence.toMillis()));
          }
          sign = CompletableFuture.anyOf(sign, healthCheck());
        }
        Life life = check.getNow(Life.UNKNOWN);
        if (!response.isDone()
            && (life.startedAfter(sentNanos) || (life.isNew && check != first))) {
          throw new IOException("another process has taken its place");
        }
        if (!response.isDone() && delivery.isLost()) {
          throw new IOException(
              "the connection was lost, and the server no longer has the request");
        }
        if (delivery.takeQuestion()) {
          http.sendAsync(delivery.named(probe()).build(), BodyHandlers.discarding())
              .thenAccept(delivery::noteAnswer);
        }
      }
      return response.get();
    } catch (ExecutionException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof SendAgainException ofTheBody) {
          throw ofTheBody;
        }
      }
      throw e.getCause() instanceof IOException broken ? broken : new IOException(e.getCause());
    }
  }

  /** Returns something that completes once the server has answered lately, whatever it said. */
  private synchronized CompletableFuture<Life> healthCheck() {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - healthCheckedNanos);
    if (ageMillis >= CHECK_EVERY_MILLIS) {
      // A probe that fails says nothing: a server that is stopping still finishes its requests.
      var answered = new CompletableFuture<Life>();
      long askedNanos = System.nanoTime();
      http.sendAsync(probe().build(), BodyHandlers.discarding())
          .thenAccept(answer -> answered.complete(lifeIn(answer, askedNanos)));
      healthCheck = answered;
      healthCheckedNanos = System.nanoTime();
    }
    return healthCheck;
  }

  /** Asks for a sign of life, and runs {@code then} if one comes. */
  void whenAlive(Runnable then) {
    var unused = http.sendAsync(probe().build(), BodyHandlers.discarding()).thenRun(then);
  }

  private HttpRequest.Builder probe() {
    return new Request("GET", "/healthz")
        .to(url, UnaryOperator.identity())
        .timeout(Duration.ofMinutes(1));
  }

  private Life lifeIn(HttpResponse<?> answer, long askedNanos) {
    Matcher process = PROCESS.matcher(answer.headers().firstValue("DeltaForge-Process").orElse(""));
    if (!process.matches()) {
      return Life.UNKNOWN;
    }
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(process.group(2)) + 1);
    // The two machines' clocks may run at slightly different rates.
    return new Life(
        processes.add(process.group(1)), OptionalLong.of(askedNanos - ageNanos - ageNanos / 100));
  }

  private static boolean finishes(CompletableFuture<?> future, long millis)
      throws ExecutionException, InterruptedException {
    try {
      future.get(millis, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException notYet) {
      return false;
    }
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
