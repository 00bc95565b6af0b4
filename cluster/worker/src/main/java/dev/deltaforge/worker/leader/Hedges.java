package dev.deltaforge.worker.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which tasks of a stage get an attempt beside those that they have, and where. A short
 * task gains only on its partner, whose cache is warm. A long one gains on any idle worker. For the
 * workflow's thread. See journal/long-tails.md.
 */
final class Hedges {
  /** Even tasks that do nothing end so far apart. */
  static final Duration JITTER = Duration.ofMillis(50);

  /** An attempt that has run or queued for so long makes up for a cold cache. */
  private static final Duration LONG_TASK = Duration.ofSeconds(2);

  /** No task is slow before this time without a median, or outside a run. */
  private static final Duration BEFORE_LATE_HEDGE = Duration.ofSeconds(10);

  /** Two workers may be stuck while most tasks have ended. It outlasts a record's usual budget. */
  private static final Duration BEFORE_A_THIRD = Duration.ofSeconds(30);

  /** If so many workers fall silent over one task, the task is the likely cause. */
  private static final int MOST_AT_ONCE = 3;

  /** Second attempts that fail must not use up the tries of a task whose first is sound. */
  private static final int MOST_FAILURES = 5;

  private final Crew crew;
  private final WorkerChoice choice;
  private final int tasks;
  private final boolean isPartOfARun;

  /** Each worker's attempts, in the order in which its threads take them. */
  private final Map<Connection, List<Try>> queues = new HashMap<>();

  /** They come in about the order of their times. */
  private final List<Long> nanosOfWinners = new ArrayList<>();

  Hedges(Crew crew, int tasks, boolean isPartOfARun) {
    this.crew = crew;
    choice = new WorkerChoice(crew);
    this.tasks = tasks;
    this.isPartOfARun = isPartOfARun;
  }

  void ordered(Try attempt) {
    attempt.isQueued = !hasFreeThread(attempt.worker);
    attempt.wasQueued = attempt.isQueued;
    queues.computeIfAbsent(attempt.worker, first -> new ArrayList<>()).add(attempt);
  }

  void ended(Try attempt) {
    List<Try> queue = queues.get(attempt.worker);
    if (queue.remove(attempt) && !attempt.isQueued) {
      for (int place = 0; place < queue.size(); place++) {
        if (queue.get(place).isQueued) {
          queue.get(place).moveUp(/* hasThread= */ place < crew.threads(attempt.worker));
        }
      }
    }
  }

  void won(Try attempt) {
    nanosOfWinners.add(attempt.nanosInPlace());
  }

  /** Has {@code launch} start each attempt that is due, on its worker. */
  void startDue(Collection<PendingTask> pending, BiConsumer<PendingTask, Connection> launch) {
    List<PendingTask> running = pending.stream().filter(it -> !it.tries.isEmpty()).toList();
    List<PendingTask> queued = new ArrayList<>();
    // Without a median a stuck task looks like a long one, so only one at a time is tried again.
    boolean mayGuess = !hasMedian() && running.stream().allMatch(it -> it.tries.size() == 1);
    for (PendingTask task : running) {
      Try newest = task.newest();
      Optional<Connection> worker = Optional.empty();
      boolean isSilent = task.tries.stream().noneMatch(it -> crew.hears(it.worker));
      if (task.task.hasExternalEffects() || task.tries.size() == MOST_AT_ONCE) {
        task.tries.stream().filter(it -> isSilent).forEach(it -> it.worker.closeIfLongSilent());
      } else if (isSilent) {
        worker = anyOther(task);
      } else if (task.failedOn.size() >= MOST_FAILURES) {
        continue;
      } else if (isSlow(task)) {
        worker = forSlow(task);
      } else if (newest.isQueued && isPartOfARun) {
        // Its owner may have been busy for only a moment.
        worker = partners(task).filter(this::hasFreeThread).findFirst();
        if (worker.isEmpty() && hasTaken(task, LONG_TASK)) {
          queued.add(task);
        }
      } else if (mayGuess && hasTaken(task, BEFORE_LATE_HEDGE)) {
        worker = idleFor(task).findFirst();
        mayGuess = false;
      }
      worker.ifPresent(it -> launch.accept(task, it));
    }

    // A stage ends with its last task, so it is no use to help only some of those that queue.
    if (!queued.isEmpty() && idleFor(queued.get(0)).limit(queued.size()).count() == queued.size()) {
      queued.forEach(task -> idleFor(task).findFirst().ifPresent(it -> launch.accept(task, it)));
    }
  }

  private boolean hasMedian() {
    return 2 * nanosOfWinners.size() >= tasks;
  }

  /** Once nine tenths have ended, an early guess can waste little. */
  private boolean isSlow(PendingTask task) {
    if (!hasMedian()) {
      return false;
    }
    long median = nanosOfWinners.get(nanosOfWinners.size() / 2);
    long slow = Math.max(Standing.LEAST_LATE.toNanos(), 2 * median);
    if (10 * nanosOfWinners.size() >= 9 * tasks) {
      slow = Math.min(slow, median + median / 2 + JITTER.toNanos());
    }
    return task.newest().nanosInPlace() > slow
        && (isPartOfARun || hasTaken(task, BEFORE_LATE_HEDGE))
        && (task.tries.size() == 1 || hasTaken(task, BEFORE_A_THIRD));
  }

  private Optional<Connection> forSlow(PendingTask task) {
    Optional<Connection> idle =
        hasTaken(task, LONG_TASK) ? idleFor(task).findFirst() : Optional.empty();
    return idle.or(
        () -> hasTaken(task, BEFORE_LATE_HEDGE) ? anyOther(task) : partners(task).findFirst());
  }

  private Optional<Connection> anyOther(PendingTask task) {
    return choice.of(task.task, it -> !task.runsOn(it), task.failedOn);
  }

  /** Returns the best first. A spare has no shadows, so its probation may never end. */
  private Stream<Connection> idleFor(PendingTask task) {
    Stream<Connection> others =
        Stream.concat(othersFor(task, Connection::isFit), othersFor(task, Connection::isSound));
    return Stream.concat(partners(task), others).filter(this::hasFreeThread).distinct();
  }

  /** Nothing has watched these lately, so they must show life. */
  private Stream<Connection> othersFor(PendingTask task, Predicate<Connection> isGood) {
    List<Connection> pair = crew.pair(task.task.shard());
    return crew.others(task.task.shard())
        .filter(it -> hasFreeThread(it) && !pair.contains(it))
        .filter(isGood.and(isNewTo(task)).and(Connection::hasJustAnswered));
  }

  private Stream<Connection> partners(PendingTask task) {
    return crew.pair(task.task.shard()).stream()
        .filter(isNewTo(task).and(Connection::isFit).and(crew::hears));
  }

  private boolean hasFreeThread(Connection worker) {
    return queues.getOrDefault(worker, List.of()).size() < crew.threads(worker);
  }

  private static Predicate<Connection> isNewTo(PendingTask task) {
    return it -> !task.runsOn(it) && !task.failedOn.contains(it);
  }

  private static boolean hasTaken(PendingTask task, Duration time) {
    return task.newest().nanosInPlace() > time.toNanos();
  }
}
