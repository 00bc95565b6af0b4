package dev.deltaforge.server.peer;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.server.peer.Peers.NoReplyException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Calls that may rightly take long, and so are waited for as long as their process shows signs of
 * life. Thread-safe.
 */
public final class LongCalls {
  private static final Duration PROBE_EVERY = Duration.ofMillis(500);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private record Probe(long startNanos, CompletableFuture<Boolean> isAlive) {}

  private final Peers peers;
  private final Map<String, Probe> probes = new ConcurrentHashMap<>();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  public LongCalls(Peers peers) {
    this.peers = peers;
  }

  /** Returns whether a process has left its last probe unanswered. If so, it gets another. */
  public boolean isSilent(String url) {
    if (silent.contains(url)) {
      probe(url);
    }
    return silent.contains(url);
  }

  /**
   * Returns the reply to a call in JSON, or throws what its handler threw.
   *
   * @throws NoReplyException if the process is silent, or the reply is late and no longer {@code
   *     wanted}
   */
  public <R> R ask(String url, String topic, Object call, Class<R> type, BooleanSupplier wanted) {
    CompletableFuture<byte[]> reply = peers.call(url, topic, WIRE.write(call));
    try {
      while (true) {
        try {
          return WIRE.read(reply.get(PROBE_EVERY.toMillis(), TimeUnit.MILLISECONDS), type);
        } catch (TimeoutException late) {
          probe(url);
          if (silent.contains(url) || !wanted.getAsBoolean()) {
            throw new NoReplyException(url, "it is silent");
          }
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof NoReplyException) {
        silent.add(url);
      }
      throw e.getCause() instanceof RuntimeException known ? known : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new NoReplyException(url, "this process is stopping");
    } finally {
      reply.cancel(true);
    }
  }

  /** A thousand calls that wait share one probe. */
  private void probe(String url) {
    long now = System.nanoTime();
    probes.compute(
        url,
        (any, last) ->
            last != null
                    && (!last.isAlive.isDone() || now - last.startNanos < PROBE_EVERY.toNanos())
                ? last
                : new Probe(
                    now, peers.probe(url, SILENCE).thenApply(isAlive -> note(url, isAlive))));
  }

  private boolean note(String url, boolean isAlive) {
    if (isAlive) {
      silent.remove(url);
    } else {
      silent.add(url);
    }
    return isAlive;
  }
}
