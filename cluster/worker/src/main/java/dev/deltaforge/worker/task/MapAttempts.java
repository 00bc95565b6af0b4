package dev.deltaforge.worker.task;

import dev.deltaforge.errors.FailedRecord;
import java.io.Serializable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The leader's account of the attempts of map tasks, by which it finds a record that kills its
 * process at the cost of three processes.
 *
 * <p>A first attempt reports only that it begins and ends. While one is unfinished, any other
 * reports each range of records before it maps them. If that one dies as well, the next runs in
 * isolation, and reports the records of the fatal range one by one. A record is blamed only if that
 * attempt dies on it too. An executor that dies for another reason does not do so twice in one
 * place. Thread-safe.
 */
public final class MapAttempts {
  /** An entry outlives its stage only if an executor died, so this is seldom reached. */
  private static final int MOST_TASKS = 20_000;

  private static final int DEATHS_TO_BLAME = 3;

  /** What an attempt tells the leader. */
  public sealed interface Report extends Serializable {
    Id id();
  }

  /** A task, by a stage's number that Spark does not change when the stage is submitted again. */
  public record TaskId(long stage, int shard) implements Serializable {}

  public record Id(TaskId task, long attempt, String executor) implements Serializable {}

  /** Is answered with a {@link Instructions}. */
  public record Begins(Id id) implements Report {}

  public record Maps(Id id, Range range) implements Report {}

  public record Ends(Id id, boolean succeeded) implements Report {}

  /**
   * The records from one number up to another.
   *
   * @param isolated the range's only record, if it has the executor and most of its heap to itself
   */
  public record Range(long from, long to, FailedRecord isolated) implements Serializable {
    public static final Range NONE = new Range(0, 0, null);

    boolean contains(long number) {
      return from <= number && number < to;
    }
  }

  /**
   * How an attempt is to run.
   *
   * @param reports whether it is to report its ranges
   * @param waits whether it had better wait to see if another attempt dies, and then ask again
   * @param suspects the records to report one by one, in isolation; perhaps none
   * @param culprit the record that is to blame, in which case the attempt only says so; or null
   */
  public record Instructions(boolean reports, boolean waits, Range suspects, FailedRecord culprit)
      implements Serializable {}

  private final Predicate<String> isAlive;

  /** For each task, where its unfinished attempts are, oldest first. */
  private final Map<TaskId, Map<Id, Range>> tasks = new LinkedHashMap<>();

  public MapAttempts(Predicate<String> isExecutorAlive) {
    this.isAlive = isExecutorAlive;
  }

  /** Returns the answer, if the report has one, and otherwise null. */
  public synchronized Instructions receive(Report report) {
    Id id = report.id();
    Map<Id, Range> attempts = tasks.computeIfAbsent(id.task(), task -> new LinkedHashMap<>());
    Instructions instructions = null;
    if (report instanceof Maps maps) {
      attempts.replace(id, maps.range());
    } else if (report instanceof Ends ends && ends.succeeded()) {
      attempts.clear();
    } else {
      attempts.remove(id);
    }
    if (report instanceof Begins) {
      instructions = instructionsFor(attempts);
      attempts.put(id, Range.NONE);
    }
    if (attempts.isEmpty()) {
      tasks.remove(id.task());
    } else if (tasks.size() > MOST_TASKS) {
      tasks.remove(tasks.keySet().iterator().next());
    }
    return instructions;
  }

  /** Returns the record that a task's deaths are due to, if that is known. It then forgets them. */
  public synchronized Optional<FailedRecord> takeCulprit(TaskId task) {
    FailedRecord culprit = instructionsFor(tasks.getOrDefault(task, Map.of())).culprit();
    if (culprit != null) {
      tasks.remove(task);
    }
    return Optional.ofNullable(culprit);
  }

  /**
   * Returns whether a task's last attempt, which has died, told more of where. That may be so twice
   * before the record is named, since the task may first have been a bystander.
   */
  public synchronized boolean hasNarrowed(TaskId task) {
    List<Range> ranges = List.copyOf(tasks.getOrDefault(task, Map.of()).values());
    return !ranges.isEmpty()
        && !ranges.get(ranges.size() - 1).equals(Range.NONE)
        && ranges.stream().filter(it -> !it.equals(Range.NONE)).count() < DEATHS_TO_BLAME;
  }

  /** Returns whether an executor has died in a map task that has not succeeded since. */
  public synchronized boolean hasDeaths() {
    return tasks.values().stream()
        .flatMap(attempts -> attempts.keySet().stream())
        .anyMatch(id -> !isAlive.test(id.executor()));
  }

  private Instructions instructionsFor(Map<Id, Range> others) {
    List<Range> deaths =
        others.keySet().stream()
            .filter(id -> !isAlive.test(id.executor()))
            .map(others::get)
            .toList();
    Range suspects = Range.NONE;
    for (Range death : deaths) {
      if (death.isolated() != null && deaths.size() >= DEATHS_TO_BLAME) {
        return new Instructions(false, false, Range.NONE, death.isolated());
      }
      suspects = death.equals(Range.NONE) ? suspects : death;
    }
    boolean waits = !deaths.isEmpty() && deaths.size() < others.size();
    return new Instructions(!others.isEmpty(), waits, suspects, null);
  }
}
