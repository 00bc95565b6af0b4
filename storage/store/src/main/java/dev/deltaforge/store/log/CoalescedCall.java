package dev.deltaforge.store.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lets concurrent callers share a slow step, such as a sync or a commit, as in group commit. One of
 * them runs it for all who arrived while the step before was under way.
 *
 * <p>Invariant: a request is served by a step that started after it arrived. A caller waits for at
 * most two steps, and an interrupt does not cut the wait short.
 */
public final class CoalescedCall<Q, R> {
  private final Function<List<Q>, R> step;
  private CompletableFuture<Void> lastEnded = CompletableFuture.completedFuture(null);

  /** The round that gathers requests, or null. Its first caller leads it. */
  private Round nextRound;

  public CoalescedCall(Function<List<Q>, R> step) {
    this.step = step;
  }

  /** Returns, or throws, what the step did that served this request. */
  public R join(Q request) {
    Round round;
    CompletableFuture<Void> before;
    synchronized (this) {
      before = nextRound == null ? lastEnded : null;
      round = Objects.requireNonNullElseGet(nextRound, Round::new);
      round.requests.add(request);
      nextRound = round;
      lastEnded = round.ended;
    }
    if (before != null) {
      lead(round, before);
    }
    // A thousand callers that woke from one monitor would pass it one by one.
    round.ended.join();
    return round.outcome();
  }

  /** Returns whether requests are waiting for the next step. */
  public synchronized boolean hasQueue() {
    return nextRound != null;
  }

  private void lead(Round round, CompletableFuture<Void> before) {
    boolean interrupted = false;
    try {
      try {
        before.join();
      } finally {
        synchronized (this) {
          nextRound = null;
        }
      }
      interrupted = Thread.interrupted();
      round.result = step.apply(round.requests);
    } catch (RuntimeException | Error e) {
      round.failure = e;
    }
    round.ended.complete(null);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Round {
    final List<Q> requests = new ArrayList<>();
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    R result;
    Throwable failure;

    R outcome() {
      if (failure instanceof Error error) {
        throw error;
      }
      if (failure != null) {
        throw (RuntimeException) failure;
      }
      return result;
    }
  }
}
