package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Carries requests to the leader, and their results back. The sender repeats its call until it has
 * the result, and the leader knows a repeated call by its number, and begins each only once. So a
 * lost connection costs no work, and a frozen leader holds nobody for long.
 */
final class RequestForwarder {
  static final String TOPIC = "request";

  private static final Duration LONGEST_CALL = Duration.ofSeconds(1);

  /** {@code oldestOpen} is the lowest number of the calls for which the sender still waited. */
  record Call(long number, long oldestOpen, LeaderRequest request) {}

  private record CallId(String sender, long number) {}

  /** The calls of one sender. They name this process, so this memory need not outlast it. */
  private static final class Begun {
    private final NavigableSet<Long> numbers = new TreeSet<>();
    private long oldestOpen;

    /** Returns false if the call was begun before, or its sender no longer waits for it. */
    synchronized boolean add(Call call) {
      oldestOpen = Math.max(oldestOpen, call.oldestOpen());
      numbers.headSet(oldestOpen).clear();
      return call.number() >= oldestOpen && numbers.add(call.number());
    }

    synchronized void remove(Call call) {
      numbers.remove(call.number());
    }
  }

  /** A result, or a code and a message, or neither if the sender is to ask again. */
  record Reply(JsonNode result, ErrorCode code, String message, boolean isFinal) {
    static final Reply NOT_YET = new Reply(null, null, null, false);
  }

  private final PeerChannel channel;
  private final NavigableSet<Long> open = new TreeSet<>();
  private long lastNumber;
  private final Map<String, Begun> begun = new ConcurrentHashMap<>();
  private final Cache<CallId, CompletableFuture<JsonNode>> results =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  RequestForwarder(PeerChannel channel) {
    this.channel = channel;
  }

  /** Numbers a request. The caller must {@link #close} the call. */
  synchronized Call open(LeaderRequest request) {
    open.add(++lastNumber);
    return new Call(lastNumber, open.first(), request);
  }

  synchronized void close(Call call) {
    open.remove(call.number());
  }

  /** Returns the result if the leader has it within a second, or throws the request's failure. */
  Optional<JsonNode> ask(Peer leader, Call call) throws IOException, InterruptedException {
    Reply reply = channel.call(leader.member(), TOPIC, call, Reply.class);
    if (reply.code() != null) {
      throw new DeltaForgeException(reply.code(), reply.message());
    }
    return reply.isFinal() ? Optional.of(reply.result()) : Optional.empty();
  }

  Reply answer(String sender, Call call, Leader leader) {
    var id = new CallId(sender, call.number());
    Begun ofSender = begun.computeIfAbsent(sender, first -> new Begun());
    Reply reply = Reply.NOT_YET;
    try {
      JsonNode result =
          results
              .get(id, first -> ofSender.add(call) ? leader.handle(call.request()) : forgotten())
              .get(LONGEST_CALL.toMillis(), TimeUnit.MILLISECONDS);
      reply = new Reply(result, null, null, true);
    } catch (TimeoutException stillAtWork) {
      return reply;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (CancellationException termEnded) {
      // The next leader starts afresh, even if that is this server.
      ofSender.remove(call);
      results.invalidate(id);
    } catch (ExecutionException e) {
      ErrorCode code =
          e.getCause() instanceof DeltaForgeException known ? known.code() : ErrorCode.UNAVAILABLE;
      reply = new Reply(null, code, e.getCause().getMessage(), true);
    }
    results
        .asMap()
        .keySet()
        .removeIf(it -> it.sender().equals(sender) && it.number() < call.oldestOpen());
    return reply;
  }

  private static CompletableFuture<JsonNode> forgotten() {
    return CompletableFuture.failedFuture(
        new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The leader no longer has the result of this request. Ask again."));
  }
}
