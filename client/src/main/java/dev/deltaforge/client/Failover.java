package dev.deltaforge.client;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse.BodyHandler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLHandshakeException;

/**
 * Repeats a request, server after server, until one gives an answer that another try would not
 * change. Later requests start at the server that last answered. Thread-safe.
 */
final class Failover {
  /** A read is cheap to repeat elsewhere. An upload is not, and a lone server has no stand-in. */
  private static final Duration READ_SILENCE = Duration.ofMillis(1500);

  private static final Duration WRITE_SILENCE = Duration.ofSeconds(5);
  private static final Duration LONE_SILENCE = Duration.ofSeconds(30);

  /** Where nothing listens at all, the URL is more likely wrong than every server restarting. */
  private static final int ROUNDS_WITH_NOBODY_THERE = 6;

  private final List<Server> servers;
  private final Duration patience;
  private volatile int preferred;
  private volatile boolean everAnswered;

  Failover(List<Server> servers, Duration patience) {
    this.servers = servers;
    this.patience = patience;
  }

  <T> T send(Request request, BodyHandler<T> handler) {
    return send(request, handler, 0);
  }

  /** Starts {@code offset} servers after the preferred one, to spread parallel work. */
  <T> T send(Request request, BodyHandler<T> handler, int offset) {
    try {
      return retry(request, handler, offset);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, request + " was interrupted.", e);
    }
  }

  private <T> T retry(Request request, BodyHandler<T> handler, int offset)
      throws InterruptedException {
    Duration silence =
        servers.size() == 1 ? LONE_SILENCE : request.isRead() ? READ_SILENCE : WRITE_SILENCE;
    int first = preferred + offset;
    long firstFailureNanos = 0;
    for (int round = 0; ; round++) {
      var problems = new StringBuilder();
      long pauseMillis = 50L << Math.min(round, 5);
      for (int i = 0; i < servers.size(); i++) {
        int index = (first + i) % servers.size();
        Server server = servers.get(index);
        try {
          T answer = server.send(request, handler, silence);
          everAnswered = true;
          if (i > 0 && offset == 0) {
            preferred = index;
          }
          return answer;
        } catch (Refusal refusal) {
          everAnswered = true;
          if (refusal.code().blame() != ErrorCode.Blame.CIRCUMSTANCE) {
            throw refusal;
          }
          pauseMillis = Math.max(pauseMillis, refusal.retryAfter().toMillis());
          problems.append("\n  %s: %s".formatted(server, refusal.getMessage()));
        } catch (ConnectException | SSLHandshakeException e) {
          problems.append("\n  %s: cannot connect (%s)".formatted(server, e));
        } catch (IOException e) {
          everAnswered = true;
          problems.append("\n  %s: %s".formatted(server, e.getMessage()));
        }
      }
      firstFailureNanos = round == 0 ? System.nanoTime() : firstFailureNanos;
      if (System.nanoTime() - firstFailureNanos >= patience.toNanos()
          || (!everAnswered && round == ROUNDS_WITH_NOBODY_THERE)) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "No server could answer %s.%s%s"
                .formatted(
                    request,
                    request.isRead() ? "" : " It may have taken effect, and is safe to repeat.",
                    problems));
      }
      Thread.sleep(pauseMillis + ThreadLocalRandom.current().nextLong(pauseMillis / 2));
    }
  }
}
