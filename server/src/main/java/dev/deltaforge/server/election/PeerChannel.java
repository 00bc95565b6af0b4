package dev.deltaforge.server.election;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.election.ElectionFolder.Member;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/**
 * Calls between the servers of one store, on their HTTP ports. A call is encrypted for its sender
 * and receiver, and its reply for that one call, so neither needs a token or a trusted certificate.
 */
final class PeerChannel {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int OK = 200;
  private static final int UNAVAILABLE = 503;

  /** The receiver's machine says that this process is not there, or is stopping. */
  static final class GoneException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final Signer signer;
  private final String self;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .sslContext(AnyCertificate.context())
          .executor(Runnable::run)
          .build();

  PeerChannel(Signer signer, String self) {
    this.signer = signer;
    this.self = self;
  }

  /** The receiver has a few seconds to begin its reply. */
  <T> T call(Member receiver, String path, Object message, Class<T> type)
      throws IOException, InterruptedException {
    String label = String.join(" ", self, receiver.id(), path, UUID.randomUUID().toString());
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(receiver.url() + path))
            .header(
                Election.LABEL,
                HexFormat.of().formatHex(signer.encrypt("label", label.getBytes(UTF_8))))
            .timeout(TIMEOUT)
            .POST(BodyPublishers.ofByteArray(signer.encrypt("call " + label, WIRE.write(message))))
            .build();
    HttpResponse<byte[]> response = send(request);
    if (response.statusCode() != OK) {
      throw response.statusCode() == UNAVAILABLE
          ? new GoneException()
          : new IOException("status " + response.statusCode());
    }
    return WIRE.read(
        signer
            .decrypt("reply " + label, response.body())
            .orElseThrow(() -> new IOException("the reply is not that server's")),
        type);
  }

  /** The request's own timeout ends with the headers, and a server may freeze in mid-reply. */
  private HttpResponse<byte[]> send(HttpRequest request) throws IOException, InterruptedException {
    var pending = http.sendAsync(request, BodyHandlers.ofByteArray());
    try {
      return pending.get(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw e.getCause() instanceof ConnectException ? new GoneException() : new IOException(e);
    } finally {
      pending.cancel(true);
    }
  }

  /**
   * Returns the reply to a call, or nothing if it is a stranger's, whose body is then never read.
   *
   * @param replier gets the sender's id and the message
   */
  Optional<byte[]> reply(
      String path, String sealedLabel, InputStream body, BiFunction<String, byte[], Object> replier)
      throws IOException {
    Optional<String> label =
        Optional.ofNullable(sealedLabel)
            .filter(text -> text.length() % 2 == 0 && text.chars().allMatch(HexFormat::isHexDigit))
            .flatMap(text -> signer.decrypt("label", HexFormat.of().parseHex(text)))
            .map(bytes -> new String(bytes, UTF_8));
    if (label.isEmpty()) {
      return Optional.empty();
    }
    String[] parts = label.get().split(" ", -1);
    if (!parts[1].equals(self) || !parts[2].equals(path)) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This call is for another process.");
    }
    return signer
        .decrypt("call " + label.get(), body.readNBytes(RequestForwarder.LONGEST_CALL_BYTES))
        .map(message -> WIRE.write(replier.apply(parts[0], message)))
        .map(reply -> signer.encrypt("reply " + label.get(), reply));
  }
}
