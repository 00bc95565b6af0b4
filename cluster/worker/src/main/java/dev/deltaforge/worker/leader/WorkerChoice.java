package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Task;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The one place that chooses a worker, by what its {@link Standing} says of it. */
record WorkerChoice(Crew crew) {
  /** Returns the worker that would get a shard's first attempt. */
  Optional<Connection> of(int shard, Predicate<Connection> isEligible) {
    return of(shard, isEligible, any -> true);
  }

  /**
   * Returns the worker for a task's next attempt. A first retry stays with its warm cache, unless
   * it calls a service. Each further one goes to a worker that has failed the task least often.
   */
  Optional<Connection> of(
      Task<?> task, Predicate<Connection> isEligible, List<Connection> failedOn) {
    boolean calls = task.hasExternalEffects();
    boolean mayStay = failedOn.size() == 1 && !calls;
    int shard = task.shard();
    Predicate<Connection> isFresh = isEligible.and(it -> mayStay || !failedOn.contains(it));
    return of(shard, isFresh, it -> !calls || it.standing().mayCall())
        .or(
            () ->
                Stream.concat(crew.pair(shard).stream(), crew.others(shard))
                    .filter(isEligible.and(crew::hears))
                    .min(Comparator.comparingInt(it -> Collections.frequency(failedOn, it))));
  }

  /** A cold cache is better than a worker that fails or is stuck. */
  private Optional<Connection> of(
      int shard, Predicate<Connection> isEligible, Predicate<Connection> suits) {
    List<Connection> pair = crew.pair(shard);
    Predicate<Connection> isUsable = isEligible.and(crew::hears);
    Predicate<Connection> isSound = isUsable.and(Connection::isSound).and(suits);
    return first(pair, isSound.and(Connection::isFit))
        .or(() -> first(pair, isSound))
        .or(() -> crew.others(shard).filter(isSound).findFirst())
        .or(() -> first(pair, isUsable.and(Connection::isFree)))
        .or(() -> crew.others(shard).filter(isUsable.and(Connection::isFree)).findFirst())
        .or(() -> first(pair, isUsable))
        .or(() -> crew.others(shard).filter(isUsable).findFirst());
  }

  private static Optional<Connection> first(List<Connection> pair, Predicate<Connection> suits) {
    for (Connection worker : pair) {
      if (suits.test(worker)) {
        return Optional.of(worker);
      }
    }
    return Optional.empty();
  }
}
