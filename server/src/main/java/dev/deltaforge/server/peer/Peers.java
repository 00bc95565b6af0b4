package dev.deltaforge.server.peer;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static dev.deltaforge.server.http.AccessRole.ANYONE;
import static io.javalin.http.HandlerType.POST;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.errors.AnyCertificate;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.http.DeferredBody;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.Signer;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.UnresolvedAddressException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;

/**
 * Calls between the processes of one store, over their HTTP ports. Thread-safe.
 *
 * <p>A call and its reply are encrypted and authenticated. The key comes from the store's secret
 * and the token of writers, so neither a client nor a mere reader of the store can make a call. A
 * reply fits only its own call. A call may be replayed, so every handler must be safe to repeat.
 */
public final class Peers {
  private static final String STRANGER = "it has another store, or other tokens";
  private static final String PROOF = "DeltaForge-Peer";
  private static final String RELEASE = "DeltaForge-Release";
  private static final int TAG_BYTES = 28;
  private static final byte RESULT = 0;
  private static final byte FAILURE = 1;

  private record Failure(ErrorCode code, String message, boolean sendAgain, boolean refused) {}

  private final Signer signer;
  private final String release;
  private final Set<String> misfits = ConcurrentHashMap.newKeySet();
  private final Map<String, UnaryOperator<byte[]>> handlers = new ConcurrentHashMap<>();

  /** A lone server never starts a client. A start that has failed is tried again. */
  private static final class Shared {
    private static HttpClient http;

    static synchronized HttpClient http() {
      if (http == null) {
        http =
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(Duration.ofSeconds(5))
                .sslContext(AnyCertificate.context())
                // The client ends for good if its selector's thread meets an error.
                .executor(
                    Daemons.patient(Executors.newCachedThreadPool(Daemons.named("peer-calls"))))
                .build();
      }
      return http;
    }
  }

  /** Says that no reply came. The call may have taken effect. */
  public static final class NoReplyException extends DeltaForgeException {
    private static final long serialVersionUID = 1;

    private final boolean isRefused;

    NoReplyException(String url, String why) {
      this(url, why, false);
    }

    private NoReplyException(String url, String why, boolean isRefused) {
      super(
          ErrorCode.UNAVAILABLE,
          "There is no reply from %s: %s. Send the request again.".formatted(url, why));
      this.isRefused = isRefused;
    }

    /** Returns whether the process there has another store, or other tokens. */
    public boolean isFromAStranger() {
      return getMessage().contains(STRANGER);
    }

    /** Returns whether nothing listens there, or only a process that is stopping. */
    public boolean isRefused() {
      return isRefused;
    }
  }

  /** Its calls say that they are from this release. */
  public Peers(Store store, Tokens tokens, String release) {
    this.release = release;
    signer =
        new Signer(
            new Signer(store.secret()).sign("peers of " + store.identity(), tokens.ofWriters()));
  }

  /** Has {@code handler} answer the calls on a topic, each on a thread of its own. */
  public void serve(String topic, UnaryOperator<byte[]> handler) {
    handlers.put(topic, handler);
  }

  /** As the other {@code serve}, for calls and replies in JSON. */
  public <Q> void serve(String topic, Class<Q> type, Function<Q, ?> handler) {
    serve(topic, call -> WIRE.write(handler.apply(WIRE.read(call, type))));
  }

  /** Opens a UDP socket, on which {@code handler} answers one question after another. */
  public Datagrams datagrams(InetSocketAddress address, UnaryOperator<byte[]> handler)
      throws IOException {
    return new Datagrams(signer, address, handler);
  }

  /** Returns the secret of the links between leaders and workers. */
  public byte[] linkSecret() {
    return signer.sign("links", new byte[0]);
  }

  /** Returns the route by which calls arrive. */
  public Route route() {
    var limiter = new RequestLimiter("calls from its peers", 4096, 4096, Duration.ZERO);
    return new Route(POST, "/peer/{topic}", ANYONE, limiter, this::answer);
  }

