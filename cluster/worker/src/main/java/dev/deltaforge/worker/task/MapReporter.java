package dev.deltaforge.worker.task;

import dev.deltaforge.engine.watch.CrashReporter;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.worker.task.MapAttempts.Instructions;
import dev.deltaforge.worker.task.MapAttempts.Range;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** An attempt's end of {@link MapAttempts}. For the attempt's thread. */
public final class MapReporter implements CrashReporter {
  /** A range grows by a record for every so many before it: a million take 1,300 reports. */
  private static final int RANGE_GROWTH = 128;

  private final Range suspects;
  private final Consumer<Range> leader;
  private boolean heapHadRoom;

  private MapReporter(Range suspects, Consumer<Range> leader) {
    this.suspects = suspects;
    this.leader = leader;
  }

  /**
   * Runs an attempt as it is told to.
   *
   * @param instructions null for one that maps no records
   * @param leader returns once the leader knows the range
   * @param supervisors makes the attempt's supervisor, with a reporter that may be null
   */
  public static <R> R run(
      Instructions instructions,
      Consumer<Range> leader,
      Function<CrashReporter, TaskSupervisor> supervisors,
      Supplier<R> attempt) {
    if (instructions == null || !instructions.reports()) {
      return supervisors.apply(null).run(attempt);
    }
    TaskSupervisor supervisor = supervisors.apply(new MapReporter(instructions.suspects(), leader));
    return instructions.suspects().equals(Range.NONE)
        ? supervisor.run(attempt)
        : supervisor.runIsolated(attempt);
  }

  @Override
  public long beforeRecord(long number, FailedRecord record) {
    if (suspects.contains(number)) {
      heapHadRoom = number == suspects.from() ? Heap.hasRoom() : heapHadRoom;
      return report(new Range(number, number + 1, heapHadRoom ? record : null));
    }
    long to = number + 1 + number / RANGE_GROWTH;
    return report(
        new Range(number, number < suspects.from() ? Math.min(to, suspects.from()) : to, null));
  }

  @Override
  public void outsideRecords() {
    report(Range.NONE);
  }

  private long report(Range range) {
    leader.accept(range);
    return range.to();
  }
}
