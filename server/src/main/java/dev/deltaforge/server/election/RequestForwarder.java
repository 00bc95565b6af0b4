package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Carries requests to the leader, and their results back. The sender repeats its call until it has
 * the result, and the leader knows a repeated call by its id. So a lost connection costs no work,
 * and a frozen leader holds nobody for long.
 */
final class RequestForwarder {
  static final String TOPIC = "request";

  private static final Duration LONGEST_CALL = Duration.ofSeconds(1);

  record Call(UUID id, LeaderRequest request) {}

  /** A result, or a code and a message, or neither if the sender is to ask again. */
  record Reply(JsonNode result, ErrorCode code, String message, boolean isFinal) {
    static final Reply NOT_YET = new Reply(null, null, null, false);
  }

  private final PeerChannel channel;
  private final Cache<UUID, CompletableFuture<JsonNode>> unanswered =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  RequestForwarder(PeerChannel channel) {
    this.channel = channel;
  }

  /** Returns the result if the leader has it within a second, or throws the request's failure. */
  Optional<JsonNode> ask(Peer leader, Call call) throws IOException, InterruptedException {
    Reply reply = channel.call(leader.member(), TOPIC, call, Reply.class);
    if (reply.code() != null) {
      throw new DeltaForgeException(reply.code(), reply.message());
    }
    return reply.isFinal() ? Optional.of(reply.result()) : Optional.empty();
  }

  Reply answer(Call call, Leader leader) {
    Reply reply = Reply.NOT_YET;
    try {
      JsonNode result =
          unanswered
              .get(call.id(), first -> leader.handle(call.request()))
              .get(LONGEST_CALL.toMillis(), TimeUnit.MILLISECONDS);
      reply = new Reply(result, null, null, true);
    } catch (TimeoutException stillAtWork) {
      return reply;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (CancellationException termEnded) {
      // The next leader starts afresh, even if that is this server.
    } catch (ExecutionException e) {
      ErrorCode code =
          e.getCause() instanceof DeltaForgeException known ? known.code() : ErrorCode.UNAVAILABLE;
      reply = new Reply(null, code, e.getCause().getMessage(), true);
    }
    unanswered.invalidate(call.id());
    return reply;
  }
}