  /**
   * Calls the process at a URL, without a time limit. The result fails with what the handler threw,
   * or with a {@link NoReplyException}. To cancel the result ends the call.
   */
  public CompletableFuture<byte[]> call(String url, String topic, byte[] message) {
    byte[] sealed = signer.encrypt("call " + topic, message);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/peer/" + topic))
            .header(RELEASE, release)
            .header(PROOF, proof(topic, sealed.length))
            .POST(BodyPublishers.ofByteArray(sealed))
            .build();
    return Shared.http()
        .sendAsync(request, BodyHandlers.ofByteArray())
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw new NoReplyException(
                    url,
                    String.valueOf(failure.getCause()),
                    failure.getCause() instanceof ConnectException e && !hasNoRoute(e));
              }
              return resultIn(url, response, sealed);
            });
  }

  /** The JDK's client reports these as refusals too, though the other machine has said nothing. */
  private static boolean hasNoRoute(Throwable failure) {
    return failure != null
        && (failure instanceof UnresolvedAddressException
            || failure instanceof NoRouteToHostException
            || hasNoRoute(failure.getCause()));
  }

  /** Completes with whether the process at a URL has answered anything within the time. */
  CompletableFuture<Boolean> probe(String url, Duration time) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/healthz")).timeout(time).build();
    return Shared.http()
        .sendAsync(request, BodyHandlers.discarding())
        .handle((response, failure) -> failure == null);
  }

  private byte[] resultIn(String url, HttpResponse<byte[]> response, byte[] call) {
    if (response.statusCode() == 429) {
      throw new DeltaForgeException(
          ErrorCode.OVERLOADED,
          "%s has too much to do now. Send the request again.".formatted(url));
    }
    byte[] reply =
        signer
            .decrypt(purposeOfReplyTo(call), response.body())
            .orElseThrow(
                () ->
                    new NoReplyException(
                        url,
                        response.statusCode() == 403
                            ? STRANGER
                            : "its status is " + response.statusCode(),
                        response.statusCode() == 503));
    byte[] content = Arrays.copyOfRange(reply, 1, reply.length);
    if (reply[0] == RESULT) {
      return content;
    }
    Failure failure = WIRE.read(content, Failure.class);
    throw failure.sendAgain()
        ? new SendAgainException(failure.code(), failure.message())
        : failure.refused()
            ? new BatchRefusedException(failure.code(), failure.message())
            : new DeltaForgeException(failure.code(), failure.message());
  }

  private void answer(Context request) throws IOException {
    String topic = request.pathParam("topic");
    int length = request.contentLength();
    // The proof comes first, so that a stranger cannot make this process hold a body.
    boolean isProven =
        MessageDigest.isEqual(
            proof(topic, length).getBytes(UTF_8),
            String.valueOf(request.header(PROOF)).getBytes(UTF_8));
    byte[] sealed = isProven ? request.bodyInputStream().readNBytes(length) : null;
    byte[] call =
        signer
            .decrypt("call " + topic, sealed)
            .orElseThrow(
                () -> new ForbiddenResponse("This is only for the store's own processes."));
    UnaryOperator<byte[]> handler =
        Optional.ofNullable(handlers.get(topic)).orElseThrow(NotFoundResponse::new);
    byte[] reply;
    try {
      requireFit(request);
      reply = marked(RESULT, handler.apply(call));
    } catch (DeltaForgeException e) {
      reply =
          marked(
              FAILURE,
              WIRE.write(
                  new Failure(
                      e.code(),
                      e.getMessage(),
                      e instanceof SendAgainException,
                      e instanceof BatchRefusedException)));
    }
    DeferredBody.send(
        request, "application/octet-stream", signer.encrypt(purposeOfReplyTo(sealed), reply));
  }

  private void requireFit(Context request) {
    String caller = Objects.requireNonNullElse(request.header(RELEASE), "0.3 or earlier");
    if (!Release.fits(caller)) {
      String refusal =
          "The process on %s runs DeltaForge %s, which cannot work beside %s. Stop all, and upgrade them together."
              .formatted(request.ip(), caller, Release.OWN);
      if (misfits.add(refusal)) {
        LoggerFactory.getLogger(Peers.class).warn(refusal);
      }
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, refusal);
    }
  }

  private String proof(String topic, int length) {
    return HexFormat.of().formatHex(signer.sign("length " + length, topic.getBytes(UTF_8)));
  }

  /** A call starts with its random nonce. */
  private static String purposeOfReplyTo(byte[] call) {
    return "reply to " + HexFormat.of().formatHex(call, 0, TAG_BYTES);
  }

  private static byte[] marked(byte kind, byte[] content) {
    return ByteBuffer.allocate(1 + content.length).put(kind).put(content).array();
  }
}
