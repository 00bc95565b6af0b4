package dev.deltaforge.server.election;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.election.ElectionFolder.Member;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Peers.NoReplyException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/** Short calls from one server's process to another's, and not to whichever has its port by now. */
final class PeerChannel {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The receiver's machine says that this process is not there, or is stopping. */
  static final class GoneException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private record Envelope(String sender, String receiver, JsonNode message) {}

  private final String self;
  private volatile Peers peers;

  PeerChannel(String self) {
    this.self = self;
  }

  /** Must come before all else. */
  void open(Peers transport) {
    peers = transport;
  }

  /**
   * {@code replier} gets each sender's id and message. It throws {@code UNAVAILABLE} to seem gone.
   */
  <T> void serve(String topic, Class<T> type, BiFunction<String, T, Object> replier) {
    peers.serve(
        topic,
        Envelope.class,
        call -> {
          if (!call.receiver().equals(self)) {
            throw new DeltaForgeException(
                ErrorCode.UNAVAILABLE, "This call is for another process.");
          }
          return replier.apply(call.sender(), WIRE.mapper().convertValue(call.message(), type));
        });
  }

  <T> T call(Member receiver, String topic, Object message, Class<T> type)
      throws IOException, InterruptedException {
    byte[] call = WIRE.write(new Envelope(self, receiver.id(), WIRE.tree(message)));
    CompletableFuture<byte[]> reply = peers.call(receiver.url(), topic, call);
    try {
      return WIRE.read(reply.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS), type);
    } catch (ExecutionException | TimeoutException e) {
      throw isGone(e.getCause()) ? new GoneException() : new IOException(e);
    } finally {
      reply.cancel(true);
    }
  }

  private static boolean isGone(Throwable failure) {
    return failure instanceof NoReplyException none
        ? none.isRefused()
        : failure instanceof DeltaForgeException known && known.code() == ErrorCode.UNAVAILABLE;
  }
}
