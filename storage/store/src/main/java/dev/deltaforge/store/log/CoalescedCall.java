package dev.deltaforge.store.log;

import java.util.ArrayList;
import java.util.List;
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
  private Round nextRound = new Round();
  private boolean underWay;

  public CoalescedCall(Function<List<Q>, R> step) {
    this.step = step;
  }

  /** Returns, or throws, what the step did that served this request. */
  public R join(Q request) {
    boolean interrupted = Thread.interrupted();
    Round round;
    boolean leads;
    synchronized (this) {
      round = nextRound;
      round.requests.add(request);
      while (underWay && !round.ended) {
        try {
          wait();
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
      leads = !round.ended;
      if (leads) {
        underWay = true;
        nextRound = new Round();
      }
    }
    if (leads) {
      lead(round);
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return round.outcome();
  }

  /** Returns whether requests are waiting for the next step. */
  public synchronized boolean hasQueue() {
    return !nextRound.requests.isEmpty();
  }

  private void lead(Round round) {
    try {
      round.result = step.apply(round.requests);
    } catch (RuntimeException | Error e) {
      round.failure = e;
    }
    synchronized (this) {
      round.ended = true;
      underWay = false;
      notifyAll();
    }
  }

  private final class Round {
    final List<Q> requests = new ArrayList<>();
    R result;
    Throwable failure;
    boolean ended;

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
